/** Transactions: encoding, ids and offline signing. The types are the JSON of the HTTP API. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import { parseRecipient } from "./account.js";
import { isDialableAddress } from "./address.js";
import {
  type Hex,
  type Uint64,
  Reader,
  bytesToHex,
  concatBytes,
  createMalformedError,
  decodeHex,
  encodeInteger,
  encodeString,
  hashTagged,
} from "./encoding.js";
import {
  MAX_CONTACT_BYTES,
  MAX_NAME_BYTES,
  checkMetadataText,
  isAllowedForOperator,
} from "./operator.js";
import { type Proposal, checkProposalForm, encodeProposal, readProposal } from "./proposal.js";

export const MAX_REFERENCE_BYTES = 64;
export const MAX_APPLICATION_BYTES = 65_536;
export const MAX_APPLICATION_WORK = 65_536;
const DEFAULT_LIFETIME_MS = 60_000;
const TRANSACTION_TAG = "handoff/transaction/v1";
const EXPIRY_BYTES = 6;
/** The flag is set in the last byte of a bound signature, where Ed25519 leaves it 0. */
const BOUND_FLAG = 0x80;
const ACTION_TYPES = [
  "transfer",
  "join",
  "leave",
  "set_stake",
  "rotate_keys",
  "set_address",
  "withdraw",
  "set_owner",
  "vote",
  "retract_vote",
  "accept_ownership",
  "application",
  "set_operator",
  "set_metadata",
  "operate",
  "resume",
] as const;

export interface ProvenKeys {
  keys: { identity_key: Hex; consensus_key: Hex; encryption_key: Hex };
  identity_proof: Hex;
  consensus_proof: Hex;
  encryption_proof: Hex;
}

/** Amounts and stakes are decimal strings. */
export type Action =
  | { type: "transfer"; recipient: Hex; amount: string; reference: string }
  | { type: "join"; stake: string; keys: ProvenKeys; address: string }
  | { type: "leave" | "resume" }
  | { type: "set_stake"; stake: string }
  | { type: "rotate_keys"; keys: ProvenKeys }
  | { type: "set_address"; address: string }
  | { type: "withdraw"; epoch: Uint64 }
  | { type: "set_owner"; owner: Hex }
  | { type: "accept_ownership"; account: Hex }
  | { type: "vote" | "retract_vote"; proposal: Proposal }
  | { type: "application"; work: number; data: Hex }
  | { type: "set_operator"; operator: Hex | null }
  | { type: "set_metadata"; name: string; contact: string }
  /** The sender is the operator of the validator that `account` owns. */
  | { type: "operate"; account: Hex; action: Action };

export interface TransactionBody {
  sender: Hex;
  nonce: string;
  expires_at_ms: number;
  action: Action;
}

export interface Transaction {
  body: TransactionBody;
  signature: Hex;
}

/**
 * A chain id alone gives an unbound signature, which is valid on every chain with that id until its
 * owners vote to refuse those. With `genesisHash`, the signature is bound to one chain.
 */
export type SigningDomain = Hex | { chainId: Hex; genesisHash?: Hex };

export interface TransferOptions {
  recipient: Hex;
  amount: bigint;
  /** At most 64 bytes of UTF-8. */
  reference?: string;
  /** Random by default, so two calls make two transfers. To retry, resubmit the signed result. */
  nonce?: bigint;
  /** Unix time; one minute from now by default. */
  expiresAtMs?: number;
}

export interface ApplicationOptions extends Pick<TransferOptions, "nonce" | "expiresAtMs"> {
  /** At most 65,536 bytes, which only the chain's application interprets. */
  data: Uint8Array;
  /** What the application needs for this data, from 0 to 65,536. The default is 0. */
  work?: number;
}

export function computeChainId(chainName: string): Hex {
  return bytesToHex(hashTagged("handoff/chain/v1", utf8ToBytes(chainName)));
}

/** Returns the account of a 32-byte Ed25519 seed. */
export function deriveAccount(seed: Uint8Array): Hex {
  return bytesToHex(ed25519.getPublicKey(seed));
}

export function encodeValidatorKeys({ keys }: ProvenKeys): Uint8Array {
  return concatBytes(
    decodeHex("identity_key", keys.identity_key, 32),
    decodeHex("consensus_key", keys.consensus_key, 96),
    decodeHex("encryption_key", keys.encryption_key, 48),
  );
}

