/**
 * One step reads the contract through one RPC provider, asks every node, and sends at most one call.
 * The contract is the only durable state and the only verifier: nothing is sent unless its simulation
 * succeeds.
 */

import {
  MAX_CLOCK_DRIFT_MS,
  type NodeClient,
  type SignedMessage,
  type TrustedState,
  decodeCheckpoint,
  describeEpoch,
} from "@handoff/client";
import {
  type ContractCall,
  MAX_HANDOFFS_PER_CALL,
  type Signer,
  buildCheckpointCall,
  buildHandoffConflictCall,
  buildHandoffsCall,
  buildSignedMessage,
  encodePoints,
  fetchSigner,
} from "@handoff/contracts";

import { CheckpointMonitor, type NodeCheckpoint } from "./checkpoints.js";
import { HistoryMonitor, listCheckpointReports } from "./conflicts.js";
import type { ContractView } from "./contract.js";
import {
  EXIT_VERIFICATION_FAILED,
  EXIT_USAGE,
  FatalError,
  collectResults,
  logEvent,
} from "./log.js";
import { TimeLimitedNode } from "./nodes.js";
import type { Sender } from "./sender.js";

export interface RelayerOptions {
  genesis: TrustedState;
  nodes: NodeClient[];
  sender: Sender;
  monitoredBlockCount: bigint;
}

/** Consecutive handoffs after the contract's latest epoch, which the contract would accept. */
interface Extension {
  signer: Signer;
  handoffs: SignedMessage[];
}

async function requireSuccess(view: ContractView, call: ContractCall): Promise<ContractCall> {
  const errorName = await view.findRevert(call);
  if (errorName === undefined) return call;
  throw new Error(`the contract refuses ${call.functionName} with ${errorName}`);
}

/** Halves `extension` until its simulation succeeds. Too little gas looks like an invalid signature. */
async function selectAcceptedPrefix(view: ContractView, extension: Extension): Promise<Extension> {
  const { signer, handoffs } = extension;
  try {
    await requireSuccess(view, buildHandoffsCall(signer, handoffs));
    return extension;
  } catch (error) {
    if (handoffs.length === 1) throw error;
    return selectAcceptedPrefix(view, {
      signer,
      handoffs: handoffs.slice(0, handoffs.length >> 1),
    });
  }
}

export class Relayer {
  readonly #monitor: HistoryMonitor;
  readonly #checkpointMonitor = new CheckpointMonitor();
  /** For each node, the checkpoint of the lowest epoch that the contract did not know in an earlier step. */
  readonly #deferredCheckpoints = new Map<NodeClient, SignedMessage>();
  #loggedProgress = "";

