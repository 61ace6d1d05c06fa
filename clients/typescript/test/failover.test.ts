/** The client against loopback servers that this test starts. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { inspect } from "node:util";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

import {
  Client,
  LightClient,
  type Receipt,
  type SignedMessage,
  UnknownOutcomeError,
  decodeCheckpoint,
  describeEpoch,
  parseTrustedState,
  restoreTrust,
  verifyCheckpoint,
} from "../src/index.js";
import {
  NOW_MS,
  getCheckpoint,
  getHandoff,
  getItem,
  getReceipt,
  lightClientVectors,
  readVectorFile,
  transactionVectors,
} from "./fixtures.js";
import {
  CHAIN_HEADERS,
  GENESIS_HASH,
  OTHER_CHAIN_HEADERS,
  type Reply,
  createClient,
  createError,
  startServer,
} from "./mock-node.js";

const { transaction, id } = getItem(transactionVectors.valid, 0);
const commit = { id, position: 0, epoch: 0, outcome: "success" };

/** Serves `receipt`, a checkpoint of epoch 2, and one handoff for each page. */
function startProvider(context: TestContext, receipt: Receipt): Promise<string> {
  return startServer(context, ({ pathname, searchParams }) => {
    if (pathname === "/v1/checkpoint") return [200, getCheckpoint("epoch_2")];
    if (pathname !== "/v1/handoffs") return [200, receipt];
    return [200, { handoffs: [getHandoff(`epoch_${searchParams.get("from") ?? ""}`)] }];
  });
}

test("a submission sends the same transaction to each node until one commits it", async (context) => {
  const bodies: unknown[] = [];
  const replies: Reply[] = [
    "disconnect",
    [502, "bad gateway"],
    createError(503, "commit_timeout"),
    createError(429, "overloaded"),
  ];
  const createReply = (_url: URL, body: string): Reply => {
    bodies.push(JSON.parse(body));
    return replies.shift() ?? [200, commit];
  };
  const urls = [await startServer(context, createReply), await startServer(context, createReply)];
  assert.deepEqual(await createClient(urls).submitTransaction(transaction), commit);
  assert.deepEqual(bodies, Array(5).fill(transaction));
});

test("a node that does not respond is abandoned after the attempt timeout", async (context) => {
  const urls = [
    await startServer(context, () => "no_response"),
    await startServer(context, () => [200, commit]),
  ];
  assert.deepEqual(
    await createClient(urls, { attemptTimeoutMs: 200 }).submitTransaction(transaction),
    commit,
  );
});

/** Without heartbeats, an attempt would outlast the test. */
const HEARTBEAT_OPTIONS = { timeout: 30_000, attemptTimeoutMs: 60_000 };

test(
  "all requests leave a node whose heartbeats stop, and no new one goes there",
  HEARTBEAT_OPTIONS,
  async (context) => {
    let [heartbeatCount, requestCount] = [0, 0];
    const holdRequest = (): Reply => (requestCount++, "no_response");
    const urls = [
      await startServer(context, holdRequest, () => ++heartbeatCount <= 5 || requestCount < 20),
      await startServer(
        context,
        () => [200, commit],
        () => true,
      ),
    ];
    const client = createClient(urls, HEARTBEAT_OPTIONS);
    for (let round = 0; round < 2; round++) {
      const submissions = Array.from({ length: 20 }, () => client.submitTransaction(transaction));
      assert.deepEqual(await Promise.all(submissions), Array(20).fill(commit));
      assert.equal(requestCount, 20);
    }
  },
);

test("a retry does not wait for a silent node", HEARTBEAT_OPTIONS, async (context) => {
  const replies = [createError(429, "overloaded"), createError(503, "stale")];
  const urls = [
    await startServer(
      context,
      () => "no_response",
      () => false,
    ),
    await startServer(context, () => replies.shift() ?? [200, commit]),
  ];
  assert.deepEqual(await createClient(urls, HEARTBEAT_OPTIONS).getJson("/v1/status"), commit);
});

