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

export class Worker {
  evmChainId: number | undefined;
  /** A successful step clears it. */
  fatalError: FatalError | undefined;
  progressTimeMs = performance.now();
  #blockNumber: bigint | undefined;

  constructor(
    readonly rpc: PublicClient,
    private readonly address: Address,
    private readonly relayer: Relayer,
  ) {}

  async runStep(): Promise<void> {
    try {
      this.evmChainId ??= await this.rpc.getChainId();
      const blockNumber = await this.rpc.getBlockNumber({ cacheTime: 0 });
      await this.relayer.runStep(new ContractView(this.rpc, this.address, blockNumber));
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