export function encodeProvenKeys(proven: ProvenKeys): Uint8Array {
  return concatBytes(
    encodeValidatorKeys(proven),
    decodeHex("identity_proof", proven.identity_proof, 64),
    decodeHex("consensus_proof", proven.consensus_proof, 48),
    decodeHex("encryption_proof", proven.encryption_proof, 80),
  );
}

function readProvenKeys(reader: Reader): ProvenKeys {
  return {
    keys: {
      identity_key: reader.readHex(32),
      consensus_key: reader.readHex(96),
      encryption_key: reader.readHex(48),
    },
    identity_proof: reader.readHex(64),
    consensus_proof: reader.readHex(48),
    encryption_proof: reader.readHex(80),
  };
}

function encodeActionFields(action: Action): Uint8Array[] {
  switch (action.type) {
    case "transfer":
      return [
        decodeHex("recipient", action.recipient, 32),
        encodeInteger("amount", action.amount, 16),
        // The API's JSON may omit an empty reference.
        encodeString((action as { reference?: string }).reference ?? ""),
      ];
    case "join":
      return [
        encodeInteger("stake", action.stake, 8),
        encodeProvenKeys(action.keys),
        encodeString(action.address),
      ];
    case "leave":
    case "resume":
      return [];
    case "set_stake":
      return [encodeInteger("stake", action.stake, 8)];
    case "rotate_keys":
      return [encodeProvenKeys(action.keys)];
    case "set_address":
      return [encodeString(action.address)];
    case "withdraw":
      return [encodeInteger("epoch", action.epoch, 8)];
    case "set_owner":
      return [decodeHex("owner", action.owner, 32)];
    case "accept_ownership":
      return [decodeHex("account", action.account, 32)];
    case "vote":
    case "retract_vote":
      return encodeProposal(action.proposal);
    case "application": {
      const data = decodeHex("data", action.data);
      return [encodeInteger("work", action.work, 4), encodeInteger("data", data.length, 4), data];
    }
    case "set_operator":
      return action.operator === null
        ? [Uint8Array.of(0)]
        : [Uint8Array.of(1), decodeHex("operator", action.operator, 32)];
    case "set_metadata":
      return [encodeString(action.name), encodeString(action.contact)];
    case "operate":
      return [decodeHex("account", action.account, 32), ...encodeAction(action.action)];
  }
}

function encodeAction(action: Action): Uint8Array[] {
  return [Uint8Array.of(ACTION_TYPES.indexOf(action.type)), ...encodeActionFields(action)];
}

function readAction(reader: Reader, isNested = false): Action {
  const type = reader.readVariant(ACTION_TYPES);
  switch (type) {
    case "transfer":
      return {
        type,
        recipient: reader.readHex(32),
        amount: String(reader.readInteger(16)),
        reference: reader.readString(),
      };
    case "join":
      return {
        type,
        stake: String(reader.readInteger(8)),
        keys: readProvenKeys(reader),
        address: reader.readString(),
      };
    case "leave":
    case "resume":
      return { type };
    case "set_stake":
      return { type, stake: String(reader.readInteger(8)) };
    case "rotate_keys":
      return { type, keys: readProvenKeys(reader) };
    case "set_address":
      return { type, address: reader.readString() };
    case "withdraw":
      return { type, epoch: reader.readUint64() };
    case "set_owner":
      return { type, owner: reader.readHex(32) };
    case "accept_ownership":
      return { type, account: reader.readHex(32) };
    case "vote":
    case "retract_vote":
      return { type, proposal: readProposal(reader) };
    case "application":
      return { type, work: reader.readNumber(4), data: reader.readHex(reader.readNumber(4)) };
    case "set_operator":
      return { type, operator: reader.readVariant([false, true]) ? reader.readHex(32) : null };
    case "set_metadata":
      return { type, name: reader.readString(), contact: reader.readString() };
    case "operate":
      if (isNested) throw createMalformedError("an operate action contains another");
      return { type, account: reader.readHex(32), action: readAction(reader, true) };
  }
}

export function encodeTransactionBody(body: TransactionBody): Uint8Array {
  return concatBytes(
    decodeHex("sender", body.sender, 32),
    encodeInteger("nonce", body.nonce, 8),
    encodeInteger("expires_at_ms", body.expires_at_ms, 8),
    ...encodeAction(body.action),
  );
}

