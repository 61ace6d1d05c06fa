/** Batch submission. Each transaction gets the result that a single submission would have had. */

import type { NodeClient } from "./client.js";
import { ApiError, UnknownOutcomeError } from "./errors.js";
import type { NodePool } from "./failover.js";
import type { Commit } from "./log.js";
import type { Transaction } from "./transaction.js";
import type { SendWindow } from "./window.js";

const MAX_BATCH_SIZE = 1000;
const MAX_BODY_BYTES = 1 << 20;
/** This bound covers the encoding of a transfer with any valid reference. */
const MAX_TRANSFER_BYTES = 1000;
/** This concurrency sustains 10,000 transactions a second at a commit latency of up to 800 ms. */
const MAX_CONCURRENT_BATCHES = 8;

export type BatchResult = PromiseSettledResult<Commit>;

/** The progress of one transaction. */
class Slot {
  result: BatchResult | undefined;
  /** The last error of each node. A node whose error is not retryable is not asked again. */
  #errors: Map<NodeClient, ApiError> | undefined;

  constructor(readonly transaction: Transaction) {}

  shouldSendTo(node: NodeClient): boolean {
    return this.result === undefined && this.#errors?.get(node)?.retryable !== false;
  }

  /** Whether the transaction has a result, or only waits for the other nodes after a refusal. */
  isAnswered(): boolean {
    return this.result !== undefined || this.getLastError()?.retryable === false;
  }

  /** Returns the last refusal, which explains more than a retryable error. */
  getLastError(): ApiError | undefined {
    const errors = [...(this.#errors?.values() ?? [])];
    return errors.findLast((error) => !error.retryable) ?? errors.at(-1);
  }

  recordResponse(node: NodeClient, response: Commit | ApiError, nodeCount: number): void {
    if (!(response instanceof ApiError)) {
      this.result ??= { status: "fulfilled", value: response };
      return;
    }
    const errors = [
      ...(this.#errors ??= new Map<NodeClient, ApiError>()).set(node, response).values(),
    ];
    const invalidCount = errors.filter(({ code }) => code === "invalid_transaction").length;
    // A node of another chain responds with `invalid_transaction` too, so that is final only from every node.
    if (response.code === "expired" || invalidCount === nodeCount) {
      this.result ??= { status: "rejected", reason: response };
    } else if (
      errors.length === nodeCount &&
      (invalidCount > 0 || errors.every(({ retryable }) => !retryable))
    ) {
      this.markUnknown(response);
    }
  }

  markUnknown(defaultCause: Error): BatchResult {
    return (this.result ??= {
      status: "rejected",
      reason: new UnknownOutcomeError(this.getLastError() ?? defaultCause),
    });
  }
}

function* splitBatches(slots: readonly Slot[]): Generator<Slot[]> {
  let [batch, byteCount]: [Slot[], number] = [[], 0];
  for (const slot of slots) {
    // The JSON of any other action is longer than its encoding.
    const isTransfer = slot.transaction.body.action.type === "transfer";
    const slotBytes = isTransfer ? MAX_TRANSFER_BYTES : JSON.stringify(slot.transaction).length + 1;
    const isFull =
      batch.length === MAX_BATCH_SIZE ||
      byteCount + slotBytes > MAX_BODY_BYTES - MAX_TRANSFER_BYTES;
    if (isFull && batch.length > 0) {
      yield batch;
      [batch, byteCount] = [[], 0];
    }
    batch.push(slot);
    byteCount += slotBytes;
  }
  if (batch.length > 0) yield batch;
}

/** Sends the open slots of `batch` to one node, and throws unless all then have a result. */
async function sendOpenSlots(
  batch: readonly Slot[],
  node: NodeClient,
  window: SendWindow,
  nodeCount: number,
): Promise<void> {
  const listOpenSlots = () => batch.filter((slot) => slot.shouldSendTo(node));
  for (let slots; (slots = listOpenSlots().slice(0, window.getSize())).length > 0;) {
    const request = node.submitBatch(slots.map((slot) => slot.transaction));
    const responses = await window.trackRequest(slots.length, request);
    let retryableError: ApiError | undefined;
    for (const [index, response] of responses.entries()) {
      slots[index]?.recordResponse(node, response, nodeCount);
      const isRetryable = response instanceof ApiError && response.retryable;
      if (isRetryable && slots[index]?.result === undefined) retryableError = response;
    }
    if (retryableError) throw retryableError;
  }
  const refusal = batch.find((slot) => slot.result === undefined)?.getLastError();
  if (refusal) throw refusal;
}

export async function submitBatches(
  pool: NodePool,
  nodeCount: number,
  transactions: readonly Transaction[],
): Promise<BatchResult[]> {
  const slots = transactions.map((transaction) => new Slot(transaction));
  // The workers share this iterator, so each batch goes to one of them.
  const batches = splitBatches(slots);
  const submissions: Promise<unknown>[] = [];
  // A refused transaction may wait for an unavailable node until the timeout, so it holds no worker.
  const submitUntilAnswered = (batch: Slot[]) =>
    new Promise<void>((resolve) => {
      const submission = pool
        .runSubmission(batch.length, (node, window) =>
          sendOpenSlots(batch, node, window, nodeCount).finally(() => {
            if (batch.every((slot) => slot.isAnswered())) resolve();
          }),
        )
        .catch((error: unknown) => batch.map((slot) => slot.markUnknown(error as Error)));
      submissions.push(submission.finally(resolve));
    });
  const runWorker = async () => {
    for (const batch of batches) await submitUntilAnswered(batch);
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_BATCHES }, runWorker));
  await Promise.all(submissions);
  return slots.map((slot) => slot.result ?? slot.markUnknown(new Error("no node has responded")));
}
