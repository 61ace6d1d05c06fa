/** Finds the statements that a report of checkpoints needs for its retired keys. */

import type { NodeClient } from "@handoff/client";
import type { ContractCall } from "@handoff/contracts";

import type { ContractView } from "./contract.js";

/** An older contract stores only two epochs, so it needs every statement up to the latest. */
export async function needsAllStatements(view: ContractView, call: ContractCall): Promise<boolean> {
  // The simulation before the call is sent meets any other failure again.
  return (await view.findRevert(call).catch(() => undefined)) === "WrongPredecessor";
}

export async function addStatements(
  view: ContractView,
  node: NodeClient,
  signerEpochs: number[],
  latestEpoch: number,
  buildCall: (statements: string[]) => ContractCall,
): Promise<ContractCall> {
  const fetchStatements = async (from: number, limit: number) =>
    (await node.getHandoffs(from, limit)).slice(0, limit).map(({ message }) => message);
  // No statement enters epoch 0, and the key of `latestEpoch` is never retired.
  const epochs = [...new Set(signerEpochs)].filter((epoch) => epoch > 0 && epoch < latestEpoch);
  const call = buildCall(
    (await Promise.all(epochs.map((epoch) => fetchStatements(epoch, 1)))).flat(),
  );
  if (epochs.length === 0 || !(await needsAllStatements(view, call))) return call;
  const from = Math.min(...epochs);
  return buildCall(await fetchStatements(from, latestEpoch - from + 1));
}
