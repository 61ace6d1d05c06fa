/** The generation of a handoff, which identifies the recovery with a loss that its history follows. */

import {
  type Hex,
  bytesToHex,
  createMalformedError,
  decodeHex,
  encodeInteger,
  hashTagged,
} from "./encoding.js";
import { VerificationError } from "./errors.js";
import { type SignedMessage, decodeHandoffStatement } from "./statement.js";

export interface Generation {
  /** The higher number replaces the lower. The history from genesis has 0. */
  number: number;
  parent_id: Hex;
  plan_hash: Hex;
  branch_epoch: number;
  branch_rounds: [number, number];
  /** The entries below this position are those of the parent generation. */
  log_size: number;
  first_trusted_epoch: number;
}

/** What the `transcript_hash` field of a statement hashes in every generation after 0. */
export interface GenerationPreimage {
  transcript_hash: Hex;
  generation: Generation;
}

export interface Handoff extends SignedMessage {
  generation_preimage?: GenerationPreimage;
}

/** A valid proof of a higher generation conflicts with the trusted state. */
export class HistoryReplacedError extends VerificationError {
  constructor(
    /** The number of the recovered history's generation. */
    readonly generation: number,
    /** Both histories have the same entries below this position. */
    readonly log_size: number,
  ) {
    super(
      "history_replaced",
      `a recovery has replaced the trusted history with generation ${generation}, and the entries from position ${log_size} on may be lost. Confirm it with the chain's operators, start a new state from genesis and their trusted hash, and verify those entries again`,
    );
  }
}

export function computeGenerationId(generation: Generation): Hex {
  const id = hashTagged(
    "handoff/generation/v1",
    encodeInteger("number", generation.number, 8),
    decodeHex("parent_id", generation.parent_id, 32),
    decodeHex("plan_hash", generation.plan_hash, 32),
    encodeInteger("branch_epoch", generation.branch_epoch, 8),
    encodeInteger("branch_rounds", generation.branch_rounds[0], 8),
    encodeInteger("branch_rounds", generation.branch_rounds[1], 8),
    encodeInteger("log_size", generation.log_size, 8),
    encodeInteger("first_trusted_epoch", generation.first_trusted_epoch, 8),
  );
  return bytesToHex(id);
}

/** Returns the `transcript_hash` field of the statement that has `preimage`. */
export function hashGenerationPreimage({ transcript_hash, generation }: GenerationPreimage): Hex {
  const hash = hashTagged(
    "handoff/generation-transcript/v1",
    decodeHex("transcript_hash", transcript_hash, 32),
    decodeHex("the generation id", computeGenerationId(generation)),
  );
  return bytesToHex(hash);
}

/** Omits the fields that the id does not cover, and gives the others one type and case. */
export function copyGeneration(generation: Generation): Generation {
  const copyNumber = (value: unknown) => {
    if (Number.isSafeInteger(value)) return value as number;
    throw createMalformedError(
      `a generation has the counter ${String(value)}, expected an integer`,
    );
  };
  return {
    number: copyNumber(generation.number),
    parent_id: generation.parent_id.toLowerCase(),
    plan_hash: generation.plan_hash.toLowerCase(),
    branch_epoch: copyNumber(generation.branch_epoch),
    branch_rounds: [
      copyNumber(generation.branch_rounds[0]),
      copyNumber(generation.branch_rounds[1]),
    ],
    log_size: copyNumber(generation.log_size),
    first_trusted_epoch: copyNumber(generation.first_trusted_epoch),
  };
}

function copyPreimage({ transcript_hash, generation }: GenerationPreimage): GenerationPreimage {
  return { transcript_hash: transcript_hash.toLowerCase(), generation: copyGeneration(generation) };
}

/**
 * Returns the fields of a node's `handoff` that its signature covers. It throws `malformed` if the
 * preimage is not that of the message, and verifies no signature.
 */
export function parseHandoff({ message, signature, generation_preimage }: Handoff): Handoff {
  const { transcript_hash } = decodeHandoffStatement(message);
  if (!generation_preimage) return { message, signature };
  let preimage: GenerationPreimage;
  try {
    preimage = copyPreimage(generation_preimage);
  } catch (error) {
    throw createMalformedError(`generation_preimage is invalid: ${String(error)}`);
  }
  const actual = hashGenerationPreimage(preimage);
  if (actual === transcript_hash) return { message, signature, generation_preimage: preimage };
  throw createMalformedError(`generation_preimage has hash ${actual}, expected ${transcript_hash}`);
}
