/** Lists the handoffs that the contract has accepted, with a bounded number of requests in each step. */

import type { AcceptedHandoff, ContractView } from "./contract.js";
import { logFailure } from "./log.js";

/** A window ends early after this many requests, or after this time. */
const MAX_REQUEST_COUNT = 64;
const WINDOW_TIMEOUT_MS = 10_000;

export class HandoffEvents {
  readonly #handoffs = new Map<number, AcceptedHandoff>();
  /** The block at which each search for older events continues, by its `minBlock`. */
  readonly #nextOlderBlocks = new Map<bigint, bigint>();
  readonly #requestedMinBlocks = new Set<bigint>();
  /** Providers limit the blocks of one request, so each failure halves this. Each step doubles it. */
  #pageSize: bigint;

  constructor(private readonly windowBlockCount: bigint) {
    this.#pageSize = windowBlockCount;
  }

  /** Makes the next `fetchHandoffs` search one more window of blocks, toward `minBlock`. */
  requestOlderBlocks(minBlock: bigint): void {
    this.#requestedMinBlocks.add(minBlock);
  }

  /** Returns the handoffs of the newest window and those of earlier calls, oldest first. */
  async fetchHandoffs(view: ContractView): Promise<AcceptedHandoff[]> {
    const nextBlock = await this.#fetchWindow(view, view.blockNumber);
    let hasFailed = false;
    for (const minBlock of this.#requestedMinBlocks) {
      // The search repeats after `minBlock`, in case the provider has omitted an event.
      const savedBlock = this.#nextOlderBlocks.get(minBlock) ?? nextBlock;
      const lastBlock = savedBlock < minBlock ? nextBlock : savedBlock;
      try {
        this.#nextOlderBlocks.set(minBlock, await this.#fetchWindow(view, lastBlock));
      } catch (error) {
        // The provider may have pruned these logs, and the known events may suffice for a report.
        hasFailed = true;
        logFailure(view.rpc.name, error);
      }
    }
    this.#requestedMinBlocks.clear();
    if (!hasFailed && this.#pageSize < this.windowBlockCount) this.#pageSize *= 2n;
    return [...this.#handoffs.values()].sort((first, second) => first.epoch - second.epoch);
  }

  /** Searches backward from `lastBlock`, and returns the highest block that it has not searched. */
  async #fetchWindow(view: ContractView, lastBlock: bigint): Promise<bigint> {
    const firstBlock =
      lastBlock < this.windowBlockCount ? 0n : lastBlock - this.windowBlockCount + 1n;
    const deadlineMs = performance.now() + WINDOW_TIMEOUT_MS;
    let end = lastBlock;
    for (let requestCount = 0; requestCount < MAX_REQUEST_COUNT; requestCount++) {
      if (end < firstBlock || performance.now() >= deadlineMs) break;
      const start = end - firstBlock < this.#pageSize ? firstBlock : end - this.#pageSize + 1n;
      try {
        await this.#fetchPage(view, start, end);
        end = start - 1n;
      } catch (error) {
        // A failure for one block is no limit of the range.
        this.#pageSize = start === end ? this.windowBlockCount : (end - start + 2n) / 2n;
        if (start < end && performance.now() < deadlineMs) continue;
        if (end === lastBlock) throw error;
        logFailure(view.rpc.name, error);
        return end;
      }
    }
    return end;
  }

  async #fetchPage(view: ContractView, start: bigint, end: bigint): Promise<void> {
    const page = await view.listAcceptedHandoffs(start, end);
    // A reorganization may have removed an event of these blocks, or shortened the EVM chain.
    for (const { epoch, blockNumber } of this.#handoffs.values()) {
      if ((blockNumber >= start && blockNumber <= end) || blockNumber > view.blockNumber)
        this.#handoffs.delete(epoch);
    }
    for (const handoff of page) this.#handoffs.set(handoff.epoch, handoff);
  }
}
