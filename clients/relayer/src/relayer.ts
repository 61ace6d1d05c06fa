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
  fetchAdvanceCall,
  fetchSigner,
} from "@handoff/contracts";
import type { PublicClient } from "viem";

import { type ContractKind, identifyContract } from "./bytecode.js";
import { CheckpointMonitor, type NodeCheckpoint } from "./checkpoints.js";
import { HistoryMonitor, listCheckpointReports } from "./conflicts.js";
import { ContractView } from "./contract.js";
import { GenerationMonitor } from "./generations.js";
import {
  EXIT_VERIFICATION_FAILED,
  EXIT_USAGE,
  FatalError,
  collectResults,
  describeError,
  logEvent,
  logFailure,
} from "./log.js";
import { TimeLimitedNode } from "./nodes.js";
import type { Sender } from "./sender.js";

export interface RelayerOptions {
  genesis: TrustedState;
  nodes: NodeClient[];
  sender: Sender;
  monitoredBlockCount: bigint;
  /** The other workers' providers, which only check a report before it is logged as a conflict. */
  otherRpcs?: PublicClient[];
}

const CALL_WITHOUT_EFFECT: ContractCall = { functionName: "progress", args: [] };
/** A report waits at most this many steps for the generation of a node that serves proofs. */
const MAX_DEFERRED_STEPS = 2;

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

/** Returns the first of `calls` whose simulation succeeds. */
async function selectValid(
  view: ContractView,
  calls: ContractCall[],
): Promise<ContractCall | undefined> {
  const getName = (call: ContractCall) => call.functionName;
  return (await collectResults(calls, getName, (call) => requireSuccess(view, call)))[0];
}

