/**
 * Compares the nodes' checkpoints with the contract's checkpoints and with the highest one of
 * earlier steps. After a restore from a backup all nodes agree, so only those show the lost log.
 */

import {
  ApiError,
  type NodeClient,
  VerificationError,
  areCheckpointsInConflict,
  decodeCheckpoint,
  verifyConsistency,
} from "@handoff/client";
import {
  type CheckpointWithSigner,
  type ContractCall,
  buildCheckpointConflictCall,
  buildLogConflictCall,
} from "@handoff/contracts";
import { keccak256 } from "viem";

import type { ContractKind } from "./bytecode.js";
import type { CheckpointSummary, ContractView } from "./contract.js";
import { collectResults } from "./log.js";
import { addStatements } from "./statements.js";

/**
 * The contract of release 0.5.0 may have accepted checkpoints of several logs. Each step compares
 * this many of its last ones, and as many earlier ones.
 */
const CHECKPOINT_PAGE_SIZE = 4;

export interface NodeCheckpoint extends CheckpointWithSigner {
  node: NodeClient;
  /** An earlier step fetched it, before the contract knew its epoch. */
  isDeferred: boolean;
}

/** The contract has verified this checkpoint's signature. The stored checkpoint has no `signed`. */
interface VerifiedCheckpoint<Signed = NodeCheckpoint | undefined> {
  summary: CheckpointSummary;
  signed: Signed;
  /** The checkpoint's key in the contract's `acceptedCheckpoints`. */
  checkpointNumber?: number;
}

type Candidate = VerifiedCheckpoint<NodeCheckpoint>;

interface Conflict {
  reference: VerifiedCheckpoint;
  candidate: Candidate;
  /** `proof` is empty if the checkpoints conflict without a consistency proof. */
  proof: string[];
}

const getUrl = ({ signed }: Candidate) => signed.node.url;

export class CheckpointMonitor {
  /** The highest checkpoint of earlier steps that was consistent with its predecessor. */
  #highest: Candidate | undefined;
  /** They are kept because a node may stop serving its checkpoint before a report is mined. */
  #conflicts: Conflict[] = [];
  /** The scan of earlier checkpoints continues here. It repeats, because a node's log may be replaced. */
  #nextCheckpointNumber = 0;
  #unprovenCheckpoints = new Set<NodeCheckpoint>();

  /** Returns whether the last `findReports` failed to compare `checkpoint` with the stored one. */
  isUnproven(checkpoint: NodeCheckpoint): boolean {
    return this.#unprovenCheckpoints.has(checkpoint);
  }

  /** Drops the checkpoints of earlier calls for which `isDiscarded` holds, and returns whether it had any. */
  dropCheckpoints(isDiscarded: (node: NodeClient, epoch: number) => boolean): boolean {
    const shouldDrop = (verified?: VerifiedCheckpoint) =>
      verified?.signed !== undefined && isDiscarded(verified.signed.node, verified.summary.epoch);
    const conflictCount = this.#conflicts.length;
    this.#conflicts = this.#conflicts.filter(
      ({ reference, candidate }) => !shouldDrop(reference) && !shouldDrop(candidate),
    );
    const dropsHighest = shouldDrop(this.#highest);
    if (dropsHighest) this.#highest = undefined;
    return dropsHighest || this.#conflicts.length < conflictCount;
  }

  /** Logs every failure and throws none, so that relaying continues. */
  async findReports(
    view: ContractView,
    kind: ContractKind,
    checkpoints: NodeCheckpoint[],
    latestEpoch: number,
  ): Promise<ContractCall[]> {
    await collectResults(
      [view],
      ({ rpc }) => rpc.name,
      () => this.#compareCheckpoints(view, kind, checkpoints, latestEpoch),
    );
    return collectResults(
      this.#conflicts,
      ({ candidate }) => getUrl(candidate),
      (conflict) => buildReport(conflict, latestEpoch),
    );
  }

