/** Lists the handoffs that the contract has accepted, with a bounded number of requests in each step. */

import type { AcceptedHandoff, ContractView } from "./contract.js";

const MAX_PAGE_COUNT = 64n;

export class HandoffEvents {
  readonly #handoffs = new Map<number, AcceptedHandoff>();
  /** The search for older events continues at this block. */
  #nextOlderBlock = -1n;
  #needsOlderBlocks = false;
  /** Providers limit the blocks of one request, so each failure doubles this. */
  #pageCount = 1n;

  constructor(private readonly windowBlockCount: bigint) {}

  /** Makes the next `fetchHandoffs` search one more window of blocks. */
  requestOlderBlocks(): void {
    this.#needsOlderBlocks = true;
  }

  /** Returns the handoffs of the newest window and those of earlier calls, oldest first. */
  async fetchHandoffs(view: ContractView): Promise<AcceptedHandoff[]> {
    await this.#fetchWindow(view, view.blockNumber);
    if (this.#needsOlderBlocks) {
      // The search repeats after block 0, in case the provider has omitted an event.
      if (this.#nextOlderBlock < 0n)
        this.#nextOlderBlock = view.blockNumber - this.windowBlockCount;
      await this.#fetchWindow(view, this.#nextOlderBlock);
      this.#nextOlderBlock -= this.windowBlockCount;
      this.#needsOlderBlocks = false;
    }
    return [...this.#handoffs.values()].sort((first, second) => first.epoch - second.epoch);
  }

  async #fetchWindow(view: ContractView, lastBlock: bigint): Promise<void> {
    const pageSize = (this.windowBlockCount + this.#pageCount - 1n) / this.#pageCount;
    try {
      for (
        let end = lastBlock;
        end >= 0n && end > lastBlock - this.windowBlockCount;
        end -= pageSize
      ) {
        const start = end < pageSize ? 0n : end - pageSize + 1n;
        const page = await view.listAcceptedHandoffs(start, end);
        // A reorganization may have removed an event of these blocks, or shortened the EVM chain.
        for (const { epoch, blockNumber } of this.#handoffs.values()) {
          if ((blockNumber >= start && blockNumber <= end) || blockNumber > view.blockNumber)
            this.#handoffs.delete(epoch);
        }
        for (const handoff of page) this.#handoffs.set(handoff.epoch, handoff);
      }
    } catch (error) {
      this.#pageCount = this.#pageCount < MAX_PAGE_COUNT ? 2n * this.#pageCount : 1n;
      throw error;
    }
  }
}
