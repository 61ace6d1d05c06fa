/** A wallet and light client for `handoff` chains. `docs/integrators/sdks.md` shows how to use it. */

export * from "./account.js";
export * from "./balance.js";
export type { BatchResult } from "./batch.js";
export * from "./client.js";
export { type Hex, type Uint64, decodeHex } from "./encoding.js";
export {
  ApiError,
  UnknownOutcomeError,
  VerificationError,
  type VerificationErrorCode,
} from "./errors.js";
export * from "./generation.js";
export * from "./genesis.js";
export type { Heartbeat } from "./heartbeats.js";
export * from "./light-client.js";
export * from "./log.js";
export {
  MAX_CONTACT_BYTES,
  MAX_NAME_BYTES,
  type ValidatorProfile,
  isAllowedForOperator,
} from "./operator.js";
export {
  type Deposit,
  MAX_RECEIPT_PAGE_SIZE,
  type PageRequest,
  type ReceiptPage,
  listDeposits,
  verifyPage,
} from "./page.js";
export type { ParameterChanges, Proposal } from "./proposal.js";
export * from "./signer.js";
export * from "./state.js";
export * from "./statement.js";
export type { TableProof } from "./table.js";
export * from "./threshold.js";
export * from "./transaction.js";
export * from "./verifier.js";
