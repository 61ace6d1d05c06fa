/** Batches, the retry budget and asynchronous signers. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  type BatchResult,
  type Transaction,
  computeTransactionId,
  createSigner,
  signTransfer,
  signTransferAsync,
} from "../src/index.js";
import { Reader, concatBytes, decodeHex, encodeInteger, encodeString } from "../src/encoding.js";
import { readTransaction } from "../src/transaction.js";
import { SendQueue } from "../src/window.js";
import { getItem, transactionVectors } from "./fixtures.js";
import { CHAIN_HEADERS, CHAIN_ID, GENESIS_HASH, createClient, startServer } from "./mock-node.js";

const template = getItem(transactionVectors.valid, 0).transaction;

/** Under ZIP 215, a signature of zeros by this sender is valid for every message. */
function buildTransactions(count: number): Transaction[] {
  return Array.from({ length: count }, (_, nonce) => ({
    body: { ...template.body, sender: "00".repeat(32), nonce: String(nonce) },
    signature: "00".repeat(64),
  }));
}

/** Returns the position of each commit, and the name and the code of each error. */
function summarizeResults(results: BatchResult[]): (number | string)[] {
  return results.map((result) => {
    if (result.status === "fulfilled") return result.value.position;
    const error = result.reason as Error & { code?: string; cause?: { code: string } };
    return `${error.name} ${error.code ?? error.cause?.code ?? ""}`;
  });
}

function decodeBatch(bytes: Uint8Array): Transaction[] {
  return Reader.decodeBytes("the batch", bytes, (reader) =>
    Array.from({ length: reader.readNumber(4) }, () =>
      Reader.decodeBytes("a transaction", reader.readBytes(reader.readNumber(4)), readTransaction),
    ),
  );
}

/** A commit has epoch 0 and the outcome of a transfer. */
function encodeResults(items: { id?: string; position?: number }[]): Uint8Array {
  const encodings = items.map((item) =>
    item.position === undefined
      ? concatBytes(Uint8Array.of(1), encodeString(JSON.stringify(item)))
      : concatBytes(
          Uint8Array.of(0),
          decodeHex("id", item.id ?? "", 32),
          encodeInteger("position", item.position, 8),
          new Uint8Array(9),
        ),
  );
  return concatBytes(encodeInteger("count", items.length, 4), ...encodings);
}

/** `decide` returns an error code, or nothing for a commit whose position is the nonce. */
function startNode(
  context: TestContext,
  decide: (nonce: number) => string | undefined | Promise<string | undefined>,
  retryAfterMs = 0,
  lagMs?: number,
): Promise<string> {
  const buildItem = async ({ body }: Transaction) => {
    const code = await decide(Number(body.nonce));
    const id = computeTransactionId(CHAIN_ID, body);
    if (code === undefined) return { id, position: Number(body.nonce), outcome: "success" };
    const retryable = ["overloaded", "stale"].includes(code);
    return { error: { code, message: code, retryable, retry_after_ms: retryAfterMs } };
  };
  return startServer(
    context,
    async ({ pathname }, text, _, bytes) => {
      if (pathname === "/v1/transactions") {
        const item = await buildItem(JSON.parse(text) as Transaction);
        return item.error ? [429, item.error] : [200, item];
      }
      const transactions = decodeBatch(bytes);
      if (transactions.length > 1000 || bytes.length > 1 << 20) return [413, { code: "too_large" }];
      return [200, encodeResults(await Promise.all(transactions.map(buildItem)))];
    },
    lagMs === undefined ? undefined : () => true,
    lagMs,
  );
}

test("a large batch is split, and only its open transactions are sent again", async (context) => {
  const resentNonces: number[] = [];
  const urls = [
    await startServer(context, () => "disconnect"),
    await startNode(context, (nonce) => (nonce % 2 === 0 ? undefined : "stale")),
    await startNode(context, (nonce) => void resentNonces.push(nonce)),
  ];
  const results = await createClient(urls).submitBatch(buildTransactions(2500));
  assert.deepEqual(summarizeResults(results), [...Array(2500).keys()]);
  assert.equal(resentNonces.filter((nonce) => nonce % 2 === 1).length, 1250);
  assert.equal(resentNonces.length, 1250);
});

