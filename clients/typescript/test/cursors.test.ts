/** Cursors and their generations, against loopback servers that this test starts. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";

import { Client, type Cursor, getNextCursor } from "../src/index.js";

const GENESIS_HASH = "aa".repeat(32);
const ACCOUNT = "11".repeat(32);
/** The recovery that began generation 7 kept five entries. */
const BRANCH: Cursor = { position: 5, generation: 7 };

function buildReply(generation: number, cursor: Cursor): [status: number, body: object] {
  if (cursor.generation > generation) return [503, { code: "stale", retryable: true }];
  if (cursor.generation < generation && cursor.position > BRANCH.position)
    return [409, { code: "history_replaced", retryable: false, resume_from: BRANCH }];
  return [200, { entries: [], next_position: cursor.position + 1, generation }];
}

async function startNode(context: TestContext, generation: number): Promise<string> {
  const server = createServer((request, response) => {
    const { searchParams } = new URL(String(request.url), "http://127.0.0.1");
    const [status, body] = buildReply(generation, {
      position: Number(searchParams.get("from")),
      generation: Number(request.headers["handoff-generation"] ?? 0),
    });
    response.writeHead(status, { "handoff-genesis-hash": GENESIS_HASH }).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function createClient(context: TestContext, generations: number[]): Promise<Client> {
  const urls = await Promise.all(generations.map((generation) => startNode(context, generation)));
  return new Client(urls, { genesisHash: GENESIS_HASH });
}

for (const [route, getPage] of Object.entries({
  log: (client: Client, from: Cursor | number) => client.getLog(from),
  account: (client: Client, from: Cursor | number) => client.getAccountEntries(ACCOUNT, from),
})) {
  test(`no node of the discarded history hides a replaced ${route} cursor`, async (context) => {
    for (const from of [9, { position: 9, generation: 0 }]) {
      const client = await createClient(context, [BRANCH.generation, 0]);
      await assert.rejects(getPage(client, from), { code: "history_replaced", resumeFrom: BRANCH });
    }
  });

  test(`a resumed ${route} cursor skips a node of the discarded history`, async (context) => {
    const client = await createClient(context, [0, BRANCH.generation]);
    const page = await getPage(client, getNextCursor(await getPage(client, BRANCH)));
    assert.deepEqual(getNextCursor(page), { position: 7, generation: BRANCH.generation });
  });
}