test("a stall of the client moves no request", HEARTBEAT_OPTIONS, async (context) => {
  let [heartbeatCount, heartbeatCountAtMove] = [0, 0];
  const shouldSendHeartbeat = () => {
    if (++heartbeatCount === 5) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 500);
    return heartbeatCount <= 20;
  };
  const urls = [
    await startServer(context, () => "no_response", shouldSendHeartbeat),
    await startServer(context, () => ((heartbeatCountAtMove = heartbeatCount), [200, commit])),
  ];
  await createClient(urls, HEARTBEAT_OPTIONS).submitTransaction(transaction);
  assert.ok(
    heartbeatCountAtMove > 20,
    `the request moved after ${heartbeatCountAtMove} heartbeats`,
  );
});

test("only an error that rules out the commit is reported as final", async (context) => {
  const submitWith = async (...replies: Reply[]) => {
    const urls = await Promise.all(replies.map((reply) => startServer(context, () => reply)));
    return createClient(urls, { retryTimeoutMs: 0 }).submitTransaction(transaction);
  };
  await assert.rejects(submitWith("disconnect"), UnknownOutcomeError);
  await assert.rejects(
    submitWith("disconnect", createError(400, "expiry_too_far")),
    UnknownOutcomeError,
  );
  await assert.rejects(submitWith("disconnect", createError(400, "expired"), [200, commit]), {
    name: "ApiError",
    code: "expired",
  });
});

test("a refusal that is not final moves a submission to every other node", async (context) => {
  const committingUrl = await startServer(context, () => [200, commit]);
  for (const code of ["pruned", "expiry_too_far", "unknown_account", "invalid_request"]) {
    const urls = Array<string>(5).fill(await startServer(context, () => createError(400, code)));
    await assert.rejects(createClient(urls).submitTransaction(transaction), UnknownOutcomeError);
    const client = createClient([...urls, committingUrl]);
    assert.deepEqual(await client.submitTransaction(transaction), commit);
  }
});

test("credentials in a URL are sent and never shown", async (context) => {
  const url = await startServer(context, (_url, _body, { authorization }) =>
    authorization === `Basic ${btoa("user:secret/1")}` ? [200, commit] : [401, "denied"],
  );
  const createUserClient = (password: string) =>
    new Client([url.replace("//", `//user:${password}@`)], { retryTimeoutMs: 0 });
  assert.deepEqual(await createUserClient("secret%2F1").submitTransaction(transaction), commit);
  assert.deepEqual(await createUserClient("secret%2F1").getJson("/v1/status"), commit);
  const isRedacted = (error: unknown) => !inspect(error).includes("secret");
  await assert.rejects(createUserClient("secret2").getJson("/v1/status"), {
    code: "access_denied",
  });
  await assert.rejects(createUserClient("secret2").submitTransaction(transaction), isRedacted);
  assert.throws(() => createUserClient("1/secret"), isRedacted);
});

test("a status query skips a node that has pruned the entry", async (context) => {
  const urls = [
    await startServer(context, () => createError(410, "pruned")),
    await startServer(context, () => createError(404, "not_found")),
  ];
  assert.deepEqual(await createClient(urls).getTransactionStatus(id), { status: "unknown", id });
});

test("the light client skips nodes with invalid proofs and follows the handoffs", async (context) => {
  const names = ["other_amount", "unsigned_root", "last_entry", "transfer_epoch_2"];
  const urls = await Promise.all(names.map((name) => startProvider(context, getReceipt(name))));
  const light = new LightClient(lightClientVectors.initial_state, new Client(urls), () => NOW_MS);
  const [{ entry, handoffs }, update] = await Promise.all([
    light.fetchReceipt(0),
    light.updateState(),
  ]);
  assert.deepEqual([entry.id, handoffs.length, update.handoffs.length], [id, 2, 0]);
  assert.equal(light.getState().current.epoch, 2);
});

test("the light client keeps its state if every proof is invalid", async (context) => {
  const receipt = { ...getReceipt("other_amount"), checkpoint: getCheckpoint("epoch_2") };
  const client = new Client([await startProvider(context, receipt)]);
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS);
  await assert.rejects(light.fetchReceipt(0), { code: "invalid_inclusion_proof" });
  assert.equal(light.getState(), lightClientVectors.initial_state);
});