test("a batch leaves a node that is behind, and later ones start elsewhere", async (context) => {
  let laggingCount = 0;
  const holdTransaction = () => new Promise<undefined>(() => laggingCount++);
  const client = createClient([
    await startNode(context, holdTransaction, 0, 200),
    await startNode(context, () => undefined),
  ]);
  for (let index = 0; index < 3; index++) {
    const results = await client.submitBatch(buildTransactions(10));
    assert.deepEqual(summarizeResults(results), [...Array(10).keys()]);
  }
  assert.ok(laggingCount <= 10, `the first node got ${laggingCount} transactions`);
});

test("each transaction of a batch fails as a single submission would", async (context) => {
  const [invalid, pruned] = ["invalid_transaction", "pruned"];
  const codesByNode = [
    [undefined, "expired", invalid, invalid, invalid, pruned, pruned, "stale"],
    [undefined, undefined, invalid, "stale", undefined, pruned, undefined, "stale"],
  ];
  const urls = await Promise.all(
    codesByNode.map((codes) => startNode(context, (nonce) => codes[nonce])),
  );
  const results = await createClient(urls, { retryTimeoutMs: 0 }).submitBatch(buildTransactions(8));
  assert.deepEqual(summarizeResults(results), [
    0,
    "ApiError expired",
    "ApiError invalid_transaction",
    "UnknownOutcomeError invalid_transaction",
    4,
    "UnknownOutcomeError pruned",
    6,
    "UnknownOutcomeError stale",
  ]);
});

test("refused transactions that wait for an unavailable node delay no later batch", async (context) => {
  const transactionCount = 9000;
  let [receivedCount, isAvailable] = [0, false];
  const refuseSome = (nonce: number) => (nonce % 1000 === 0 ? "unknown_account" : undefined);
  const urls = [
    await startNode(context, (nonce) => {
      isAvailable ||= ++receivedCount >= transactionCount;
      return refuseSome(nonce);
    }),
    await startNode(context, (nonce) => (isAvailable && refuseSome(nonce) ? "expired" : "stale")),
  ];
  const results = await createClient(urls).submitBatch(buildTransactions(transactionCount));
  const failures = summarizeResults(results).filter((result) => typeof result === "string");
  assert.deepEqual(failures, Array(9).fill("ApiError expired"));
});

test("a transaction that cannot be encoded does not affect the others", async (context) => {
  const client = createClient([await startNode(context, () => undefined)]);
  const transactions = buildTransactions(4).map((transaction, index) =>
    index % 2 === 0 ? { ...transaction, signature: "0x" } : transaction,
  );
  const expectedError = "UnknownOutcomeError invalid_request";
  assert.deepEqual(summarizeResults(await client.submitBatch(transactions)), [
    expectedError,
    1,
    expectedError,
    3,
  ]);
});

test("a response with too few results resolves no transaction", async (context) => {
  const id = computeTransactionId(CHAIN_ID, getItem(buildTransactions(1), 0).body);
  const url = await startServer(context, () => [200, encodeResults([{ id, position: 0 }])]);
  const results = await createClient([url], { retryTimeoutMs: 0 }).submitBatch(
    buildTransactions(2),
  );
  assert.deepEqual(summarizeResults(results), Array(2).fill("UnknownOutcomeError unreachable"));
});