function readTransactionBody(reader: Reader): TransactionBody {
  return {
    sender: reader.readHex(32),
    nonce: String(reader.readInteger(8)),
    expires_at_ms: reader.readNumber(),
    action: readAction(reader),
  };
}

export function readTransaction(reader: Reader): Transaction {
  return { body: readTransactionBody(reader), signature: reader.readHex(64) };
}

/** Like `readTransaction`, and derives the id from the bytes that it has read. */
export function readIdentifiedTransaction(reader: Reader, chainId: Uint8Array): [Hex, Transaction] {
  const [body, encodedBody] = reader.captureBytes(readTransactionBody);
  const id = buildId(hashTagged(TRANSACTION_TAG, chainId, encodedBody), body);
  return [id, { body, signature: reader.readHex(64) }];
}

function hashEncodedBody(chainId: Hex, encodedBody: Uint8Array): Uint8Array {
  return hashTagged(TRANSACTION_TAG, decodeHex("chain_id", chainId, 32), encodedBody);
}

/** Returns the hash that the id and the signature cover. */
export function computeDigest(chainId: Hex, body: TransactionBody): Uint8Array {
  return hashEncodedBody(chainId, encodeTransactionBody(body));
}

function buildId(digest: Uint8Array, body: TransactionBody): Hex {
  const expiry = encodeInteger("expires_at_ms", body.expires_at_ms, EXPIRY_BYTES).reverse();
  return bytesToHex(expiry) + bytesToHex(digest, 0, 32 - EXPIRY_BYTES);
}

export function computeTransactionId(chainId: Hex, body: TransactionBody): Hex {
  return computeEncodedId(chainId, body, encodeTransactionBody(body));
}

/** Like `computeTransactionId`, for a caller that has the encoding of `body`. */
export function computeEncodedId(
  chainId: Hex,
  body: TransactionBody,
  encodedBody: Uint8Array,
): Hex {
  return buildId(hashEncodedBody(chainId, encodedBody), body);
}

function expandDomain(domain: SigningDomain): Exclude<SigningDomain, Hex> {
  return typeof domain === "string" ? { chainId: domain } : domain;
}

function bindDigest(genesisHash: Hex, digest: Uint8Array): Uint8Array {
  const hash = decodeHex("genesisHash", genesisHash, 32);
  return hashTagged("handoff/bound-transaction/v1", hash, digest);
}

function invertBoundFlag(signature: Uint8Array): Uint8Array {
  const copy = new Uint8Array(signature);
  copy[copy.length - 1] = (copy.at(-1) ?? 0) ^ BOUND_FLAG;
  return copy;
}

function checkLimit(name: string, actual: number, limit: number): void {
  if (actual > limit)
    throw createMalformedError(`${name} is ${actual}, above the limit of ${limit}`);
}

function checkForm({ expires_at_ms, action }: TransactionBody): void {
  encodeInteger("expires_at_ms", expires_at_ms, EXPIRY_BYTES);
  checkActionForm(action);
}

function checkActionForm(action: Action): void {
  if (action.type === "operate") {
    if (!isAllowedForOperator(action.action))
      throw createMalformedError(`this ${action.action.type} action needs the owner key`);
    checkActionForm(action.action);
  }
  if (action.type === "set_metadata") {
    checkMetadataText("name", action.name, MAX_NAME_BYTES);
    checkMetadataText("contact", action.contact, MAX_CONTACT_BYTES);
  }
  if ("address" in action && !isDialableAddress(action.address)) {
    throw createMalformedError(`address is ${JSON.stringify(action.address)}, expected host:port`);
  }
  if ("proposal" in action) checkProposalForm(action.proposal);
  if (action.type === "application") {
    checkLimit("the length of data", action.data.length / 2, MAX_APPLICATION_BYTES);
    checkLimit("work", action.work, MAX_APPLICATION_WORK);
  }
  if (action.type !== "transfer") return;
  if (BigInt(action.amount) === 0n) throw createMalformedError("amount must be positive");
  if (/\p{Surrogate}/u.test(action.reference)) {
    throw createMalformedError("reference has an unpaired surrogate, which UTF-8 cannot encode");
  }
  const byteCount = utf8ToBytes(action.reference).length;
  if (byteCount > MAX_REFERENCE_BYTES) {
    throw createMalformedError(
      `reference has ${byteCount} bytes, above the limit of ${MAX_REFERENCE_BYTES}`,
    );
  }
}

