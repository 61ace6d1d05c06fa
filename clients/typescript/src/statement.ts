/** The two messages that a group key signs. Decoding verifies nothing. */

import { type Hex, Reader } from "./encoding.js";

export const CHECKPOINT_TAG = "handoff/checkpoint/v1";
export const HANDOFF_TAG = "handoff/statement/v1";

export interface SignedMessage {
  message: Hex;
  /** `S ‖ R`. Anyone can rerandomize it, so it identifies nothing. */
  signature: Hex;
}

export interface HandoffStatement {
  chain_id: Hex;
  /** The epoch entered. The key of the epoch before it signs. */
  epoch: number;
  validator_set_hash: Hex;
  group_key: Hex;
  transcript_hash: Hex;
  log_size: number;
  log_root: Hex;
  timestamp_ms: number;
  previous_hash: Hex;
}

export interface Checkpoint {
  chain_id: Hex;
  /** The epoch whose key signs. */
  epoch: number;
  height: number;
  block_hash: Hex;
  log_size: number;
  log_root: Hex;
  state_root: Hex;
  timestamp_ms: number;
}

export function decodeHandoffStatement(message: Hex): HandoffStatement {
  return Reader.decode("the handoff message", message, (reader) => {
    reader.readTag(HANDOFF_TAG);
    return {
      chain_id: reader.readHex(32),
      epoch: reader.readNumber(),
      validator_set_hash: reader.readHex(32),
      group_key: reader.readHex(96),
      transcript_hash: reader.readHex(32),
      log_size: reader.readNumber(),
      log_root: reader.readHex(32),
      timestamp_ms: reader.readNumber(),
      previous_hash: reader.readHex(32),
    };
  });
}

export function decodeCheckpoint(message: Hex): Checkpoint {
  return Reader.decode("the checkpoint message", message, (reader) => {
    reader.readTag(CHECKPOINT_TAG);
    return {
      chain_id: reader.readHex(32),
      epoch: reader.readNumber(),
      height: reader.readNumber(),
      block_hash: reader.readHex(32),
      log_size: reader.readNumber(),
      log_root: reader.readHex(32),
      state_root: reader.readHex(32),
      timestamp_ms: reader.readNumber(),
    };
  });
}
