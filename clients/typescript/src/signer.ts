/** External signers: the platform's Ed25519, a key service, a hardware module or an offline machine. */

import { type Hex, bytesToHex, concatBytes, createMalformedError, decodeHex } from "./encoding.js";
import {
  type SigningDomain,
  type Transaction,
  type TransactionBody,
  type TransferOptions,
  buildTransferBody,
  deriveAccount,
  hasValidSignature,
  prepareTransaction,
} from "./transaction.js";

/** The DER encoding of an Ed25519 key in PKCS #8 (RFC 8410), up to its seed. */
const PKCS8_PREFIX = decodeHex("the PKCS #8 prefix", "302e020100300506032b657004220420");
const SIGNATURE_BYTES = 64;

export interface Signer {
  /** The Ed25519 public key. */
  readonly account: Hex;
  /** Returns the 64-byte signature of the 32-byte `message` under plain Ed25519 (RFC 8032). */
  sign(message: Uint8Array): Promise<Uint8Array>;
}

/**
 * Creates a signer that uses Web Crypto, which signs concurrent calls on several threads. A browser
 * offers it only in a secure context.
 */
export async function createSigner(seed: Uint8Array): Promise<Signer> {
  const account = deriveAccount(seed);
  const encodedKey = concatBytes(PKCS8_PREFIX, seed);
  const key = await crypto.subtle.importKey("pkcs8", encodedKey, "Ed25519", false, ["sign"]);
  encodedKey.fill(0);
  const sign = async (message: Uint8Array) =>
    new Uint8Array(await crypto.subtle.sign("Ed25519", key, message.slice()));
  return { account, sign };
}

/** Like `signTransaction`, with the `signer` of the body's sender. */
export async function signTransactionAsync(
  domain: SigningDomain,
  signer: Signer,
  body: TransactionBody,
): Promise<Transaction> {
  const prepared = prepareTransaction(domain, signer.account, body);
  return prepared.attachSignature(checkSignatureLength(await signer.sign(prepared.message)));
}

function checkSignatureLength(signature: Uint8Array): Uint8Array {
  if (signature.length === SIGNATURE_BYTES) return signature;
  throw createMalformedError(
    `the signer returned ${signature.length} bytes, expected ${SIGNATURE_BYTES}`,
  );
}

/** Returns the 32 bytes that the sender of `body` signs with plain Ed25519, for `attachSignature`. */
export function computeSigningMessage(domain: SigningDomain, body: TransactionBody): Uint8Array {
  return prepareTransaction(domain, body.sender, body).message;
}

/** Completes the transaction, unless `signature` is not its sender's for `computeSigningMessage`. */
export function attachSignature(
  domain: SigningDomain,
  body: TransactionBody,
  signature: Uint8Array,
): Transaction {
  const prepared = prepareTransaction(domain, body.sender, body);
  const transaction = prepared.attachSignature(checkSignatureLength(signature));
  if (hasValidSignature(domain, transaction)) return transaction;
  throw createMalformedError(
    `the signature is not that of message ${bytesToHex(prepared.message)} by key ${body.sender}`,
  );
}

/** Like `signTransfer`, from the account of `signer`. */
export async function signTransferAsync(
  domain: SigningDomain,
  signer: Signer,
  options: TransferOptions,
): Promise<Transaction> {
  return signTransactionAsync(domain, signer, buildTransferBody(signer.account, options));
}