  async #readAcceptedCheckpoints(
    view: ContractView,
    kind: ContractKind,
  ): Promise<{ accepted: VerifiedCheckpoint[]; nextNumber: number }> {
    const count = kind === "0.5.0" ? await view.readCheckpointCount() : 0;
    const maxNumber = count - CHECKPOINT_PAGE_SIZE;
    const start =
      this.#nextCheckpointNumber > 0 ? Math.min(this.#nextCheckpointNumber, maxNumber) : maxNumber;
    const numbers = [count, start]
      .flatMap((last) => Array.from({ length: CHECKPOINT_PAGE_SIZE }, (_, index) => last - index))
      .filter((number) => number > 0);
    const accepted = await collectResults(
      numbers,
      () => view.rpc.name,
      async (checkpointNumber) => {
        const summary = await view.readCheckpoint(checkpointNumber);
        return summary && { summary, signed: undefined, checkpointNumber };
      },
    );
    return { accepted, nextNumber: start - CHECKPOINT_PAGE_SIZE };
  }

  async #compareCheckpoints(
    view: ContractView,
    kind: ContractKind,
    checkpoints: NodeCheckpoint[],
    latestEpoch: number,
  ): Promise<void> {
    this.#unprovenCheckpoints = new Set(checkpoints);
    const [stored, { accepted, nextNumber }, candidates] = await Promise.all([
      view.readCheckpoint(),
      this.#readAcceptedCheckpoints(view, kind),
      collectResults(
        checkpoints,
        ({ node }) => node.url,
        (signed) => verifySignature(view, signed, latestEpoch),
      ),
    ]);
    // A step that fails earlier or has no candidate compares nothing, so the next repeats its page.
    // The last page repeats at random, so that no periodic failure hits the same page in every pass.
    if (candidates.length > 0 && (nextNumber > 0 || Math.random() < 0.5))
      this.#nextCheckpointNumber = nextNumber;
    const isStored = ({ messageHash }: CheckpointSummary) => messageHash === stored?.messageHash;
    const isStoredListed = accepted.some(({ summary }) => isStored(summary));
    const unsigned = stored && !isStoredListed ? { summary: stored, signed: undefined } : undefined;
    const highest = this.#highest;
    const references = [highest, unsigned, ...accepted].filter(
      (reference) => reference !== undefined,
    );
    const conflicts: Conflict[] = [];
    if (stored === undefined) this.#unprovenCheckpoints.clear();
    const compareCandidate = async (candidate: Candidate) => {
      const compared = await collectResults(
        references,
        () => getUrl(candidate),
        async (reference) => {
          const proof = await findConflictProof(reference, candidate, candidates);
          if (proof !== undefined) conflicts.push({ reference, candidate, proof });
          else if (isStored(reference.summary)) this.#unprovenCheckpoints.delete(candidate.signed);
          return reference;
        },
      );
      return { candidate, compared };
    };
    const [comparisons] = await Promise.all([
      collectResults(candidates, getUrl, compareCandidate),
      // `verifySignature` needs revert data, which a provider may omit. A renewal's simulation does not.
      collectResults(
        checkpoints.filter((signed) => candidates.every((other) => other.signed !== signed)),
        ({ node }) => node.url,
        async (signed) => {
          if (stored === undefined) return;
          const reference = { summary: stored, signed: undefined };
          const unverified = { summary: summarizeCheckpoint(signed), signed };
          if ((await findConflictProof(reference, unverified, [])) === undefined)
            this.#unprovenCheckpoints.delete(signed);
        },
      ),
    ]);
    if (conflicts.length > 0) {
      this.#conflicts = conflicts;
      return;
    }
    for (const { candidate, compared } of comparisons) {
      // A node may lack the entries for a proof from one of the contract's older checkpoints.
      if (highest !== undefined && !compared.includes(highest)) continue;
      if (candidate.summary.height > (this.#highest?.summary.height ?? -1))
        this.#highest = candidate;
    }
  }
}

/** A report of a checkpoint against itself reverts with `NoConflict` only after both signature checks. */
async function verifySignature(
  view: ContractView,
  signed: NodeCheckpoint,
  latestEpoch: number,
): Promise<Candidate | undefined> {
  const summary = summarizeCheckpoint(signed);
  // A fork's handoff may have retired the key of the chain's newest checkpoint.
  const call = await addStatements(signed.node, [summary.epoch], latestEpoch, (statements) =>
    buildCheckpointConflictCall(signed, signed, statements),
  );
  const errorName = await view.findRevert(call);
  if (errorName === "RetiredKey") return undefined;
  if (errorName !== "NoConflict")
    throw new Error(`the contract refuses the checkpoint with ${String(errorName)}`);
  return { summary, signed };
}

function summarizeCheckpoint({ checkpoint: { message } }: NodeCheckpoint): CheckpointSummary {
  const { epoch, height, log_size, log_root } = decodeCheckpoint(message);
  return { epoch, height, log_size, log_root, messageHash: keccak256(`0x${message}`) };
}

/** Returns the `proof` of a `Conflict`, if there is one. It throws if a node withholds a proof. */
async function findConflictProof(
  { summary: reference }: VerifiedCheckpoint,
  { summary, signed }: Candidate,
  candidates: Candidate[],
): Promise<string[] | undefined> {
  if (areCheckpointsInConflict(reference, summary)) return [];
  if (summary.log_size >= reference.log_size)
    return fetchDivergenceProof(signed.node, reference, summary);
  const sources = candidates.filter((other) => other.summary.log_size >= reference.log_size);
  const [proof] = await collectResults(sources, getUrl, (source) =>
    fetchDivergenceProof(source.signed.node, summary, reference),
  );
  return proof;
}

/** Returns the consistency proof of `node` if it shows that `longer` does not extend `shorter`. */
async function fetchDivergenceProof(
  node: NodeClient,
  shorter: CheckpointSummary,
  longer: CheckpointSummary,
): Promise<string[] | undefined> {
  if (shorter.log_size === 0 || shorter.log_size === longer.log_size) return undefined;
  let proof;
  try {
    proof = await node.getConsistencyProof(shorter.log_size, longer.log_size);
    verifyConsistency(shorter, longer, proof);
    return undefined;
  } catch (error) {
    if (error instanceof VerificationError && error.code === "conflicting_log") return proof;
    // The stored checkpoint may be older than the node's retention.
    if (error instanceof ApiError && error.code === "pruned") return undefined;
    throw error;
  }
}

function buildReport(
  { reference, candidate, proof }: Conflict,
  latestEpoch: number,
): Promise<ContractCall> {
  const signerEpochs = [reference, candidate].flatMap(({ summary, signed }) =>
    signed ? [summary.epoch] : [],
  );
  return addStatements(candidate.signed.node, signerEpochs, latestEpoch, (statements) =>
    buildLogConflictCall(
      reference.signed,
      candidate.signed,
      proof,
      statements,
      reference.checkpointNumber,
    ),
  );
}
