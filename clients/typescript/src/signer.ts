/** Asynchronous signers: the platform's Ed25519, a key service or a hardware wallet. */

import { type Hex, concatBytes, createMalformedError, decodeHex } from "./encoding.js";
import {
  type SigningDomain,
  type Transaction,
  type TransactionBody,
  type TransferOptions,
  buildTransferBody,
  deriveAccount,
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
  const { message, attachSignature } = prepareTransaction(domain, signer.account, body);
  const signature = await signer.sign(message);
  if (signature.length !== SIGNATURE_BYTES) {
    throw createMalformedError(
      `the signer returned ${signature.length} bytes, expected ${SIGNATURE_BYTES}`,
    );
  }
  return attachSignature(signature);
}

/** Like `signTransfer`, from the account of `signer`. */
export async function signTransferAsync(
  domain: SigningDomain,
  signer: Signer,
  options: TransferOptions,
): Promise<Transaction> {
  return signTransactionAsync(domain, signer, buildTransferBody(signer.account, options));
}
