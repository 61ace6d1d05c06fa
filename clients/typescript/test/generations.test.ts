/** The light client beside several histories, which loopback servers serve from `generations.json`. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";

import {
  Client,
  type Handoff,
  LightClient,
  type LightClientOptions,
  type SignedMessage,
  type TrustedState,
  decodeCheckpoint,
  describeEpoch,
  getTrustedCheckpoint,
  parseHandoff,
  parseTrustedState,
  restoreTrust,
} from "../src/index.js";
import {
  NOW_MS,
  getItem,
  getReceipt,
  lightClientVectors,
  logVectors,
  readVectorFile,
} from "./fixtures.js";

interface History {
  handoffs: Handoff[];
  checkpoint: SignedMessage;
  /** The server delays its checkpoint by this time. */
  delayMs?: number;
  /** The generation of its pages, which are empty. */
  pageGeneration?: number;
}

const vectors = JSON.parse(readVectorFile("generations.json")) as {
  histories: Record<string, History & { generation: number }>;
  conflicts: { trusted: string; other: string; result: string; log_size?: number }[];
};
const getHistory = (name: string) => getItem(vectors.histories, name);
const [recovered, discarded] = [getHistory("recovered"), getHistory("discarded_in_epoch_3")];
const initialState = lightClientVectors.initial_state;

/** The server responds with `not_found` in place of `undefined`, as for a position from `log_size` on. */
function findResponse(history: History, { pathname, searchParams }: URL): unknown {
  const { handoffs, checkpoint, pageGeneration: generation } = history;
  if (pathname === "/v1/checkpoint") return checkpoint;
  if (pathname === "/v1/genesis") return JSON.parse(readVectorFile("genesis.json"));
  if (pathname === "/v1/handoffs")
    return { handoffs: handoffs.slice(Number(searchParams.get("from")) - 1) };
  const { log_size, log_root } = decodeCheckpoint(checkpoint.message);
  if (pathname.endsWith("/receipts")) {
    const next_position = Math.max(Number(searchParams.get("from")), log_size);
    return { leaves: [], proof: [log_root], checkpoint, next_position, generation };
  }
  const position = Number(/^\/v1\/receipts\/(\d+)$/.exec(pathname)?.[1]);
  const inclusion = logVectors.proofs.find(
    (vector) => vector.log_size === log_size && vector.position === position,
  );
  const leaf = logVectors.entries[position]?.leaf;
  return inclusion && { leaf, proof: inclusion.proof, checkpoint };
}

