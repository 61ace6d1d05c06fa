/**
 * Builds calls to `HandoffLightClient` from responses of the HTTP API. Nothing here is trusted.
 *
 * A call has the shape that viem's `writeContract` takes. `encodeCall` gives raw calldata.
 */

import {
  type PrefixReceipt,
  type Receipt,
  type SignedMessage,
  type TrustedEpoch,
  type TrustedState,
  decodeHandoffStatement,
} from "@handoff/client";
import { type Hex, encodeFunctionData, parseAbi, toHex } from "viem";

import { encodePoints } from "./points.js";

export { encodePoints };

/** The functions that a relayer calls, and the event and the errors that it reads. */
export const RELAYER_ABI = parseAbi([
  "struct SignedHandoff { bytes message; bytes points; }",
  "struct SignedCheckpoint { bytes message; bytes points; bytes32 statementHash; }",
  "struct Transfer { uint64 position; uint64 epoch; uint64 timestampMs; bytes32 sender; bytes32 recipient; uint128 amount; bytes referenceText; }",
  "function progress() view returns (uint64 currentEpoch, uint64 latestEpoch, uint64 trustedAtMs)",
  "function verifyHandoffs(SignedHandoff[] handoffs)",
  "function verifyCheckpoint(SignedCheckpoint signed) returns (uint64 logSize, bytes32 logRoot)",
  "function advanceCheckpoint(SignedCheckpoint signed, bytes32[] consistencyProof) returns (uint64 logSize, bytes32 logRoot)",
  "function verifyReceiptAt(bytes leaf, bytes32[] proof, uint64 logSize) view",
  "function verifyTransferAt(bytes leaf, bytes32[] proof, uint64 logSize) view returns (Transfer)",
  "function verifyReceipt(bytes leaf, bytes32[] proof, SignedCheckpoint signed)",
  "function verifyTransfer(bytes leaf, bytes32[] proof, SignedCheckpoint signed) returns (Transfer)",
  "function reportConflictingHandoffs(SignedHandoff first, SignedHandoff second, bytes[] statements)",
  "function reportConflictingCheckpoints(SignedCheckpoint first, SignedCheckpoint second, bytes[] statements)",
  "function reportConflictingLogs(SignedCheckpoint first, SignedCheckpoint second, bytes32[] proof, bytes[] statements)",
  "function checkpoint() view returns (uint64 epoch, uint64 height, uint64 logSize, bytes32 logRoot, bytes32 messageHash)",
  "function logRoots(uint64 logSize) view returns (bytes32)",
  // Only the contract of release 0.5.0 has these two.
  "function getCheckpointCount() view returns (uint256)",
  "function acceptedCheckpoints(uint256 number) view returns (uint64 epoch, uint64 height, uint64 logSize, bytes32 logRoot, bytes32 messageHash)",
  "function CHAIN_ID() view returns (bytes32)",
  "function TRUSTING_PERIOD_MS() view returns (uint64)",
  "event HandoffVerified(uint64 epoch, bytes32 statementHash)",
  "error ConflictingCheckpoint()",
  "error ConflictingHandoff(uint64 epoch)",
  "error ConflictingLog()",
  "error EpochGap(uint64 expected, uint64 actual)",
  "error FutureTimestamp(uint64 timestampMs)",
  "error Halted()",
  "error InvalidConsistencyProof()",
  "error InvalidInclusionProof()",
  "error InvalidSignature()",
  "error Malformed()",
  "error NoConflict()",
  "error NotTransferred()",
  "error RetiredKey(uint64 epoch, uint64 currentEpoch)",
  "error TrustExpired(uint256 expiredAtMs)",
  "error UnknownKey(uint64 epoch, uint64 latestEpoch)",
  "error UnknownLogSize(uint64 logSize)",
  "error WrongChain(bytes32 expected, bytes32 actual)",
  "error WrongPredecessor(uint64 epoch)",
  "error WrongSigner(uint64 epoch)",
]);

export interface ContractCall {
  functionName: string;
  args: readonly unknown[];
}

/** The epoch whose key signed: `TrustedState.current`, or `describeEpoch` of a handoff. */
export type Signer = Pick<TrustedEpoch, "group_key" | "statement_hash">;

const addPrefixes = (values: readonly string[]) => values.map((hex) => `0x${hex}`);

export function encodeCall(call: ContractCall): Hex {
  return encodeFunctionData<readonly unknown[]>({ abi: RELAYER_ABI, ...call });
}

/** Returns the constructor's argument. The contract starts at `state.current`. */
export function buildTrustAnchor(state: TrustedState): object {
  return {
    chainId: `0x${state.chain_id}`,
    trustingPeriodMs: state.trusting_period_ms,
    trustedAtMs: state.trusted_at_ms,
    epoch: state.current.epoch,
    statementHash: `0x${state.current.statement_hash}`,
    groupKey: `0x${state.current.group_key}`,
  };
}