interface ServedProofs {
  checkpoint: SignedMessage;
  handoffs: SignedMessage[];
}

function startProofServer(context: TestContext, proofs: ServedProofs): Promise<string> {
  return startServer(context, ({ pathname, searchParams }) => {
    if (pathname === "/v1/genesis") return [200, JSON.parse(readVectorFile("genesis.json"))];
    const handoffs = proofs.handoffs.slice(Number(searchParams.get("from")) - 1);
    return [200, pathname === "/v1/checkpoint" ? proofs.checkpoint : { handoffs }];
  });
}

/** The only provider serves the present content of `proofs`, whose handoffs begin at epoch 1. */
async function startLightClient(
  context: TestContext,
  proofs: ServedProofs,
  state = lightClientVectors.initial_state,
): Promise<LightClient> {
  const url = await startProofServer(context, proofs);
  const client = new Client([url], { retryTimeoutMs: 0 });
  return new LightClient(state, client, () => NOW_MS);
}

test("the light client refuses a page that repeats an epoch without a signature", async (context) => {
  const unsigned = { ...getHandoff("epoch_1"), signature: "00".repeat(144) };
  const url = await startServer(context, ({ pathname, searchParams }) => {
    if (pathname === "/v1/checkpoint") return [200, getCheckpoint("epoch_2")];
    const isFirstPage = searchParams.get("from") === "1";
    return [
      200,
      { handoffs: isFirstPage ? [getHandoff("epoch_1"), unsigned] : [getHandoff("epoch_2")] },
    ];
  });
  const light = new LightClient(lightClientVectors.initial_state, new Client([url]), () => NOW_MS);
  await assert.rejects(light.updateState(), { code: "epoch_gap" });
});

test("only a signed replacement of a verified handoff stops the light client", async (context) => {
  const original = {
    checkpoint: getCheckpoint("epoch_2"),
    handoffs: ["epoch_1", "epoch_2"].map(getHandoff),
  };
  const proofs: ServedProofs = { ...original };
  const light = await startLightClient(context, proofs);
  await light.updateState();
  proofs.checkpoint = getCheckpoint("epoch_1");
  proofs.handoffs = [{ ...getHandoff("other_key"), signature: getHandoff("epoch_1").signature }];
  await assert.rejects(light.updateState(), { code: "stale" });
  proofs.handoffs = [getHandoff("other_key")];
  await assert.rejects(light.updateState(), { code: "conflicting_handoff" });
  Object.assign(proofs, original);
  await assert.rejects(light.updateState(), { code: "conflicting_handoff" });
});

test("the light client asks every node once before it reports not_found", async (context) => {
  const [emptyUrl, gatewayUrl, failingUrl, honestUrl] = await Promise.all([
    startServer(context, ({ pathname }) =>
      pathname === "/v1/checkpoint"
        ? [200, getCheckpoint("epoch_0")]
        : createError(404, "not_found"),
    ),
    startServer(context, () => createError(404, "not_found")),
    startServer(context, () => "disconnect"),
    startProvider(context, getReceipt("transfer_epoch_2")),
  ]);
  const createLightClient = (...urls: string[]) =>
    new LightClient(
      lightClientVectors.initial_state,
      new Client(urls, { retryTimeoutMs: Infinity }),
      () => NOW_MS,
    );
  await assert.rejects(createLightClient(emptyUrl, failingUrl).fetchReceipt(0), {
    code: "not_found",
  });
  for (const url of [emptyUrl, gatewayUrl]) {
    assert.equal((await createLightClient(url, honestUrl).fetchReceipt(0)).entry.id, id);
    assert.equal((await createLightClient(url, honestUrl).updateState()).state.current.epoch, 2);
  }
});