/** Returns the `message` that `account` must sign, and the function that completes the transaction. */
export function prepareTransaction(
  domain: SigningDomain,
  account: Hex,
  body: TransactionBody,
): { message: Uint8Array; attachSignature: (signature: Uint8Array) => Transaction } {
  const { chainId, genesisHash } = expandDomain(domain);
  const encodedBody = encodeTransactionBody(body);
  const digest = hashEncodedBody(chainId, encodedBody);
  checkForm(body);
  if (body.sender.toLowerCase() !== account.toLowerCase()) {
    throw createMalformedError(
      `sender is ${body.sender}, but the key or seed belongs to ${account}`,
    );
  }
  return {
    message: genesisHash === undefined ? digest : bindDigest(genesisHash, digest),
    attachSignature: (signature) => ({
      // Decoding gives each integer the one JSON type that a node accepts for it.
      body: Reader.decodeBytes("the transaction", encodedBody, readTransactionBody),
      signature: bytesToHex(genesisHash === undefined ? signature : invertBoundFlag(signature)),
    }),
  };
}

/** Signs `body` with the Ed25519 `seed` of its sender, without I/O. */
export function signTransaction(
  domain: SigningDomain,
  seed: Uint8Array,
  body: TransactionBody,
): Transaction {
  const { message, attachSignature } = prepareTransaction(domain, deriveAccount(seed), body);
  return attachSignature(ed25519.sign(message, seed));
}

/** Builds and signs a transfer from the account of `seed`, without I/O. */
export function signTransfer(
  domain: SigningDomain,
  seed: Uint8Array,
  options: TransferOptions,
): Transaction {
  return signTransaction(domain, seed, buildTransferBody(deriveAccount(seed), options));
}

/** One call of the random generator yields many nonces, since a call costs a tenth of a signature. */
let unusedNonces: bigint[] = [];

function sampleNonce(): bigint {
  const nonce = unusedNonces.pop();
  if (nonce !== undefined) return nonce;
  unusedNonces = [...crypto.getRandomValues(new BigUint64Array(64))];
  return sampleNonce();
}

export function buildTransferBody(sender: Hex, options: TransferOptions): TransactionBody {
  const { recipient, amount, reference = "" } = options;
  // A JavaScript caller may pass a `number`, which `String` rounds from 2^53 on.
  encodeInteger("amount", amount, 16);
  const action: Action = {
    type: "transfer",
    recipient: parseRecipient(recipient),
    amount: String(amount),
    reference,
  };
  return buildBody(sender, action, options);
}

/** Returns the body of any action, with a random nonce and the default expiry unless `options` has them. */
export function buildBody(
  sender: Hex,
  action: Action,
  options: Pick<TransferOptions, "nonce" | "expiresAtMs"> = {},
): TransactionBody {
  const { nonce = sampleNonce(), expiresAtMs = Date.now() + DEFAULT_LIFETIME_MS } = options;
  // A JavaScript caller may pass a `number`, which `String` rounds from 2^53 on.
  encodeInteger("nonce", nonce, 8);
  return { sender, nonce: String(nonce), expires_at_ms: expiresAtMs, action };
}

/** Returns the body of an application transaction, for `signTransaction` or `signTransactionAsync`. */
export function buildApplicationBody(sender: Hex, options: ApplicationOptions): TransactionBody {
  const { data, work = 0 } = options;
  // A JavaScript caller may pass text, whose characters would be read as bytes.
  if (!(data instanceof Uint8Array)) throw createMalformedError("data must be a Uint8Array");
  return buildBody(sender, { type: "application", work, data: bytesToHex(data) }, options);
}

/**
 * Checks the sender's signature under ZIP 215. A bound one is valid only if `domain` has its
 * `genesisHash`. A receipt does not need this check.
 */
export function hasValidSignature(domain: SigningDomain, transaction: Transaction): boolean {
  const { chainId, genesisHash } = expandDomain(domain);
  let message = computeDigest(chainId, transaction.body);
  let signature = decodeHex("signature", transaction.signature, 64);
  if (genesisHash !== undefined && (signature.at(-1) ?? 0) & BOUND_FLAG)
    [message, signature] = [bindDigest(genesisHash, message), invertBoundFlag(signature)];
  const key = decodeHex("sender", transaction.body.sender, 32);
  return ed25519.verify(signature, message, key, { zip215: true });
}
