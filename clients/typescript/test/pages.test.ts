/** Pages with one multiproof, from the vectors. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  type LogEntry,
  LightClient,
  type ReceiptPage,
  type TrustedState,
  computeProofRoot,
  decodeCheckpoint,
  decodeLogEntry,
  getNextCursor,
  hashLeaf,
  listDeposits,
  verifyPage,
} from "../src/index.js";
import { getItem, readVectorFile } from "./fixtures.js";
import { type Reply, createClient, startServer } from "./mock-node.js";

const { initial_state, now_ms, cases } = JSON.parse(readVectorFile("pages.json")) as {
  initial_state: TrustedState;
  now_ms: number;
  cases: {
    reason: string;
    from: number;
    account: string | null;
    page: ReceiptPage;
    error: string | null;
  }[];
};
const wholeLog = getItem(cases, 0).page;

for (const { reason, from, account, page, error } of cases) {
  test(`page vector: ${reason}`, () => {
    const verify = () =>
      verifyPage(initial_state, page, { from, account: account ?? undefined }, now_ms);
    if (error !== null) {
      assert.throws(verify, { code: error });
      return;
    }
    const expected = page.leaves.map((leaf) => decodeLogEntry(initial_state.chain_id, leaf));
    assert.deepEqual(verify().page.entries, expected);
  });
}

test("only successful transfers from other accounts are deposits", () => {
  const entry = decodeLogEntry(initial_state.chain_id, getItem(wholeLog.leaves, 0));
  const [account, other] = ["0a".repeat(32), "0b".repeat(32)];
  const buildEntry = (sender: string, recipient: string): LogEntry => {
    const action = { type: "transfer", recipient, amount: "7", reference: "r" } as const;
    const body = { ...entry.transaction.body, sender, action };
    return { ...entry, outcome: "success", transaction: { ...entry.transaction, body } };
  };
  const entries: LogEntry[] = [
    buildEntry(other, account),
    buildEntry(account, other),
    buildEntry(account, account),
    { ...buildEntry(other, account), outcome: "rejected", reason: "insufficient_balance" },
  ];
  const expected = { position: 0, id: entry.id, sender: other, amount: 7n, reference: "r" };
  assert.deepEqual(listDeposits(entries, account.toUpperCase()), [expected]);
});

test("the light client skips a node with an invalid page, and believes no claim of a recovery", async (context) => {
  const resume_from = { position: 3, generation: 8 };
  const startProvider = (page: ReceiptPage) =>
    startServer(context, ({ pathname, searchParams }): Reply => {
      if (pathname === "/v1/checkpoint") return [200, page.checkpoint];
      if (searchParams.get("from") === "0") return [200, page];
      return [409, { code: "history_replaced", retryable: false, resume_from }];
    });
  const urls = [
    await startProvider({ ...wholeLog, leaves: wholeLog.leaves.slice(1) }),
    await startServer(context, () => "disconnect"),
    await startProvider(wholeLog),
  ];
  const client = createClient(urls, { retryTimeoutMs: 0 });
  const light = new LightClient(initial_state, client, () => now_ms);
  const page = await light.fetchEntries(undefined, { position: 0, generation: 0 });
  assert.equal(page.entries.length, wholeLog.leaves.length);
  await assert.rejects(light.fetchEntries(undefined, getNextCursor(page)), {
    retryable: true,
    resumeFrom: undefined,
  });
  const single = new LightClient(
    page.state,
    createClient(urls.slice(2), { retryTimeoutMs: 0 }),
    () => now_ms,
  );
  await assert.rejects(single.fetchEntries(undefined, getNextCursor(page)), {
    code: "stale",
    message: /claims a recovery that no handoff proves/,
    resumeFrom: undefined,
  });
});

test("a backlog needs one comparison, and no unsigned root can replace the trusted log", async (context) => {
  let [servedPage, checkpointCount] = [wholeLog, 0];
  const startProvider = () =>
    startServer(context, ({ pathname }): Reply => {
      if (pathname === "/v1/consistency-proof") return [200, { proof: [] }];
      if (pathname !== "/v1/checkpoint") return [200, servedPage];
      checkpointCount++;
      return [200, wholeLog.checkpoint];
    });
  const client = createClient([await startProvider(), await startProvider()]);
  const light = new LightClient(initial_state, client, () => now_ms);
  const fetchPage = () => light.fetchEntries(undefined, { position: 0, generation: 0 });
  assert.deepEqual((await fetchPage()).entries, (await fetchPage()).entries);
  assert.equal(checkpointCount, 1);

  // Each forged checkpoint has the root of its page, with the trusted size or with another.
  const { message, signature } = wholeLog.checkpoint;
  const { log_root, log_size } = decodeCheckpoint(message);
  const leaf = getItem(wholeLog.leaves, 0).replace(/^(.{32})../, "$1ff");
  const encodeSize = (size: number) => size.toString(16).padStart(2, "0").padEnd(16, "0");
  for (const [size, proof] of [
    [1, []],
    [log_size, Array<string>(4).fill(log_root)],
  ] as const) {
    const root = computeProofRoot(hashLeaf(leaf), 0, size, proof) ?? "";
    const forged = message.replace(encodeSize(log_size) + log_root, encodeSize(size) + root);
    assert.equal(decodeCheckpoint(forged).log_root, root);
    const checkpoint = { message: forged, signature };
    servedPage = { leaves: [leaf], proof: [...proof], checkpoint, next_position: 1, generation: 0 };
    await assert.rejects(fetchPage(), { code: "invalid_signature" });
    servedPage = wholeLog;
    assert.equal((await fetchPage()).entries.length, log_size);
  }
});
