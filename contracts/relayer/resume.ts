/** Resumes relaying from the contract's `progress()` and `checkpoint()`, with no state of the relayer's own. */

import {
  type NodeClient,
  type SignedMessage,
  type TrustedEpoch,
  decodeCheckpoint,
  describeEpoch,
} from "@handoff/client";

import { type ContractCall, type Signer, buildAdvanceCall, buildHandoffsCall } from "./calldata.js";

export const MAX_HANDOFFS_PER_CALL = 50;

/**
 * Returns the call that relays the handoffs after `latestEpoch`, or `undefined` if there are none.
 * `anchor` is the epoch that the contract was deployed with. No handoff enters epoch 0, so only the
 * anchor can supply that key.
 */
export async function fetchNextHandoffsCall(
  node: Pick<NodeClient, "getHandoffs">,
  anchor: TrustedEpoch,
  latestEpoch: number,
): Promise<ContractCall | undefined> {
  const handoffs = await node.getHandoffs(latestEpoch + 1, MAX_HANDOFFS_PER_CALL);
  if (handoffs.length === 0) return undefined;
  return buildHandoffsCall(await fetchSigner(node, anchor, latestEpoch), handoffs);
}

/**
 * Returns the call that stores the root of `checkpoint`. `storedLogSize` is the `logSize` of the
 * contract's `checkpoint()`, and `node` must keep the log from the smaller of the two sizes.
 */
export async function fetchAdvanceCall(
  node: Pick<NodeClient, "getConsistencyProof">,
  signer: Signer,
  checkpoint: SignedMessage,
  storedLogSize: number,
): Promise<ContractCall> {
  const sizes = [storedLogSize, decodeCheckpoint(checkpoint.message).log_size];
  const [oldSize, newSize] = [Math.min(...sizes), Math.max(...sizes)];
  const needsProof = oldSize > 0 && oldSize < newSize;
  const proof = needsProof ? await node.getConsistencyProof(oldSize, newSize) : [];
  return buildAdvanceCall(signer, checkpoint, proof);
}

/** Returns the key of `epoch` according to `node`. The contract checks it. */
export async function fetchSigner(
  node: Pick<NodeClient, "getHandoffs">,
  anchor: TrustedEpoch,
  epoch: number,
): Promise<TrustedEpoch> {
  if (epoch === anchor.epoch) return anchor;
  const [handoff] = await node.getHandoffs(epoch, 1);
  if (handoff === undefined) throw new Error(`the node lacks the handoff to epoch ${epoch}`);
  return describeEpoch(handoff.message);
}
