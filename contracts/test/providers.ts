/** The nodes and RPC providers that the relayer's tests run on loopback. */

import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";

import type { SignedMessage } from "@handoff/client";

import { type RelayerProcess, startEvm, startServer } from "./bridge.js";
import { artifact } from "./fixtures.js";
import { type ForkEpoch, createAnchor, createFirstEpoch } from "./forks.js";
import { proveConsistency } from "./merkle.js";

export const VECTOR_GENESIS = fileURLToPath(
  import.meta.resolve("@handoff/client/vectors/genesis.json"),
);

/** Returns the `result` or `error`, and any `httpStatus`, that replace the response to a JSON-RPC call. */
export type RpcOverride = (method: string, params: unknown[]) => object | undefined;

export const repeatOption = (name: string, values: string[]) =>
  values.flatMap((value) => [name, value]);
export const listEvents = ({ events }: RelayerProcess, name: string) =>
  events.filter(({ event }) => event === name);

/** Forwards to `target` until `fail` is called, and then closes every connection. */
export async function startProxy(context: TestContext, target: string, override?: RpcOverride) {
  let hasFailed = false;
  const url = await startServer(context, (request, response) => {
    const forwardRequest = async () => {
      if (hasFailed) throw new Error("the provider has failed");
      const post = {
        method: "POST",
        headers: { "content-type": "application/json" },
        body: await text(request),
      };
      if (override !== undefined) {
        const { id, method, params } = JSON.parse(post.body) as {
          id: number;
          method: string;
          params?: unknown[];
        };
        const fields = override(method, params ?? []);
        if (fields !== undefined) {
          const { httpStatus = 200, ...reply } = fields as { httpStatus?: number };
          response.writeHead(httpStatus, { "content-type": "application/json" });
          response.end(JSON.stringify({ jsonrpc: "2.0", id, ...reply }));
          return;
        }
      }
      const reply = await fetch(
        target + String(request.url),
        request.method === "POST" ? post : {},
      );
      const body = await reply.text();
      response.writeHead(reply.status, { "content-type": "application/json" }).end(body);
    };
    forwardRequest().catch(() => response.destroy());
  });
  return { url, fail: () => (hasFailed = true) };
}

/** Serves `epochs`, which begin at epoch 1 and may grow, and the consistency proofs of `getLog()`. */
export function startForkNode(
  context: TestContext,
  epochs: ForkEpoch[],
  checkpoint?: SignedMessage,
  getLog: () => string = () => "",
): Promise<string> {
  return startServer(context, (request, response) => {
    const { pathname, searchParams } = new URL(String(request.url), "http://127.0.0.1");
    if (pathname === "/v1/consistency-proof") {
      const [oldSize, newSize] = [
        Number(searchParams.get("old_size")),
        Number(searchParams.get("new_size")),
      ];
      const log = getLog().slice(0, newSize);
      response.end(
        JSON.stringify({ proof: log.length === newSize ? proveConsistency(oldSize, log) : [] }),
      );
      return;
    }
    const start = Number(searchParams.get("from")) - 1;
    const handoffs = epochs
      .slice(start, start + Number(searchParams.get("limit")))
      .map(({ message, signature }) => ({ message, signature }));
    response.end(JSON.stringify(pathname === "/v1/handoffs" ? { handoffs } : (checkpoint ?? {})));
  });
}

export async function startForkBridge(context: TestContext, contractArtifact: object = artifact) {
  const [evm, first] = [await startEvm(context), createFirstEpoch(Date.now())];
  const address = await evm.deployContract(
    contractArtifact,
    "--state",
    evm.writeFile(JSON.stringify(createAnchor(first))),
  );
  const keyPath = await evm.createKeyFile();
  const startRelayer = (urls: string[], ...options: string[]) =>
    evm.startRelayer(
      address,
      keyPath,
      ...(options.includes("--rpc") ? [] : ["--rpc", evm.url]),
      "--genesis",
      VECTOR_GENESIS,
      ...repeatOption("--api", urls),
      ...options,
    );
  const isHalted = () =>
    evm.rpc.readContract({ abi: artifact.abi, address, functionName: "isHalted" });
  const getLatestEpoch = async () => (await evm.readProgress(address)).latestEpoch;
  return { evm, first, address, keyPath, startRelayer, isHalted, getLatestEpoch };
}