test("invalid_transaction is final only if every node responds with it", async (context) => {
  const [refusingUrl, failingUrl, committingUrl] = await Promise.all([
    startServer(context, () => createError(400, "invalid_transaction")),
    startServer(context, () => "disconnect"),
    startServer(context, () => [200, commit]),
  ]);
  const submitTo = (...urls: string[]) =>
    createClient(urls, { retryTimeoutMs: Infinity }).submitTransaction(transaction);
  assert.deepEqual(await submitTo(failingUrl, refusingUrl, committingUrl), commit);
  await assert.rejects(submitTo(failingUrl, refusingUrl), UnknownOutcomeError);
  await assert.rejects(submitTo(refusingUrl, refusingUrl), {
    name: "ApiError",
    code: "invalid_transaction",
  });
});

test("several nodes require genesisHash, except for a light client", async (context) => {
  let submissionCount = 0;
  const url = await startServer(context, (_url, body) => {
    if (body) submissionCount++;
    return [200, getCheckpoint("epoch_0")];
  });
  const client = new Client([url, url]);
  await assert.rejects(client.getLog(0), { name: "TypeError", message: /genesisHash/ });
  await assert.rejects(client.submitTransaction(transaction), TypeError);
  assert.equal(submissionCount, 0);
  await new LightClient(lightClientVectors.initial_state, client, () => NOW_MS).updateState();
});

test(
  "a live node is asked after any number of silent nodes",
  HEARTBEAT_OPTIONS,
  async (context) => {
    const silentUrl = await startServer(
      context,
      () => "no_response",
      () => false,
    );
    const urls = [
      ...Array<string>(4).fill(silentUrl),
      await startServer(context, () => [200, commit]),
    ];
    assert.deepEqual(
      await createClient(urls, HEARTBEAT_OPTIONS).submitTransaction(transaction),
      commit,
    );
  },
);

test(
  "an incomplete body times out after a garbage collection",
  { timeout: 30_000 },
  async (context) => {
    setFlagsFromString("--expose-gc");
    const timer = setInterval(runInNewContext("gc") as () => void, 100);
    context.after(() => {
      clearInterval(timer);
    });
    const replies: Reply[] = ["incomplete_body"];
    const url = await startServer(context, () => replies.shift() ?? [200, commit]);
    assert.deepEqual(
      await new Client([url], { attemptTimeoutMs: 1000 }).getJson("/v1/log/0"),
      commit,
    );
  },
);

test("an old checkpoint of the first node does not end an update", async (context) => {
  const urls = await Promise.all([
    startServer(context, () => [200, getCheckpoint("epoch_0")]),
    startProvider(context, getReceipt("transfer_epoch_2")),
    startServer(context, () => "disconnect"),
  ]);
  const client = createClient(urls, { retryTimeoutMs: Infinity });
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS + 60_000);
  const { state, handoffs } = await light.updateState();
  assert.deepEqual([state.current.epoch, handoffs.length], [2, 2]);
});

