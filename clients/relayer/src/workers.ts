/**
 * Each RPC provider has a worker that relays by itself. The workers share no data and never wait for
 * each other, so no failure of a provider has to be detected for another one to take over.
 */

import { setTimeout } from "node:timers/promises";

import type { Address, PublicClient } from "viem";

import { ContractView } from "./contract.js";
import { FatalError, logFailure } from "./log.js";
import type { Relayer } from "./relayer.js";

/** A worker has stalled if it completes no step at a new block for this long and two poll intervals. */
const STALL_TIMEOUT_MS = 30_000;
/** A provider's backends may lag behind its newest block, so this many steps try to read one block. */
const MAX_BLOCK_ATTEMPTS = 4;

export class Worker {
  evmChainId: number | undefined;
  /** A successful step clears it. */
  fatalError: FatalError | undefined;
  /** The time since which `fatalError` has been set. */
  fatalTimeMs = Infinity;
  /** The time of the last successful step at a new block. */
  progressTimeMs = performance.now();
  /** The time of the last successful step. */
  stepTimeMs = -Infinity;
  #blockNumber: bigint | undefined;
  #view: ContractView | undefined;
  #blockAttemptCount = 0;

  constructor(
    readonly rpc: PublicClient,
    private readonly address: Address,
    private readonly relayer: Relayer,
  ) {}

  #selectView(newestBlockNumber: bigint): ContractView {
    if (this.#view?.hasReadState !== false || this.#blockAttemptCount >= MAX_BLOCK_ATTEMPTS) {
      this.#view = new ContractView(this.rpc, this.address, newestBlockNumber);
      this.#blockAttemptCount = 0;
    }
    return this.#view;
  }

  async runStep(needsNewBlock: boolean): Promise<void> {
    this.#blockAttemptCount++;
    try {
      this.evmChainId ??= await this.rpc.getChainId();
      const view = this.#selectView(await this.rpc.getBlockNumber({ cacheTime: 0 }));
      const { blockNumber } = view;
      await this.relayer.runStep(view, needsNewBlock);
      if (blockNumber !== this.#blockNumber) this.progressTimeMs = performance.now();
      [this.#blockNumber, this.fatalError] = [blockNumber, undefined];
      [this.stepTimeMs, this.fatalTimeMs] = [performance.now(), Infinity];
    } catch (error) {
      if (error instanceof FatalError) {
        this.fatalError = error;
        this.fatalTimeMs = Math.min(this.fatalTimeMs, performance.now());
      }
      logFailure(this.rpc.name, error);
    }
  }
}

function logChainIdMismatch({ rpc, evmChainId }: Worker, workers: Worker[]): void {
  const other = workers.find((worker) => (worker.evmChainId ?? evmChainId) !== evmChainId);
  if (evmChainId === undefined || other?.evmChainId === undefined) return;
  logFailure(
    rpc.name,
    `its EVM chain id is ${evmChainId}, but that of ${other.rpc.name} is ${other.evmChainId}; check --rpc`,
  );
}

/**
 * Throws a worker's `FatalError` once every other worker has one too or has stalled. A provider of a
 * network without empty blocks looks like one that has stopped, so its worker then requests a block.
 */
export async function runWorkers(workers: Worker[], pollIntervalMs: number): Promise<void> {
  const getFatalTimeMs = () => Math.min(...workers.map(({ fatalTimeMs }) => fatalTimeMs));
  const isWorking = ({ fatalError, progressTimeMs, stepTimeMs }: Worker) => {
    const timeMs = Math.max(progressTimeMs, Math.min(stepTimeMs, getFatalTimeMs()));
    return (
      fatalError === undefined && performance.now() - timeMs < STALL_TIMEOUT_MS + 2 * pollIntervalMs
    );
  };
  const needsNewBlock = ({ progressTimeMs }: Worker) =>
    performance.now() - Math.max(progressTimeMs, getFatalTimeMs()) > STALL_TIMEOUT_MS / 2;
  const shutdown = new AbortController();
  const runWorker = async (worker: Worker) => {
    for (;;) {
      await worker.runStep(needsNewBlock(worker));
      logChainIdMismatch(worker, workers);
      if (worker.fatalError && !workers.some(isWorking)) throw worker.fatalError;
      await setTimeout(pollIntervalMs, undefined, { signal: shutdown.signal });
    }
  };
  try {
    await Promise.all(workers.map(runWorker));
  } finally {
    shutdown.abort();
  }
}
