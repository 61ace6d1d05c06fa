/** A node behind nginx, with `deploy/nginx.conf` and with nginx's default of HTTP/1.0. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { type ClientRequest, type IncomingMessage, request } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { type TestContext, test } from "node:test";

import { TEST_OPTIONS, startDevnet, startProcess } from "#devnet";

const SITE = readFileSync(new URL("../../nginx.conf", import.meta.url), "utf8");
const BATCH_PATH = "/v1/transactions/batch";
const BODY_BYTES = 1_000_000;
/** This many bodies fill the node's 32 MiB for incoming batches. */
const MAX_INCOMING_BODY_COUNT = 33;
const REFUSED_BODY_COUNT = 20;
const ROUND_COUNT = 10;
const MAX_CONNECTIONS_PER_ADDRESS = 128;
const MAX_BURST_REQUESTS = 400;

/** Returns the path of the socket on which nginx listens. */
async function startNginx(context: TestContext, site: string, nodeUrl: string): Promise<string> {
  // nginx writes its process id after it begins to listen.
  const directory = await startProcess(context, "nginx", "nginx.pid", (directory) => {
    const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
      (name) => `${name}_temp_path ${name};`,
    );
    const localSite = site
      .replace("127.0.0.1:8080", `unix:${directory}/nginx.sock`)
      .replace("127.0.0.1:7480", new URL(nodeUrl).host);
    const http = `http { access_log off; ${temporaryPaths.join(" ")}\n${localSite} }`;
    const configuration = `daemon off; master_process off; pid nginx.pid; events {} ${http}`;
    writeFileSync(join(directory, "nginx.conf"), configuration);
    return ["-p", directory, "-c", "nginx.conf", "-e", "stderr"];
  });
  return join(directory, "nginx.sock");
}

/** Starts a batch, and returns a function that sends its body and returns the status code. */
function prepareBatch(pending: ClientRequest): () => Promise<number | undefined> {
  const response = once(pending, "response") as Promise<[IncomingMessage]>;
  return async () => {
    pending.end(" ".repeat(BODY_BYTES));
    const [message] = await response;
    return message.resume().statusCode;
  };
}

function postBatch(socketPath: string): Promise<number | undefined> {
  return prepareBatch(request({ socketPath, method: "POST", path: BATCH_PATH }))();
}

/** Resolves once the head of the response has arrived. */
async function getResponse(socketPath: string, path: string): Promise<IncomingMessage> {
  const pending = request({ socketPath, path, agent: false }).end();
  return ((await once(pending, "response")) as [IncomingMessage])[0];
}

/** Returns the status code, and the `code` and `retryable` of the body. */
async function readError(response: IncomingMessage): Promise<unknown[]> {
  const { code, retryable } = (await json(response)) as Record<string, unknown>;
  return [response.statusCode, code, retryable];
}

/** Withholds the body. The node sends `100 Continue` only after it has reserved the bytes. */
async function reserveBatchBytes(nodeUrl: string): Promise<() => Promise<number | undefined>> {
  const headers = { "content-length": BODY_BYTES, expect: "100-continue" };
  const pending = request(nodeUrl + BATCH_PATH, { method: "POST", headers, agent: false });
  const sendBody = prepareBatch(pending);
  await once(pending, "continue");
  return sendBody;
}