test("an integer of 2^53 or more is returned exactly, as a decimal string", async (context) => {
  const reference = '\\":9007199254740993';
  const server = createServer((_, response) => {
    response.end(
      `[${JSON.stringify(reference)},9007199254740993,9007199254740991,0.9007199254740993]`,
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  const client = new Client([`http://127.0.0.1:${(server.address() as AddressInfo).port}`]);
  assert.deepEqual(await client.getJson("/v1/log"), [
    reference,
    "9007199254740993",
    2 ** 53 - 1,
    0.9007199254740993,
  ]);
});

test("a read succeeds if proxies hide the status route with an HTML page", async (context) => {
  const server = createServer((request, response) => {
    if (request.url === "/v1/log/0")
      response.writeHead(200, CHAIN_HEADERS).end(JSON.stringify(commit));
    else response.writeHead(404).end("<html></html>");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = createClient([url, url], { retryTimeoutMs: 5000 });
  assert.deepEqual(await client.getJson("/v1/log/0"), commit);
});

/** The client's first two nodes have a checkpoint of age `ageMs` and no receipt. Its third node is silent. */
async function startClientWithSilentNode(
  context: TestContext,
  ageMs: number,
  attemptTimeoutMs: number,
) {
  const checkpoint = getCheckpoint("epoch_0");
  const createReply = ({ pathname }: URL): Reply =>
    pathname === "/v1/checkpoint" ? [200, checkpoint] : createError(404, "not_found");
  const urls = await Promise.all([
    startServer(context, createReply),
    startServer(context, createReply),
    startServer(
      context,
      () => "no_response",
      () => false,
    ),
  ]);
  const nowMs = decodeCheckpoint(checkpoint.message).timestamp_ms + ageMs;
  return new LightClient(
    lightClientVectors.initial_state,
    new Client(urls, { attemptTimeoutMs }),
    () => nowMs,
  );
}

test(
  "a light client with a majority leaves a silent node",
  { timeout: 30_000 },
  async (context) => {
    const light = await startClientWithSilentNode(context, 6000, 600_000);
    const { state } = await light.updateState();
    assert.ok(state.checkpoint.endsWith(getCheckpoint("epoch_0").signature));
  },
);

test("an update waits for a silent node if the checkpoint is an hour old", async (context) => {
  const light = await startClientWithSilentNode(context, 3_600_000, 4000);
  const startTimeMs = performance.now();
  await light.updateState();
  assert.ok(performance.now() - startTimeMs > 3900);
});

test("an unproven not_found waits for a silent node", async (context) => {
  const light = await startClientWithSilentNode(context, 0, 20_000);
  const startTimeMs = performance.now();
  await assert.rejects(light.fetchReceipt(0), { code: "not_found" });
  assert.ok(performance.now() - startTimeMs > 19_000, "not_found preceded attemptTimeoutMs");
});

for (const reply of [[502, "bad gateway"], [302, ""], "disconnect"] satisfies Reply[]) {
  test(`a read succeeds if the status route fails with ${String(reply)}`, async (context) => {
    const url = await startServer(context, ({ pathname }) =>
      pathname === "/v1/status" ? reply : [200, commit],
    );
    const client = createClient([url, url], { retryTimeoutMs: 0 });
    assert.deepEqual(await client.getJson("/v1/log/0"), commit);
  });
}

test("a read fails if the only node that responds has another genesisHash", async (context) => {
  const failingUrl = await startServer(context, () => "disconnect");
  const readFromNode = async (headers: Record<string, string>) => {
    const urls = [failingUrl, await startServer(context, () => [200, commit, headers])];
    return new Client(urls, { genesisHash: "AA".repeat(32), retryTimeoutMs: 0 }).getLog(0);
  };
  await readFromNode(CHAIN_HEADERS);
  await assert.rejects(readFromNode(OTHER_CHAIN_HEADERS), { code: "chain_mismatch" });
  await assert.rejects(readFromNode({}), /lacks the header handoff-genesis-hash/);
});

test("a saved state proves the replacement of a verified handoff", async (context) => {
  const handoffs = ["epoch_1", "epoch_2"].map(getHandoff);
  const light = await startLightClient(context, { checkpoint: getCheckpoint("epoch_2"), handoffs });
  await light.updateState();
  const fork = { checkpoint: getCheckpoint("epoch_1"), handoffs: [getHandoff("other_key")] };
  const restarted = await startLightClient(
    context,
    fork,
    parseTrustedState(JSON.stringify(light.getState())),
  );
  await assert.rejects(restarted.updateState(), { code: "conflicting_handoff" });
});

test("a submission's outcome is unknown if only another chain responds", async (context) => {
  const expiry = { code: "expired", message: "expired", retryable: false };
  for (const [status, body] of [
    [400, expiry],
    [200, commit],
  ] as const) {
    const url = await startServer(context, () => [status, body, OTHER_CHAIN_HEADERS]);
    await assert.rejects(createClient([url, url]).submitTransaction(transaction), {
      name: "UnknownOutcomeError",
      message: /belongs to another chain/,
    });
  }
});

test("pruned is reported only if no unavailable node may have the entry", async (context) => {
  const prunedUrl = await startServer(context, () => createError(410, "pruned"));
  const archiveUrl = await startServer(context, () => "disconnect");
  const readLog = (...urls: string[]) => createClient(urls, { retryTimeoutMs: 0 }).getLog(0);
  await assert.rejects(readLog(prunedUrl, archiveUrl), { code: "unreachable", retryable: true });
  await assert.rejects(readLog(archiveUrl, prunedUrl), { code: "unreachable", retryable: true });
  await assert.rejects(readLog(prunedUrl, prunedUrl), { code: "pruned" });
});

test("another chain at a known URL is detected, with one node also without genesisHash", async (context) => {
  let headers = CHAIN_HEADERS;
  const expectedHashes: unknown[] = [];
  const url = await startServer(context, (_url, body, requestHeaders) => {
    if (body) expectedHashes.push(requestHeaders["handoff-genesis-hash"]);
    return [200, commit, headers];
  });
  for (const client of [new Client([url]), createClient([url, url])]) {
    await client.getLog(0);
    headers = OTHER_CHAIN_HEADERS;
    await assert.rejects(client.getLog(0), { code: "chain_mismatch" });
    await assert.rejects(client.submitTransaction(transaction), UnknownOutcomeError);
    assert.equal(expectedHashes.pop(), GENESIS_HASH);
    headers = CHAIN_HEADERS;
    assert.deepEqual(await client.submitTransaction(transaction), commit);
  }
});

/** Returns a client that starts from the hash of `epoch`, and the proofs of its provider. */
async function startAtTrustedHash(context: TestContext, epoch: number, firstHandoff = "epoch_1") {
  const handoffs = ["epoch_1", "epoch_2"].map(getHandoff);
  const { statement_hash } = describeEpoch(getItem(handoffs, epoch - 1).message);
  const state = restoreTrust(lightClientVectors.initial_state, handoffs, statement_hash, NOW_MS);
  const proofs = {
    checkpoint: getCheckpoint("epoch_2"),
    handoffs: [firstHandoff, "epoch_2"].map(getHandoff),
  };
  const light = await startLightClient(context, proofs, state);
  return { light, proofs };
}

const FORK_AT_EPOCH_1 = {
  checkpoint: getCheckpoint("epoch_1"),
  handoffs: [getHandoff("other_key")],
};

test("the replacement of the handoff of a trusted hash is a conflict", async (context) => {
  const { light } = await startAtTrustedHash(context, 1);
  await light.updateState();
  const saved = parseTrustedState(JSON.stringify(light.getState()));
  const restarted = await startLightClient(context, FORK_AT_EPOCH_1, saved);
  await assert.rejects(restarted.updateState(), { code: "conflicting_handoff" });
});

test("a fork that is older than the trusted hash is no conflict", async (context) => {
  const { light, proofs } = await startAtTrustedHash(context, 2);
  await light.updateState();
  assert.equal(light.getState().history?.records.length, 2);
  Object.assign(proofs, FORK_AT_EPOCH_1);
  await assert.rejects(light.updateState(), { code: "stale" });
});

test("only the ancestors of a trusted hash enter the history", async (context) => {
  const { light, proofs } = await startAtTrustedHash(context, 2, "other_key");
  await assert.rejects(light.updateState(), { code: "missing_history" });
  assert.equal(light.getState().history, undefined);
  proofs.handoffs[0] = getHandoff("epoch_1");
  assert.equal((await light.updateState()).state.history?.records.length, 2);
});

test("an ancestor with an invalid signature does not enter the history", async (context) => {
  const [first, second] = [getHandoff("epoch_1"), getHandoff("epoch_2")];
  const handoffs = [{ ...first, signature: second.signature }, second];
  const { statement_hash } = describeEpoch(second.message);
  const state = restoreTrust(lightClientVectors.initial_state, handoffs, statement_hash, NOW_MS);
  const proofs = { checkpoint: getCheckpoint("epoch_2"), handoffs };
  const light = await startLightClient(context, proofs, state);
  await assert.rejects(light.updateState(), { code: "missing_history" });
  assert.equal(light.getState().history, undefined);
});

test("a light client uses only nodes that report genesisHash", async (context) => {
  const startNode = (headers: Record<string, string>) =>
    startServer(context, () => [200, getCheckpoint("epoch_0"), headers]);
  const [url, otherUrl] = [await startNode(CHAIN_HEADERS), await startNode(OTHER_CHAIN_HEADERS)];
  const updateState = (...urls: string[]) => {
    const client = createClient(urls);
    return new LightClient(lightClientVectors.initial_state, client, () => NOW_MS).updateState();
  };
  await assert.rejects(updateState(otherUrl), { code: "chain_mismatch" });
  await updateState(otherUrl, url);
});

test("not_found from a node of another chain is inconclusive", async (context) => {
  const startNode = (checkpoint: string, handoff: string) =>
    startServer(context, ({ pathname }) => {
      if (pathname === "/v1/checkpoint") return [200, getCheckpoint(checkpoint)];
      if (pathname === "/v1/handoffs") return [200, { handoffs: [getHandoff(handoff)] }];
      return createError(404, "not_found");
    });
  for (const [url, code] of [
    [await startNode("other_chain", "epoch_1"), "wrong_chain"],
    [await startNode("epoch_2", "other_chain"), "wrong_chain"],
    [await startNode("epoch_2", "epoch_1"), "not_found"],
  ] as const) {
    const light = new LightClient(
      lightClientVectors.initial_state,
      new Client([url]),
      () => NOW_MS,
    );
    await assert.rejects(light.fetchReceipt(0), { code });
    await assert.rejects(light.fetchBalance("11".repeat(32)), { code });
  }
});

test("a node cannot extend its timeout with short pages of handoffs", async (context) => {
  const server = createServer((request, response) => {
    const from = new URL(request.url ?? "", "http://127.0.0.1").searchParams.get("from");
    const body = from ? { handoffs: [getHandoff(`epoch_${from}`)] } : getCheckpoint("epoch_2");
    setTimeout(() => response.end(JSON.stringify(body)), from ? 2100 : 0);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  // Each page arrives within `attemptTimeoutMs` plus the long poll of 1 s.
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client([url], { attemptTimeoutMs: 2000, retryTimeoutMs: 0 });
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS);
  await assert.rejects(light.updateState(), { code: "unreachable", isTimeout: true });
});

test("with genesisHash, a node of another chain is skipped until it is corrected", async (context) => {
  const headers = [OTHER_CHAIN_HEADERS, CHAIN_HEADERS];
  const startNode = (index: number) =>
    startServer(context, () => [200, { id, position: index }, headers[index] ?? {}]);
  const client = createClient([await startNode(0), await startNode(1)]);
  assert.equal((await client.getJson<typeof commit>("/v1/log/0")).position, 1);
  headers.reverse();
  assert.equal((await client.submitTransaction(transaction)).position, 0);
});

test(
  "an open request is monitored again after a refused stream",
  { timeout: 30_000 },
  async (context) => {
    let streamCount = 0;
    const server = createServer((request, response) => {
      if (request.url?.startsWith("/v1/heartbeats") && ++streamCount === 1)
        response.writeHead(429).end();
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.after(() => {
      server.close().closeAllConnections();
    });
    const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    const urls = [url, await startServer(context, () => [200, commit])];
    const client = createClient(urls, { attemptTimeoutMs: 600_000 });
    assert.deepEqual(await client.getJson("/v1/log/0"), commit);
  },
);

test("not_found does not count if the node's checkpoint request fails", async (context) => {
  const url = await startServer(context, ({ pathname }) =>
    pathname === "/v1/checkpoint" ? createError(429, "overloaded") : createError(404, "not_found"),
  );
  const client = new Client([url], { retryTimeoutMs: 0 });
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS);
  await assert.rejects(light.fetchReceipt(0), { code: "overloaded" });
});

test("another node supplies the history if the preferred one corrupts it", async (context) => {
  const [first, second] = [getHandoff("epoch_1"), getHandoff("epoch_2")];
  const startNode = (...handoffs: SignedMessage[]) =>
    startProofServer(context, { checkpoint: getCheckpoint("epoch_2"), handoffs });
  const urls = [
    await startNode({ ...first, signature: second.signature }, second),
    await startNode(first, second),
  ];
  const nowMs = decodeCheckpoint(getCheckpoint("epoch_2").message).timestamp_ms;
  const hash = describeEpoch(second.message).statement_hash;
  const state = restoreTrust(lightClientVectors.initial_state, [first, second], hash, nowMs);
  const light = new LightClient(state, new Client(urls), () => nowMs);
  assert.equal((await light.updateState()).state.history?.records.length, 2);
});

test("a long catch-up is not repeated on every node", async (context) => {
  const checkpoint = getCheckpoint("epoch_2");
  let pageCount = 0;
  const createReply = ({ pathname }: URL): Reply => {
    if (pathname === "/v1/checkpoint") return [200, checkpoint];
    pageCount++;
    return [200, { handoffs: [getHandoff("epoch_1"), getHandoff("epoch_2")] }];
  };
  const urls = [await startServer(context, createReply), await startServer(context, createReply)];
  const getTimeMs = () => decodeCheckpoint(checkpoint.message).timestamp_ms + 10_000 * pageCount;
  await new LightClient(
    lightClientVectors.initial_state,
    new Client(urls),
    getTimeMs,
  ).updateState();
  assert.equal(pageCount, 1);
});

test("a stopped node is not retried after another has refused the request", async (context) => {
  for (const code of ["invalid_request", "too_large"]) {
    let requestCount = 0;
    const disconnectClient = ({ pathname }: URL): Reply => {
      if (pathname !== "/v1/status") requestCount++;
      return "disconnect";
    };
    const urls = [
      await startServer(context, disconnectClient),
      await startServer(context, () => createError(400, code)),
    ];
    const client = createClient(urls, { retryTimeoutMs: 3000 });
    await assert.rejects(client.getBalance("11".repeat(32), 0), { code });
    assert.equal(requestCount, 1);
  }
});

test("not_found does not count if the checkpoint request gets it too", async (context) => {
  const url = await startServer(context, () => createError(404, "not_found"));
  const client = new Client([url], { retryTimeoutMs: 0 });
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS);
  await assert.rejects(light.fetchReceipt(0), { code: "stale" });
  await assert.rejects(light.fetchBalance("11".repeat(32)), { code: "stale" });
  await assert.rejects(light.updateState(), { code: "stale" });
});

test("not_found for the handoffs does not report an entry as absent", async (context) => {
  const url = await startServer(context, ({ pathname }) => {
    if (pathname === "/v1/checkpoint") return [200, getCheckpoint("epoch_2")];
    if (pathname === "/v1/receipts/0") return [200, getReceipt("transfer_epoch_2")];
    return createError(404, "not_found");
  });
  const client = new Client([url], { retryTimeoutMs: 0 });
  const light = new LightClient(lightClientVectors.initial_state, client, () => NOW_MS);
  for (const position of [0, 1])
    await assert.rejects(light.fetchReceipt(position), { code: "stale" });
});

/** Returns the state after a trusted hash and one update, with a clock that is 30 days ahead. */
function buildFastClockState() {
  const { initial_state } = lightClientVectors;
  const fastTimeMs = NOW_MS + 30 * 24 * 3_600_000;
  const state = restoreTrust(initial_state, [], initial_state.current.statement_hash, fastTimeMs);
  return verifyCheckpoint(state, getCheckpoint("epoch_0"), fastTimeMs);
}

test("an update corrects a trusting period that a fast clock started", async (context) => {
  const receipt = getReceipt("transfer_epoch_2");
  const url = await startProvider(context, receipt);
  const light = new LightClient(buildFastClockState(), new Client([url]), () => NOW_MS);
  const { timestamp_ms } = decodeCheckpoint(receipt.checkpoint.message);
  assert.equal((await light.updateState()).state.trusted_at_ms, timestamp_ms);
});

test("the correction of a fast clock renews no expired trust", async (context) => {
  const client = new Client([await startProvider(context, getReceipt("transfer_epoch_2"))]);
  const state = { ...buildFastClockState(), trusting_period_ms: 1_800_000 };
  const light = new LightClient(state, client, () => NOW_MS);
  await assert.rejects(light.updateState(), { code: "trust_expired" });

  // Without a checkpoint, the age of the state is unknown.
  const { checkpoint } = lightClientVectors.initial_state;
  const withoutCheckpoint = new LightClient({ ...state, checkpoint }, client, () => NOW_MS);
  await assert.rejects(withoutCheckpoint.updateState(), { code: "future_timestamp" });
});