/** One provider can invent both the contract's state and the success of a simulation. */
async function logConflict(
  view: ContractView,
  report: ContractCall,
  otherRpcs: PublicClient[],
): Promise<void> {
  const findDispute = async (rpc: PublicClient) => {
    const other = new ContractView(rpc, view.address, await rpc.getBlockNumber({ cacheTime: 0 }));
    const errorName = await other.findRevert(report);
    return errorName === undefined || errorName === "Halted" ? undefined : rpc.name;
  };
  const disputes = await collectResults(otherRpcs, ({ name }) => name, findDispute);
  const fields = { provider: view.rpc.name, call: report.functionName, arguments: report.args };
  if (disputes.length === 0) logEvent("conflict", fields);
  else logEvent("disputed_conflict", { ...fields, disputed_by: disputes });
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
  readonly #generationMonitor: GenerationMonitor;
  readonly #checkpointMonitor = new CheckpointMonitor();
  /** Bytecode is immutable, so it is read only once. */
  #kind: ContractKind | undefined;
  /** For each node, the checkpoint of the lowest epoch that the contract did not know in an earlier step. */
  readonly #deferredCheckpoints = new Map<NodeClient, SignedMessage>();
  #loggedProgress = "";
  /** It counts for all nodes together, and only a report that a recovery explains resets it. */
  #deferredStepCount = 0;

  constructor(private readonly options: RelayerOptions) {
    this.#generationMonitor = new GenerationMonitor(options.nodes);
    this.#monitor = new HistoryMonitor(options.genesis.current, options.monitoredBlockCount);
  }

  /** With `needsNewBlock`, a step that has nothing to send sends a call without effect. */
  async runStep(view: ContractView, needsNewBlock = false): Promise<void> {
    const { nodes, sender } = this.options;
    const { kind, latestEpoch, trustedAtMs, renewalTimeMs } = await this.#checkContract(view);
    // A step that fails in `#checkContract` asks no node, and must not discard their responses.
    for (const node of nodes)
      if (node instanceof TimeLimitedNode) node.startStep(this.#monitor.hasUnfinishedSearch(node));
    await this.#generationMonitor.checkExcludedNodes();
    let proofs = await this.#fetchProofs(view, kind, latestEpoch);
    if (proofs.report !== undefined && (await this.#dropDiscardedHistories())) {
      proofs = await this.#fetchProofs(view, kind, latestEpoch);
      if (proofs.report === undefined) this.#deferredStepCount = 0;
    }
    const { report, extensions, checkpoints, responders } = proofs;
    if (report !== undefined) {
      // That node may be the only one of a recovered chain, and a halt is permanent.
      const unknown = responders.find((node) => this.#generationMonitor.isClaimMissing(node));
      if (unknown !== undefined && this.#deferredStepCount++ < MAX_DEFERRED_STEPS) {
        logFailure(unknown.url, "a report waits for this node's generation");
        return;
      }
      // No other provider may delay the report.
      void logConflict(view, report, this.options.otherRpcs ?? []);
      return sender.sendCall(view, report, "report");
    }
    const extension = selectUndisputedExtension(extensions);
    if (extension !== undefined) return this.#sendHandoffs(view, extension);
    // Checkpoints keep the contract alive while a handoff is overdue.
    const isRenewal = (timeMs: number) =>
      timeMs > trustedAtMs && Math.max(timeMs, Date.now()) > renewalTimeMs;
    const call =
      (await selectValid(
        view,
        await this.#listCheckpointCalls(view, kind, checkpoints, isRenewal),
      )) ?? (needsNewBlock ? CALL_WITHOUT_EFFECT : await buildBlockTrigger(view));
    if (call !== undefined) await sender.sendCall(view, call, "update");
  }

  /** Asks every included node, and returns a valid report if their proofs show a conflict. */
  async #fetchProofs(view: ContractView, kind: ContractKind, latestEpoch: number) {
    const nodes = this.#generationMonitor.listIncludedNodes();
    const getUrl = (node: NodeClient) => node.url;
    const responders: NodeClient[] = [];
    const queryNodes = <T>(query: (node: NodeClient) => Promise<T | undefined>) =>
      collectResults(nodes, getUrl, async (node) => {
        const result = await query(node);
        responders.push(node);
        return result;
      });
    const [extensions, checkpoints, historyReports] = await Promise.all([
      queryNodes((node) => this.#fetchExtension(view, node, latestEpoch)),
      queryNodes((node) => this.#fetchCheckpoint(node, latestEpoch)),
      this.#monitor.findReports(view, nodes, latestEpoch),
    ]);
    const logReports = await this.#checkpointMonitor.findReports(
      view,
      kind,
      checkpoints,
      latestEpoch,
    );
    const report =
      (await selectValid(view, [
        ...historyReports,
        ...(await listCheckpointReports(checkpoints, latestEpoch)),
        ...logReports,
      ])) ?? (await findExtensionReport(view, extensions));
    return { report, extensions, checkpoints, responders };
  }

  /** Returns whether a node or a checkpoint of an earlier step may be of a discarded history. */
  async #dropDiscardedHistories(): Promise<boolean> {
    let hasDropped = await this.#generationMonitor.excludeDiscardedNodes();
    const firstTrustedEpoch = this.#generationMonitor.getFirstTrustedEpoch();
    const isDiscarded = (node: NodeClient, epoch: number) =>
      this.#generationMonitor.isExcluded(node) || epoch < firstTrustedEpoch;
    for (const [node, { message }] of this.#deferredCheckpoints) {
      if (isDiscarded(node, decodeCheckpoint(message).epoch))
        hasDropped = this.#deferredCheckpoints.delete(node);
    }
    return this.#checkpointMonitor.dropCheckpoints(isDiscarded) || hasDropped;
  }

  /**
   * Halves the batch after every failure. Providers limit a transaction's cost, gas and bytes, and
   * no error code tells those refusals from others. Only a single handoff gets a raised offer.
   */
  async #sendHandoffs(view: ContractView, { signer, handoffs }: Extension): Promise<void> {
    const { sender } = this.options;
    const buildCall = (count: number) => buildHandoffsCall(signer, handoffs.slice(0, count));
    for (let count = handoffs.length; count > 1; count >>= 1) {
      try {
        await sender.sendCall(view, buildCall(count), "update", { raisesFeesAfterError: false });
        return;
      } catch (error) {
        logFailure(view.rpc.name, `a batch of ${count} handoffs failed: ${describeError(error)}`);
      }
    }
    await sender.sendCall(view, buildCall(1), "update");
  }

  /** Returns the calls that store one of `checkpoints`, the newest first. */
  async #listCheckpointCalls(
    view: ContractView,
    kind: ContractKind,
    checkpoints: NodeCheckpoint[],
    isRenewal: (timestampMs: number) => boolean,
  ): Promise<ContractCall[]> {
    const candidates = checkpoints
      .filter((signed) => !signed.isDeferred)
      .map((signed) => ({ signed, ...decodeCheckpoint(signed.checkpoint.message) }))
      .sort((first, second) => second.timestamp_ms - first.timestamp_ms);
    if (kind === "0.5.0") {
      return candidates
        .filter(({ timestamp_ms }) => isRenewal(timestamp_ms))
        .filter(({ signed }) => !this.#checkpointMonitor.isUnproven(signed))
        .map(({ signed }) => buildCheckpointCall(signed.signer, signed.checkpoint));
    }
    if (candidates.length === 0) return [];
    const { epoch: storedEpoch = -1, log_size: storedLogSize = 0 } =
      (await view.readCheckpoint()) ?? {};
    // The next consistency proof starts at the stored log size, so that must advance before nodes prune it.
    const dueCandidates = candidates.filter(
      ({ epoch, log_size, timestamp_ms }) =>
        isRenewal(timestamp_ms) || (epoch > storedEpoch && log_size > storedLogSize),
    );
    return collectResults(
      dueCandidates.map(({ signed }) => signed),
      ({ node }) => node.url,
      ({ node, signer, checkpoint }) => fetchAdvanceCall(node, signer, checkpoint, storedLogSize),
    );
  }

  async #readContractKind(view: ContractView): Promise<ContractKind> {
    const code = await view.readCode();
    if (code !== undefined) return identifyContract(code, `--contract ${view.address}`);
    const message = `--contract ${view.address} has no code at block ${view.blockNumber}`;
    const { timestamp } = await view.rpc.getBlock({ blockNumber: view.blockNumber });
    // A provider may be behind the deployment, unless its block is newer than this process.
    const isCurrent = 1000 * Number(timestamp) > performance.timeOrigin + MAX_CLOCK_DRIFT_MS;
    throw isCurrent ? new FatalError(EXIT_USAGE, message) : new Error(message);
  }

  async #checkContract(view: ContractView) {
    const kind = (this.#kind ??= await this.#readContractKind(view));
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
    return { kind, latestEpoch, trustedAtMs, renewalTimeMs: trustedAtMs + trustingPeriodMs / 2 };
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
  return idleTimeMs > MAX_CLOCK_DRIFT_MS / 2 ? CALL_WITHOUT_EFFECT : undefined;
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
  return requireSuccess(view, report);
}

/** Returns the longest extension up to the first handoff that another extension contradicts. */
function selectUndisputedExtension(extensions: Extension[]): Extension | undefined {
  const [longest] = extensions.toSorted(
    (first, second) => second.handoffs.length - first.handoffs.length,
  );
  if (longest === undefined) return undefined;
  const disputedIndex = longest.handoffs.findIndex((handoff, index) =>
    extensions.some(({ handoffs }) => areMessagesDifferent(handoff, handoffs[index])),
  );
  return disputedIndex < 0
    ? longest
    : { signer: longest.signer, handoffs: longest.handoffs.slice(0, disputedIndex) };
}