  constructor(private readonly options: RelayerOptions) {
    this.#monitor = new HistoryMonitor(
      options.nodes,
      options.genesis.current,
      options.monitoredBlockCount,
    );
  }

  async runStep(view: ContractView): Promise<void> {
    const { nodes, sender } = this.options;
    const { latestEpoch, trustedAtMs, renewalTimeMs } = await this.#checkContract(view);
    // A step that fails in `#checkContract` asks no node, and must not discard their responses.
    for (const node of nodes)
      if (node instanceof TimeLimitedNode) node.startStep(this.#monitor.hasUnfinishedSearch(node));
    const getUrl = (node: NodeClient) => node.url;
    const [extensions, checkpoints, historyReports] = await Promise.all([
      collectResults(nodes, getUrl, (node) => this.#fetchExtension(view, node, latestEpoch)),
      collectResults(nodes, getUrl, (node) => this.#fetchCheckpoint(node, latestEpoch)),
      this.#monitor.findReports(view, latestEpoch),
    ]);
    const logReports = await this.#checkpointMonitor.findReports(view, checkpoints, latestEpoch);
    const getName = (call: ContractCall) => call.functionName;
    const selectValid = async (calls: ContractCall[]) =>
      (await collectResults(calls, getName, (call) => requireSuccess(view, call)))[0];

    const report =
      (await selectValid([
        ...historyReports,
        ...(await listCheckpointReports(view, checkpoints, latestEpoch)),
        ...logReports,
      ])) ?? (await findExtensionReport(view, extensions));
    if (report !== undefined) {
      logEvent("conflict", { call: report.functionName, arguments: report.args });
      return sender.sendCall(view, report, "report");
    }
    // Checkpoints keep the contract alive while a handoff is overdue.
    const getTimeMs = ({ checkpoint }: NodeCheckpoint) =>
      decodeCheckpoint(checkpoint.message).timestamp_ms;
    const isRenewal = (timeMs: number) =>
      timeMs > trustedAtMs && Math.max(timeMs, Date.now()) > renewalTimeMs;
    const renewals = checkpoints
      .filter((checkpoint) => !checkpoint.isDeferred && isRenewal(getTimeMs(checkpoint)))
      .filter((checkpoint) => !this.#checkpointMonitor.isUnproven(checkpoint))
      .sort((first, second) => getTimeMs(second) - getTimeMs(first))
      .map(({ signer, checkpoint }) => buildCheckpointCall(signer, checkpoint));
    const call =
      buildUndisputedCall(extensions) ??
      (await selectValid(renewals)) ??
      (await buildBlockTrigger(view));
    if (call !== undefined) await sender.sendCall(view, call, "update");
  }

  async #checkContract(
    view: ContractView,
  ): Promise<{ latestEpoch: number; trustedAtMs: number; renewalTimeMs: number }> {
    // Once the contract has answered, missing code is a failure of the provider.
    if (this.#loggedProgress === "" && (await view.readCode()) === undefined) {
      const message = `--contract ${view.address} has no code at block ${view.blockNumber}`;
      const { timestamp } = await view.rpc.getBlock({ blockNumber: view.blockNumber });
      // A provider may be behind the deployment, unless its block is newer than this process.
      const isCurrent = 1000 * Number(timestamp) > performance.timeOrigin + MAX_CLOCK_DRIFT_MS;
      throw isCurrent ? new FatalError(EXIT_USAGE, message) : new Error(message);
    }
    const [{ chainId, latestEpoch, trustedAtMs, trustingPeriodMs }, errorName] = await Promise.all([
      view.readState(),
      view.findRevert({ functionName: "verifyHandoffs", args: [[]] }),
    ]);
    const { chain_id } = this.options.genesis;
    const expiryMs = trustedAtMs + trustingPeriodMs;
    if (chainId !== chain_id) {
      throw new FatalError(
        EXIT_USAGE,
        `the contract follows chain ${chainId}, but --genesis is of chain ${chain_id}`,
      );
    }
    if (errorName === "Halted")
      throw new FatalError(EXIT_VERIFICATION_FAILED, "the contract has halted after a conflict");
    if (errorName === "TrustExpired") {
      throw new FatalError(
        EXIT_VERIFICATION_FAILED,
        `the contract's trust expired at ${expiryMs} ms; deploy another`,
      );
    }
    const progress = `${latestEpoch}/${expiryMs}`;
    if (progress !== this.#loggedProgress)
      logEvent("progress", {
        provider: view.rpc.name,
        latest_epoch: latestEpoch,
        trust_expires_at_ms: expiryMs,
      });
    this.#loggedProgress = progress;
    return { latestEpoch, trustedAtMs, renewalTimeMs: trustedAtMs + trustingPeriodMs / 2 };
  }

  async #fetchExtension(
    view: ContractView,
    node: NodeClient,
    latestEpoch: number,
  ): Promise<Extension | undefined> {
    const handoffs = (await node.getHandoffs(latestEpoch + 1, MAX_HANDOFFS_PER_CALL)).slice(
      0,
      MAX_HANDOFFS_PER_CALL,
    );
    if (handoffs.length === 0) return undefined;
    // The contract skips old handoffs without an error, so a node could otherwise waste the fees.
    for (const [index, { message }] of handoffs.entries()) {
      const [expected, { epoch }] = [latestEpoch + 1 + index, describeEpoch(message)];
      if (epoch !== expected)
        throw new Error(`expected the handoff to epoch ${expected}, found epoch ${epoch}`);
    }
    const signer = await fetchSigner(node, this.options.genesis.current, latestEpoch);
    return selectAcceptedPrefix(view, { signer, handoffs });
  }

  /**
   * Returns `newest` if the contract knows its epoch, or else such a checkpoint of an earlier step.
   * If epochs are shorter than steps, the contract never knows the epoch of `newest`.
   */
  #selectCheckpoint(
    node: NodeClient,
    newest: SignedMessage,
    latestEpoch: number,
  ): SignedMessage | undefined {
    const getEpoch = (signed?: SignedMessage) =>
      signed ? decodeCheckpoint(signed.message).epoch : Infinity;
    if (getEpoch(newest) <= latestEpoch) {
      this.#deferredCheckpoints.delete(node);
      return newest;
    }
    const deferred = this.#deferredCheckpoints.get(node);
    const isEpochKnown = getEpoch(deferred) <= latestEpoch;
    if (isEpochKnown || getEpoch(newest) < getEpoch(deferred))
      this.#deferredCheckpoints.set(node, newest);
    return isEpochKnown ? deferred : undefined;
  }

  /** Returns a checkpoint of `node` that is well formed and whose epoch the contract knows. */
  async #fetchCheckpoint(
    node: NodeClient,
    latestEpoch: number,
  ): Promise<NodeCheckpoint | undefined> {
    const newest = await node.getCheckpoint();
    const checkpoint = this.#selectCheckpoint(node, newest, latestEpoch);
    if (checkpoint === undefined) return undefined;
    const { epoch } = decodeCheckpoint(checkpoint.message);
    const signer = await fetchSigner(node, this.options.genesis.current, epoch);
    // Invalid points throw here, where the error excludes only this node.
    encodePoints(signer.group_key, checkpoint.signature);
    return { node, signer, checkpoint, isDeferred: checkpoint !== newest };
  }
}