/** The contract's `SignedHandoff`. */
export interface EncodedMessage {
  message: Hex;
  points: Hex;
}

export function buildSignedMessage(
  groupKey: string,
  { message, signature }: SignedMessage,
): EncodedMessage {
  return { message: `0x${message}`, points: encodePoints(groupKey, signature) };
}

function buildSignedCheckpoint(signer: Signer, checkpoint: SignedMessage): object {
  return {
    ...buildSignedMessage(signer.group_key, checkpoint),
    statementHash: `0x${signer.statement_hash}`,
  };
}

/** `signer` is the epoch before the first of the consecutive `handoffs`. */
export function buildHandoffsCall(
  signer: Signer,
  handoffs: readonly SignedMessage[],
): ContractCall {
  const signedHandoffs = handoffs.map((handoff, index) => {
    const previous = handoffs[index - 1];
    return buildSignedMessage(
      (previous ? decodeHandoffStatement(previous.message) : signer).group_key,
      handoff,
    );
  });
  return { functionName: "verifyHandoffs", args: [signedHandoffs] };
}

export function buildCheckpointCall(signer: Signer, checkpoint: SignedMessage): ContractCall {
  return { functionName: "verifyCheckpoint", args: [buildSignedCheckpoint(signer, checkpoint)] };
}

/** `consistencyProof` is that between the log sizes of `checkpoint` and of the contract's checkpoint. */
export function buildAdvanceCall(
  signer: Signer,
  checkpoint: SignedMessage,
  consistencyProof: readonly string[],
): ContractCall {
  const args = [buildSignedCheckpoint(signer, checkpoint), addPrefixes(consistencyProof)];
  return { functionName: "advanceCheckpoint", args };
}

/**
 * Halts the contract. If the signing key is retired, `statements` has the message of the accepted
 * handoff that introduced it.
 */
export function buildHandoffConflictCall(
  first: EncodedMessage,
  second: EncodedMessage,
  statements: readonly string[] = [],
): ContractCall {
  return {
    functionName: "reportConflictingHandoffs",
    args: [first, second, addPrefixes(statements)],
  };
}

export interface CheckpointWithSigner {
  signer: Signer;
  checkpoint: SignedMessage;
}

/** Like `buildHandoffConflictCall`, for two checkpoints. */
export function buildCheckpointConflictCall(
  first: CheckpointWithSigner,
  second: CheckpointWithSigner,
  statements: readonly string[] = [],
): ContractCall {
  const signed = [first, second].map(({ signer, checkpoint }) =>
    buildSignedCheckpoint(signer, checkpoint),
  );
  return {
    functionName: "reportConflictingCheckpoints",
    args: [...signed, addPrefixes(statements)],
  };
}

/**
 * Like `buildCheckpointConflictCall`, with the consistency `proof` between the two log sizes. Without
 * `first`, the contract uses its highest checkpoint. In the contract of release 0.5.0, a positive
 * `checkpointNumber` selects one of `acceptedCheckpoints` instead.
 */
export function buildLogConflictCall(
  first: CheckpointWithSigner | undefined,
  second: CheckpointWithSigner,
  proof: readonly string[],
  statements: readonly string[] = [],
  checkpointNumber = 0,
): ContractCall {
  const signed = [first, second].map((item) =>
    item
      ? buildSignedCheckpoint(item.signer, item.checkpoint)
      : { message: "0x", points: "0x", statementHash: toHex(checkpointNumber, { size: 32 }) },
  );
  const lists = [proof, statements].map(addPrefixes);
  return { functionName: "reportConflictingLogs", args: [...signed, ...lists] };
}

/** `signer` is the epoch of the receipt's checkpoint. */
export function buildReceiptCall(
  signer: Signer,
  { leaf, proof, checkpoint }: Receipt,
): ContractCall {
  const args = [`0x${leaf}`, addPrefixes(proof), buildSignedCheckpoint(signer, checkpoint)];
  return { functionName: "verifyReceipt", args };
}

/** Like `buildReceiptCall`, but the call reverts unless the entry is a successful transfer. */
export function buildTransferCall(signer: Signer, receipt: Receipt): ContractCall {
  return { ...buildReceiptCall(signer, receipt), functionName: "verifyTransfer" };
}

/** `receipt` is the result of `getPrefixReceipt` for a log size whose root the contract has stored. */
export function buildReceiptAtCall({
  leaf,
  prefix,
}: Pick<PrefixReceipt, "leaf" | "prefix">): ContractCall {
  const args = [`0x${leaf}`, addPrefixes(prefix.proof), prefix.log_size];
  return { functionName: "verifyReceiptAt", args };
}

/** Like `buildReceiptAtCall`, but the call reverts unless the entry is a successful transfer. */
export function buildTransferAtCall(receipt: Pick<PrefixReceipt, "leaf" | "prefix">): ContractCall {
  return { ...buildReceiptAtCall(receipt), functionName: "verifyTransferAt" };
}
