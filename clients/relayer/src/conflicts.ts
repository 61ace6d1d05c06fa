/** Builds reports of conflicts from unverified data. A simulation shows whether one is valid. */

import {
  type NodeClient,
  type TrustedEpoch,
  areCheckpointsInConflict,
  decodeCheckpoint,
  describeEpoch,
} from "@handoff/client";
import {
  type ContractCall,
  buildCheckpointConflictCall,
  buildHandoffConflictCall,
  buildSignedMessage,
  fetchSigner,
} from "@handoff/contracts";
import { sha256 } from "viem";

import type { NodeCheckpoint } from "./checkpoints.js";
import type { AcceptedHandoff, ContractView } from "./contract.js";
import { HandoffEvents } from "./events.js";
import { collectResults, logFailure } from "./log.js";
import { addStatements } from "./statements.js";

export function listCheckpointReports(
  checkpoints: NodeCheckpoint[],
  latestEpoch: number,
): Promise<ContractCall[]> {
  const decode = ({ checkpoint }: NodeCheckpoint) => decodeCheckpoint(checkpoint.message);
  // The node of the later epoch has the statements of both keys.
  const sorted = checkpoints.toSorted(
    (first, second) => decode(first).epoch - decode(second).epoch,
  );
  const pairs = sorted.flatMap((first, index) =>
    sorted
      .slice(index + 1)
      .filter((second) => areCheckpointsInConflict(decode(first), decode(second)))
      .map((second) => [first, second] as const),
  );
  return collectResults(
    pairs,
    ([, { node }]) => node.url,
    (pair) =>
      addStatements(
        pair[1].node,
        pair.map((signed) => decode(signed).epoch),
        latestEpoch,
        (statements) => buildCheckpointConflictCall(...pair, statements),
      ),
  );
}

/**
 * Compares the handoffs that the contract has accepted, from any relayer, with those of each node.
 * A node's history can be replaced at any time, so no agreement is remembered.
 */
export class HistoryMonitor {
  /** The search exists while some node lacks the contract's latest statement. */
  #events: HandoffEvents | undefined;
  readonly #searchedNodes = new Set<NodeClient>();

  constructor(
    private readonly genesis: TrustedEpoch,
    private readonly monitoredBlockCount: bigint,
  ) {}

  /** Returns whether a failed request ended the last search for a fork of `node`. */
  hasUnfinishedSearch(node: NodeClient): boolean {
    return !this.#searchedNodes.has(node);
  }

  /** Logs every failure and throws none, so that relaying continues. */
  async findReports(
    view: ContractView,
    includedNodes: NodeClient[],
    latestEpoch: number,
  ): Promise<ContractCall[]> {
    const getUrl = (node: NodeClient) => node.url;
    this.#searchedNodes.clear();
    const nodes = await collectResults(includedNodes, getUrl, async (node) => {
      if (!(await hasLatestStatement(view, node, latestEpoch))) return node;
      this.#searchedNodes.add(node);
      return undefined;
    });
    if (nodes.length === 0) {
      this.#events = undefined;
      return [];
    }
    const events = (this.#events ??= new HandoffEvents(this.monitoredBlockCount));
    const [accepted] = await collectResults(
      [view],
      ({ rpc }) => rpc.name,
      () => events.fetchHandoffs(view),
    );
    if (accepted === undefined) return [];
    return collectResults(nodes, getUrl, async (node) => {
      const sharedCount = await countSharedHandoffs(node, accepted);
      const lastShared = accepted[sharedCount - 1];
      const nextKnownEpoch = accepted[sharedCount]?.epoch ?? latestEpoch + 1;
      // The known events have a gap if more than one window of blocks has passed between two steps.
      if (lastShared?.epoch !== nextKnownEpoch - 1)
        events.requestOlderBlocks(lastShared?.blockNumber ?? 0n);
      const report = await this.#buildReport(view, node, accepted[sharedCount]);
      this.#searchedNodes.add(node);
      return report;
    });
  }

  /** Pairs `unshared` with the node's handoff to the same epoch. */
  async #buildReport(
    view: ContractView,
    node: NodeClient,
    unshared: AcceptedHandoff | undefined,
  ): Promise<ContractCall | undefined> {
    if (unshared === undefined) return undefined;
    const { epoch } = unshared;
    const [handoff] = await node.getHandoffs(epoch, 1);
    if (handoff === undefined) return undefined;
    const { group_key } = await fetchSigner(node, this.genesis, epoch - 1);
    const shared = epoch > 1 ? await node.getHandoffs(epoch - 1, 1) : [];
    // The event has only a hash, so the message and the signature come from the transaction.
    // The contract verified only the first occurrence of a message, and skipped the others.
    const accepted = (await view.fetchRelayedHandoffs(unshared.transactionHash)).find(
      ({ message }) => sha256(message).slice(2) === unshared.statementHash,
    );
    return (
      accepted &&
      buildHandoffConflictCall(
        accepted,
        buildSignedMessage(group_key, handoff),
        shared.map(({ message }) => message),
      )
    );
  }
}

/** The contract compares a known epoch's statement with its own, and reads no signature. */
async function hasLatestStatement(
  view: ContractView,
  node: NodeClient,
  latestEpoch: number,
): Promise<boolean> {
  if (latestEpoch === 0) return true;
  const [handoff] = await node.getHandoffs(latestEpoch, 1);
  if (handoff === undefined) return false;
  const args = [[{ message: `0x${handoff.message}`, points: "0x" }]];
  const errorName = await view.findRevert({ functionName: "verifyHandoffs", args });
  if (errorName !== undefined)
    logFailure(
      node.url,
      `the contract refuses the statement of epoch ${latestEpoch} with ${errorName}`,
    );
  return errorName === undefined;
}

/** Each statement has the hash of the previous one, so the shared handoffs are a prefix of `accepted`. */
async function countSharedHandoffs(node: NodeClient, accepted: AcceptedHandoff[]): Promise<number> {
  const index = accepted.length >> 1;
  const middle = accepted[index];
  if (middle === undefined) return 0;
  const [handoff] = await node.getHandoffs(middle.epoch, 1);
  return handoff && describeEpoch(handoff.message).statement_hash === middle.statementHash
    ? index + 1 + (await countSharedHandoffs(node, accepted.slice(index + 1)))
    : countSharedHandoffs(node, accepted.slice(0, index));
}
