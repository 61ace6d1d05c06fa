/** Loopback servers that stand in for nodes. */

import { once } from "node:events";
import { type IncomingHttpHeaders, type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";

import { Client, type ClientOptions } from "../src/index.js";
import { transactionVectors } from "./fixtures.js";

export type Reply =
  | [status: number, body: unknown, headers?: Record<string, string>]
  | "disconnect"
  | "no_response"
  | "incomplete_body";

export const GENESIS_HASH = "aa".repeat(32);
export const CHAIN_ID = transactionVectors.chain_id;
export const CHAIN_HEADERS: Record<string, string> = {
  "handoff-genesis-hash": GENESIS_HASH,
  "handoff-chain-id": CHAIN_ID,
};
export const OTHER_CHAIN_HEADERS = { "handoff-genesis-hash": "bb".repeat(32) };

export function createClient(urls: string[], options: ClientOptions = {}): Client {
  return new Client(urls, { genesisHash: GENESIS_HASH, ...options });
}

export function createError(status: number, code: string): Reply {
  return [status, { code, message: code, retryable: status === 429 || status >= 500 }];
}

function streamHeartbeats(
  response: ServerResponse,
  shouldSend: () => boolean,
  lagMs: number,
): void {
  const timer = setInterval(() => {
    const heartbeat = { uptime_ms: Math.floor(performance.now()), height: 0, lag_ms: lagMs };
    if (shouldSend()) response.write(`${JSON.stringify(heartbeat)}\n`);
  }, 20);
  response.on("close", () => {
    clearInterval(timer);
  });
}

/** Without `shouldSendHeartbeat`, the server lacks heartbeats, like a proxy that hides them. */
export async function startServer(
  context: TestContext,
  createReply: (
    url: URL,
    body: string,
    headers: IncomingHttpHeaders,
    bytes: Buffer,
  ) => Reply | Promise<Reply>,
  shouldSendHeartbeat?: () => boolean,
  lagMs = 0,
): Promise<string> {
  const server = createServer((request, response) => {
    if (request.url?.startsWith("/v1/heartbeats")) {
      if (shouldSendHeartbeat) streamHeartbeats(response, shouldSendHeartbeat, lagMs);
      else response.writeHead(404).end();
      return;
    }
    void buffer(request).then(async (bytes) => {
      const reply = await createReply(
        new URL(request.url ?? "", "http://127.0.0.1"),
        bytes.toString(),
        request.headers,
        bytes,
      );
      if (reply === "disconnect") response.destroy();
      else if (reply === "incomplete_body") response.write("{");
      else if (reply !== "no_response")
        response
          .writeHead(reply[0], reply[2] ?? CHAIN_HEADERS)
          .end(reply[1] instanceof Uint8Array ? reply[1] : JSON.stringify(reply[1]));
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}/`;
}