/**
 * A simulation has the time of the newest block, and some networks produce blocks only for
 * transactions. Returns a call without effect if a valid proof was refused because that block is old.
 */
async function buildBlockTrigger(view: ContractView): Promise<ContractCall | undefined> {
  if (!view.hasRefusedTimestamp) return undefined;
  const [newest, pending] = await Promise.all([
    view.rpc.getBlock({ blockNumber: view.blockNumber }),
    view.rpc.getBlock({ blockTag: "pending" }),
  ]);
  const idleTimeMs = 1000 * Number(pending.timestamp - newest.timestamp);
  return idleTimeMs > MAX_CLOCK_DRIFT_MS / 2 ? { functionName: "progress", args: [] } : undefined;
}

function areMessagesDifferent(first: SignedMessage, second: SignedMessage | undefined): boolean {
  return second !== undefined && first.message.toLowerCase() !== second.message.toLowerCase();
}

/** Returns the report if two valid extensions begin with different handoffs. */
async function findExtensionReport(
  view: ContractView,
  extensions: Extension[],
): Promise<ContractCall | undefined> {
  const [first, ...others] = extensions.flatMap(({ signer, handoffs }) =>
    handoffs.slice(0, 1).map((handoff) => ({ signer, handoff })),
  );
  const second =
    first && others.find(({ handoff }) => areMessagesDifferent(first.handoff, handoff));
  if (first === undefined || second === undefined) return undefined;
  const { group_key } = first.signer;
  const report = buildHandoffConflictCall(
    buildSignedMessage(group_key, first.handoff),
    buildSignedMessage(group_key, second.handoff),
  );
  if (await view.canHalt()) return requireSuccess(view, report);
  logEvent("conflict", { call: report.functionName, arguments: report.args });
  throw new FatalError(
    EXIT_VERIFICATION_FAILED,
    "one key signed two handoffs, and this contract cannot halt; stop the bridge",
  );
}

/** Relays the longest extension up to the first handoff that another extension contradicts. */
function buildUndisputedCall(extensions: Extension[]): ContractCall | undefined {
  const [longest] = extensions.toSorted(
    (first, second) => second.handoffs.length - first.handoffs.length,
  );
  if (longest === undefined) return undefined;
  const disputedIndex = longest.handoffs.findIndex((handoff, index) =>
    extensions.some(({ handoffs }) => areMessagesDifferent(handoff, handoffs[index])),
  );
  return buildHandoffsCall(
    longest.signer,
    longest.handoffs.slice(0, disputedIndex < 0 ? undefined : disputedIndex),
  );
}
