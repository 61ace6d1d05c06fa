/** Finds the statements that a report of checkpoints needs for its retired keys. */

import type { NodeClient } from "@handoff/client";
import type { ContractCall } from "@handoff/contracts";

export async function addStatements(
  node: NodeClient,
  signerEpochs: number[],
  latestEpoch: number,
  buildCall: (statements: string[]) => ContractCall,
): Promise<ContractCall> {
  // No statement enters epoch 0, and the key of `latestEpoch` is never retired.
  const epochs = [...new Set(signerEpochs)].filter((epoch) => epoch > 0 && epoch < latestEpoch);
  const pages = await Promise.all(epochs.map((epoch) => node.getHandoffs(epoch, 1)));
  return buildCall(pages.flatMap((page) => page.slice(0, 1).map(({ message }) => message)));
}