for (const [name, site] of Object.entries({
  "the supplied site": SITE,
  "HTTP/1.0": SITE.replaceAll(/^.*(proxy_http_version|proxy_set_header).*$/gm, ""),
})) {
  test(`heartbeats pass nginx unbuffered with ${name}`, TEST_OPTIONS, async (context) => {
    const { nodes } = await startDevnet(context, "--rate 0");
    const socketPath = await startNginx(context, site, nodes[0].api_url);
    // The stream is smaller than one of nginx's buffers, so a buffered one would arrive as one chunk.
    const pending = request({ socketPath, path: "/v1/heartbeats?wait_ms=1000" }).end();
    const [response] = (await once(pending, "response")) as [IncomingMessage];
    let readCount = 0;
    response.socket.on("data", () => readCount++);
    await once(response.resume(), "end");
    assert.equal(response.statusCode, 200);
    assert.ok(readCount > 5, `the stream arrived in ${readCount} reads`);
  });

  test(`a 429 before the body is read passes nginx with ${name}`, TEST_OPTIONS, async (context) => {
    const { nodes } = await startDevnet(context, "--rate 0");
    const nodeUrl = nodes[0].api_url;
    const socketPath = await startNginx(context, site, nodeUrl);
    // The steps never overlap: a batch through nginx could take the bytes of a reservation.
    for (let round = 0; round < ROUND_COUNT; round++) {
      const checkStatusCodes = async (
        step: string,
        expected: number,
        requests: Promise<number | undefined>[],
      ) => {
        const actual = [...new Set(await Promise.all(requests))];
        assert.deepEqual(
          actual,
          [expected],
          `round ${round}, ${step}: expected ${expected}, got ${actual.join()}`,
        );
      };
      const reservations = await Promise.all(
        Array.from({ length: MAX_INCOMING_BODY_COUNT }, () => reserveBatchBytes(nodeUrl)),
      );
      const refusedBatches = Array.from({ length: REFUSED_BODY_COUNT }, () =>
        postBatch(socketPath),
      );
      await checkStatusCodes("batches above the limit", 429, refusedBatches);
      // A body of spaces is invalid JSON, so 400 shows that the node admitted it.
      await checkStatusCodes(
        "reserved batches",
        400,
        reservations.map((sendBody) => sendBody()),
      );
      await checkStatusCodes("a batch after the release", 400, [postBatch(socketPath)]);
    }
  });
}

test(
  "nginx refuses an oversized body with the node's error code",
  TEST_OPTIONS,
  async (context) => {
    const { nodes } = await startDevnet(context, "--rate 0");
    const socketPath = await startNginx(context, SITE, nodes[0].api_url);
    const headers = { "content-length": 2 ** 20 + 1, expect: "100-continue" };
    const pending = request({ socketPath, method: "POST", path: BATCH_PATH, headers });
    const [response] = (await once(pending, "response")) as [IncomingMessage];
    const error = await readError(response);
    pending.destroy();
    assert.deepEqual(error, [413, "too_large", false]);
  },
);

test("nginx hides the metrics", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--rate 0");
  const socketPath = await startNginx(context, SITE, nodes[0].api_url);
  for (const path of ["/metrics", "/metrics?a=1", "//metrics", "/%6detrics"]) {
    const error = await readError(await getResponse(socketPath, path));
    assert.deepEqual(error, [404, "unknown_route", false], path);
  }
});

test("nginx limits the connections of one address", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--rate 0");
  const socketPath = await startNginx(context, SITE, nodes[0].api_url);
  const streams = await Promise.all(
    Array.from({ length: MAX_CONNECTIONS_PER_ADDRESS }, () =>
      getResponse(socketPath, "/v1/heartbeats?wait_ms=30000"),
    ),
  );
  assert.deepEqual(new Set(streams.map((stream) => stream.statusCode)), new Set([200]));
  const error = await readError(await getResponse(socketPath, "/health/live"));
  for (const stream of streams) stream.destroy();
  assert.deepEqual(error, [429, "overloaded", true]);
});

test("nginx limits the request rate of one address", TEST_OPTIONS, async (context) => {
  const { nodes } = await startDevnet(context, "--rate 0");
  // A slow machine might not reach the supplied rate.
  const site = SITE.replace(/rate=\d+r\/s/, "rate=1r/m");
  const socketPath = await startNginx(context, site, nodes[0].api_url);
  let acceptedCount = 0;
  let response = await getResponse(socketPath, "/health/live");
  while (response.statusCode === 200 && acceptedCount++ < 2 * MAX_BURST_REQUESTS) {
    await json(response);
    response = await getResponse(socketPath, "/health/live");
  }
  assert.deepEqual(await readError(response), [429, "overloaded", true]);
  assert.ok(acceptedCount >= MAX_BURST_REQUESTS, `nginx accepted ${acceptedCount} requests`);
});