async function startProvider(context: TestContext, history: History): Promise<string> {
  const server = createServer((request, response) => {
    const body = findResponse(history, new URL(request.url ?? "", "http://127.0.0.1"));
    const error = { code: "not_found", message: "mock", retryable: false };
    const sendResponse = () =>
      response.writeHead(body ? 200 : 404).end(JSON.stringify(body ?? error));
    setTimeout(sendResponse, request.url === "/v1/checkpoint" ? history.delayMs : 0).unref();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function startClient(
  context: TestContext,
  state: TrustedState,
  histories: History[],
  options?: LightClientOptions,
): Promise<LightClient> {
  const urls = await Promise.all(histories.map((history) => startProvider(context, history)));
  const client = new Client(urls, { retryTimeoutMs: 0, attemptTimeoutMs: 600_000 });
  return new LightClient(state, client, () => NOW_MS, options);
}

/** Returns the state after one update from `history`, as a restarted client reads it. */
async function followHistory(context: TestContext, history: History): Promise<TrustedState> {
  const { state } = await (await startClient(context, initialState, [history])).updateState();
  return parseTrustedState(JSON.stringify(state));
}

/** Asserts that each call follows `expected` and reports the other nodes, in either order. */
async function assertFollows(
  context: TestContext,
  state: TrustedState,
  expected: History,
  ignored: History[],
): Promise<void> {
  for (const histories of [
    [...ignored, expected],
    [expected, ...ignored],
  ]) {
    for (const update of [
      await (await startClient(context, state, histories)).fetchReceipt(0),
      await (await startClient(context, state, histories)).updateState(),
    ]) {
      const actual = getTrustedCheckpoint(update.state);
      assert.deepEqual(actual, decodeCheckpoint(expected.checkpoint.message));
      assert.equal(update.uncompared_providers.length, ignored.length);
    }
  }
}

function withholdPreimages({ handoffs, checkpoint }: History): History {
  return {
    checkpoint,
    handoffs: handoffs.map(({ message, signature }) => ({ message, signature })),
  };
}

for (const { trusted, other, result, log_size } of vectors.conflicts) {
  test(`${other} beside ${trusted}: ${result}`, async (context) => {
    const [own, foreign] = [getHistory(trusted), getHistory(other)];
    const state = await followHistory(context, own);
    if (result === "ignored") {
      await assertFollows(context, state, own, [foreign]);
      await assertFollows(context, initialState, own, [foreign]);
      const light = await startClient(context, state, [foreign]);
      await assert.rejects(light.updateState(), { code: "stale" });
      return;
    }
    const expected =
      result === "fork"
        ? { code: "conflicting_handoff" }
        : { code: result, log_size, generation: foreign.generation };
    for (const histories of [[foreign], [own, foreign], [foreign, own]]) {
      const light = await startClient(context, state, histories);
      await assert.rejects(light.fetchReceipt(0), expected);
      await assert.rejects(light.updateState(), expected);
      assert.deepEqual(light.getState(), state);
    }
  });
}

test("a lost entry is not verified while one node has the recovered history", async (context) => {
  const { position } = getReceipt("last_entry").entry;
  const state = await followHistory(context, discarded);
  await (await startClient(context, state, [discarded])).fetchReceipt(position);
  for (const histories of [
    [discarded, recovered],
    [recovered, discarded],
  ]) {
    const light = await startClient(context, initialState, histories);
    await assert.rejects(light.fetchReceipt(position), { code: "not_found" });
    const replaced = await startClient(context, state, histories);
    await assert.rejects(replaced.fetchReceipt(position), { code: "history_replaced" });
  }
});

test("a client that starts from the new trusted hash ignores a resumed history", async (context) => {
  const { statement_hash } = describeEpoch(getItem(recovered.handoffs, 1).message);
  const state = restoreTrust(initialState, recovered.handoffs, statement_hash, NOW_MS);
  await assertFollows(context, state, recovered, [discarded]);
});

test("a node that withholds the preimage decides nothing", async (context) => {
  const withholding = withholdPreimages(recovered);
  const light = await startClient(context, initialState, [withholding, discarded]);
  await assert.rejects(light.fetchReceipt(0), { code: "conflicting_handoff" });
  const informed = await startClient(context, initialState, [withholding, discarded, recovered]);
  const { state } = await informed.fetchReceipt(0);
  assert.equal(state.history?.records.at(-1)?.generation_preimage?.generation.number, 10);
});

test("a handoff that was stored without its preimage gets it from any node", async (context) => {
  const newest = getHistory("discarded_and_continued");
  const state = await followHistory(context, withholdPreimages(newest));
  await assertFollows(context, state, newest, [recovered]);

  // The first update stores it, so the newest history needs no node afterwards.
  const update = await (await startClient(context, state, [newest])).updateState();
  const light = await startClient(context, update.state, [recovered]);
  await assert.rejects(light.updateState(), { code: "stale" });
});

test("a preimage of another statement, or an incomplete one, is malformed", () => {
  const handoff = getItem(recovered.handoffs, 1);
  const { transcript_hash, generation } = handoff.generation_preimage ?? assert.fail();
  for (const invalid of [
    { transcript_hash, generation: { ...generation, number: 11 } },
    { transcript_hash, generation: { ...generation, number: "10" } },
    { transcript_hash, generation: { ...generation, branch_rounds: null } },
    { transcript_hash },
    7,
  ]) {
    const forged = { ...handoff, generation_preimage: invalid } as Handoff;
    assert.throws(() => parseHandoff(forged), { code: "malformed" });
  }
});

test("a state without a history verifies nothing until it has one", async (context) => {
  const state = await followHistory(context, discarded);
  delete state.history;
  const replaying = { ...discarded, handoffs: recovered.handoffs };
  for (const history of [replaying, getHistory("recovered_in_handoff")]) {
    const light = await startClient(context, state, [history]);
    await assert.rejects(light.fetchReceipt(0), { code: "missing_history" });
  }
  await (await startClient(context, state, [discarded])).fetchReceipt(0);
});

test("a silent node is missed only beside a majority, and is then reported", async (context) => {
  const state = await followHistory(context, discarded);
  const slow = { ...recovered, delayMs: 5500 };
  const pair = await startClient(context, state, [discarded, slow]);
  const light = await startClient(context, state, [
    discarded,
    discarded,
    { ...slow, delayMs: 500_000 },
  ]);
  const [{ uncompared_providers }] = await Promise.all([
    light.fetchReceipt(0),
    assert.rejects(pair.fetchReceipt(0), { code: "history_replaced" }),
  ]);
  assert.deepEqual(
    uncompared_providers.map(({ cause }) => cause),
    ["it is silent"],
  );
});

test("minProviders waits for a slow node, and counts only nodes that agree", async (context) => {
  const histories = [recovered, recovered, { ...recovered, delayMs: 5500 }];
  const light = await startClient(context, initialState, histories, { minProviders: 3 });
  assert.deepEqual((await light.fetchReceipt(0)).uncompared_providers, []);

  const lacking = await startClient(context, initialState, [recovered, discarded], {
    minProviders: 2,
  });
  await assert.rejects(lacking.fetchReceipt(0), { code: "too_few_providers", retryable: true });
  assert.deepEqual(lacking.getState(), initialState);
  await assert.rejects(
    startClient(context, initialState, [recovered], { minProviders: 2 }),
    TypeError,
  );
});

test("a page can neither invent a generation nor hide that its cursor is replaced", async (context) => {
  const account = "11".repeat(32);
  const replaced = { code: "history_replaced", resumeFrom: { position: 5, generation: 10 } };
  const stale = { code: "stale" };
  for (const [history, position, generation, pageGeneration, expectedError] of [
    [discarded, 1, 0, 0, undefined],
    [discarded, 1, 0, 99, stale],
    [discarded, 1, 10, 0, stale],
    [recovered, 5, 0, 10, undefined],
    [recovered, 5, 0, 0, stale],
    [recovered, 6, 10, 10, undefined],
    [recovered, 6, 0, 10, replaced],
    [recovered, 6, 0, 0, replaced],
    [recovered, 6, 10, 99, stale],
  ] as const) {
    const light = await startClient(context, initialState, [{ ...history, pageGeneration }]);
    const result = light.fetchEntries(account, { position, generation });
    if (expectedError) await assert.rejects(result, expectedError);
    else assert.equal((await result).generation, pageGeneration);
  }
  // An empty page of the whole log is valid only at its end.
  for (const [history, generation] of [
    [discarded, 0],
    [recovered, 10],
  ] as const) {
    const cursor = { position: decodeCheckpoint(history.checkpoint.message).log_size, generation };
    const fetchPage = async (pageGeneration: number) =>
      (await startClient(context, initialState, [{ ...history, pageGeneration }])).fetchEntries(
        undefined,
        cursor,
      );
    assert.equal((await fetchPage(generation)).generation, generation);
    await assert.rejects(fetchPage(99), { code: "stale", message: /sent generation 99/ });
  }
  const histories = [99, 10].map((pageGeneration) => ({ ...recovered, pageGeneration }));
  const stateWithoutPreimage = await followHistory(context, withholdPreimages(recovered));
  for (const state of [initialState, stateWithoutPreimage]) {
    const light = await startClient(context, state, histories);
    const page = await light.fetchEntries(account, { position: 0, generation: 0 });
    assert.equal(page.generation, 10);
  }
  const withholding = { ...withholdPreimages(recovered), pageGeneration: 0 };
  for (const state of [initialState, stateWithoutPreimage]) {
    const light = await startClient(context, state, [withholding, recovered]);
    await assert.rejects(light.fetchEntries(account, { position: 6, generation: 0 }), replaced);
  }
});