test("a response with another id than the transaction's is invalid", async (context) => {
  const [expected, other] = [0, 1].map((index) => getItem(transactionVectors.valid, index).id);
  const otherChainId = "cc".repeat(32);
  const honestUrl = await startServer(context, ({ pathname }) => {
    const commit = { id: String(expected), position: 7 };
    return [200, pathname.endsWith("batch") ? encodeResults([commit]) : commit];
  });
  for (const [id, chainId] of [
    [String(other), CHAIN_ID],
    [computeTransactionId(otherChainId, template.body), otherChainId],
  ] as const) {
    const url = await startServer(context, ({ pathname }) => [
      200,
      pathname.endsWith("batch") ? encodeResults([{ id, position: 0 }]) : { id, position: 0 },
      { ...CHAIN_HEADERS, "handoff-chain-id": chainId },
    ]);
    const connect = (...urls: string[]) => createClient(urls, { retryTimeoutMs: 0 });
    await assert.rejects(connect(url).submitTransaction(template), { name: "UnknownOutcomeError" });
    assert.deepEqual(summarizeResults(await connect(url).submitBatch([template])), [
      "UnknownOutcomeError unreachable",
    ]);
    assert.equal((await connect(url, honestUrl).submitTransaction(template)).id, expected);
    assert.deepEqual(summarizeResults(await connect(url, honestUrl).submitBatch([template])), [7]);
    const status = await connect(url, honestUrl).getTransactionStatus(String(expected));
    assert.equal(status.id, expected);
  }
});

test("a backlog causes fewer than two requests for each transaction", async (context) => {
  for (const [batchSize, transactionCount] of [
    [1, 1500],
    [20, 4000],
  ] as const) {
    let [queuedCount, requestCount] = [0, 0];
    const url = await startNode(context, async () => {
      requestCount++;
      if (queuedCount === 40) return "overloaded";
      queuedCount++;
      await sleep(20);
      queuedCount--;
      return undefined;
    });
    const [client, transactions] = [createClient([url]), buildTransactions(transactionCount)];
    const runWorker = async () => {
      for (let batch; (batch = transactions.splice(0, batchSize))[0];) {
        if (batchSize === 1) await client.submitTransaction(batch[0]);
        else
          assert.ok(
            (await client.submitBatch(batch)).every(({ status }) => status === "fulfilled"),
          );
      }
    };
    // The backlog is ten times the node's queue.
    await Promise.all(Array.from({ length: 400 / batchSize }, runWorker));
    assert.ok(requestCount < 2 * transactionCount, `${requestCount} requests for ${batchSize}`);
  }
});

test("the only node is not asked again before its retry time", async (context) => {
  const timesMs: number[] = [];
  const decide = () => (timesMs.push(performance.now()) === 1 ? "overloaded" : undefined);
  await createClient([await startNode(context, decide, 400)]).submitTransaction(template);
  assert.ok(getItem(timesMs, 1) - getItem(timesMs, 0) >= 399, String(timesMs));
});

test("a retry without capacity delays only the retries with the same candidates", async () => {
  const [queue, started] = [new SendQueue(), Array<string>()];
  let isClosed = true;
  const startAttempt = (name: string) => started.push(name) > 0;
  const blocked = [
    queue.waitForTurn("closed", () => !isClosed && startAttempt("blocked")),
    queue.waitForTurn("closed", () => startAttempt("behind")),
  ];
  const others = Promise.all([
    queue.waitForTurn(undefined, () => startAttempt("first attempt")),
    queue.waitForTurn("closed,open", () => startAttempt("other retry")),
  ]);
  // The timeout ends the test if the others wait for the closed window.
  await Promise.race([others, sleep(10_000, undefined, { ref: false })]);
  isClosed = false;
  await Promise.all(blocked);
  assert.deepEqual(started, ["other retry", "first attempt", "blocked", "behind"]);
});

test("an asynchronous signer produces the transaction of the seed", async () => {
  const seed = new Uint8Array(32).fill(7);
  const [signer, chainId] = [await createSigner(seed), "cc".repeat(32)];
  const options = {
    recipient: "01".repeat(32),
    amount: 5n,
    reference: "é",
    nonce: 1n,
    expiresAtMs: 9,
  };
  for (const domain of [chainId, { chainId, genesisHash: GENESIS_HASH }]) {
    assert.deepEqual(
      await signTransferAsync(domain, signer, options),
      signTransfer(domain, seed, options),
    );
  }
  const derSigner = { account: signer.account, sign: () => Promise.resolve(new Uint8Array(70)) };
  await assert.rejects(signTransferAsync(chainId, derSigner, options), /70 bytes, expected 64/);
  await assert.rejects(signTransferAsync(chainId, signer, { ...options, amount: 0n }), /positive/);
});
