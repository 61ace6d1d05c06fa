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
  progressTimeMs = performance.now();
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

  async runStep(): Promise<void> {
    this.#blockAttemptCount++;
    try {
      this.evmChainId ??= await this.rpc.getChainId();
      const view = this.#selectView(await this.rpc.getBlockNumber({ cacheTime: 0 }));
      const { blockNumber } = view;
      await this.relayer.runStep(view);
      if (blockNumber !== this.#blockNumber) this.progressTimeMs = performance.now();
      [this.#blockNumber, this.fatalError] = [blockNumber, undefined];
    } catch (error) {
      if (error instanceof FatalError) this.fatalError = error;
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

/** Throws a worker's `FatalError` once every other worker has one too or has stalled. */
export async function runWorkers(workers: Worker[], pollIntervalMs: number): Promise<void> {
  const isWorking = ({ fatalError, progressTimeMs }: Worker) =>
    fatalError === undefined &&
    performance.now() - progressTimeMs < STALL_TIMEOUT_MS + 2 * pollIntervalMs;
  const shutdown = new AbortController();
  const runWorker = async (worker: Worker) => {
    for (;;) {
      await worker.runStep();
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
