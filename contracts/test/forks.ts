/** Signs forks with known group keys, as a coalition that holds a threshold of shares could. */

import {
  type SignedMessage,
  type TrustedState,
  describeEpoch,
  encodeBaseMessage,
} from "@handoff/client";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bytesToNumberBE, randomBytes } from "@noble/curves/utils.js";

import { lightClientVectors } from "@handoff/client/test-vectors";

const { G1, G2 } = bls12_381;
const { chain_id } = lightClientVectors.initial_state;
const ZERO_HASH = "00".repeat(32);

/** The handoff into `epoch`, with the secret of the key that it introduces. */
export interface ForkEpoch extends SignedMessage {
  epoch: number;
  secret: bigint;
  timestampMs: number;
}

const sampleScalar = () => bytesToNumberBE(randomBytes(31)) + 1n;
const encodeText = (text: string) => Buffer.from(text).toString("hex");
const hashToG1 = (message: Uint8Array) =>
  G1.hashToCurve(message, { DST: "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_" });

function encodeUint64(value: number): string {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64LE(BigInt(value));
  return bytes.toString("hex");
}

function signMessage({ epoch, secret }: ForkEpoch, fields: string[]): SignedMessage {
  const [message, nonce] = [fields.join(""), sampleScalar()];
  const point = hashToG1(encodeBaseMessage(chain_id, epoch))
    .multiply(secret)
    .add(hashToG1(Buffer.from(message, "hex")).multiply(nonce));
  return { message, signature: point.toHex() + G2.Point.BASE.multiply(nonce).toHex() };
}

/** Each call enters the next epoch with another key. */
export function signHandoff(
  signer: ForkEpoch,
  timestampMs = signer.timestampMs,
  {
    validatorSetHash = ZERO_HASH,
    transcriptHash = ZERO_HASH,
    logSize = 0,
    logRoot = ZERO_HASH,
  } = {},
): ForkEpoch {
  const [epoch, secret] = [signer.epoch + 1, sampleScalar()];
  const previousHash =
    signer.epoch === 0 ? ZERO_HASH : describeEpoch(signer.message).statement_hash;
  const fields = [
    encodeText("handoff/statement/v1"),
    chain_id,
    encodeUint64(epoch),
    validatorSetHash,
    G2.Point.BASE.multiply(secret).toHex(),
    transcriptHash,
    encodeUint64(logSize),
    logRoot,
    encodeUint64(timestampMs),
    previousHash,
  ];
  return { ...signMessage(signer, fields), epoch, secret, timestampMs };
}

/** Returns `count` consecutive handoffs after `signer`, with new keys on each call. */
export function signHandoffs(signer: ForkEpoch, count: number): ForkEpoch[] {
  return Array.from({ length: count }, () => (signer = signHandoff(signer)));
}

export function signCheckpoint(
  signer: ForkEpoch,
  height: number,
  logSize: number,
  logRoot = ZERO_HASH,
): SignedMessage {
  return signMessage(signer, [
    encodeText("handoff/checkpoint/v1"),
    chain_id,
    encodeUint64(signer.epoch),
    encodeUint64(height),
    ZERO_HASH,
    encodeUint64(logSize),
    logRoot,
    ZERO_HASH,
    encodeUint64(signer.timestampMs),
  ]);
}

/** Returns an epoch 1 that only a contract anchored there accepts. */
export function createFirstEpoch(timestampMs: number): ForkEpoch {
  return signHandoff({ message: "", signature: "", epoch: 0, secret: 1n, timestampMs });
}

export function createAnchor({ message, timestampMs }: ForkEpoch): TrustedState {
  return {
    ...lightClientVectors.initial_state,
    trusted_at_ms: timestampMs,
    current: describeEpoch(message),
  };
}
