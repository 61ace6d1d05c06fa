#!/usr/bin/env node
/** The command line. `docs/integrators/relayer.md` describes it. */

import { readFileSync, statSync } from "node:fs";
import { parseArgs } from "node:util";

import {
  NodeClient,
  type TrustedState,
  createTrustedState,
  parseGenesis,
  parseTrustedState,
} from "@handoff/client";
import { buildTrustAnchor } from "@handoff/contracts";
import { findEvidencePath } from "@handoff/contracts/evidence";
import {
  type Abi,
  type Hex,
  type LocalAccount,
  encodeDeployData,
  getAddress,
  parseGwei,
} from "viem";
import { privateKeyToAccount } from "viem/accounts";

import { identifyContract } from "./bytecode.js";
import { deployContract } from "./deployment.js";
import { EXIT_VERIFICATION_FAILED, EXIT_USAGE, FatalError, describeError } from "./log.js";
import { TimeLimitedNode } from "./nodes.js";
import { Relayer } from "./relayer.js";
import { REQUEST_TIMEOUT_MS, createRpc } from "./rpc.js";
import { Sender } from "./sender.js";
import { Worker, runWorkers } from "./workers.js";

const USAGE = `usage: handoff-relayer deploy --rpc URL --key FILE --artifact FILE (--genesis FILE | --state FILE)
       handoff-relayer run --rpc URL... --key FILE --contract ADDRESS --genesis FILE --api URL...
           [--poll-interval-ms 12000] [--replacement-timeout-ms 60000] [--max-fee-gwei 200] [--monitored-blocks 2000]`;
const MAX_NUMBER = 2 ** 31 - 1;

function parseOptions() {
  return parseArgs({
    allowPositionals: true,
    options: {
      api: { type: "string", multiple: true },
      rpc: { type: "string", multiple: true },
      key: { type: "string" },
      artifact: { type: "string" },
      contract: { type: "string" },
      genesis: { type: "string" },
      state: { type: "string" },
      "poll-interval-ms": { type: "string", default: "12000" },
      "replacement-timeout-ms": { type: "string", default: "60000" },
      "max-fee-gwei": { type: "string", default: "200" },
      "monitored-blocks": { type: "string", default: "2000" },
      help: { type: "boolean", short: "h" },
    },
  });
}

type Options = ReturnType<typeof parseOptions>["values"];

function requireOption<K extends keyof Options>(
  options: Options,
  name: K,
): NonNullable<Options[K]> {
  const value = options[name];
  if (value === undefined) throw new Error(`--${name} is required\n${USAGE}`);
  return value;
}

function parsePositiveInteger(
  options: Options,
  name: "poll-interval-ms" | "replacement-timeout-ms" | "max-fee-gwei" | "monitored-blocks",
): number {
  const text = options[name];
  if (/^[1-9]\d*$/.test(text) && Number(text) <= MAX_NUMBER) return Number(text);
  throw new Error(`--${name} is ${text}, expected an integer from 1 to ${MAX_NUMBER}`);
}

function readOptionFile(options: Options, name: "key" | "artifact" | "genesis" | "state"): string {
  return readFileSync(requireOption(options, name), "utf8");
}

function readAccount(options: Options): LocalAccount {
  const stats = statSync(requireOption(options, "key"));
  const mode = stats.mode & 0o777;
  // Kubernetes and systemd give a secret to a service as a file of root that the group may read.
  const forbiddenBits = stats.uid === 0 ? 0o037 : 0o077;
  if (stats.isFile() && (mode & forbiddenBits) !== 0)
    throw new Error(
      `--key has mode ${mode.toString(8)}, so other users have access; run chmod 600`,
    );
  const text = readOptionFile(options, "key").trim().replace(/^0x/, "");
  try {
    return privateKeyToAccount(`0x${text}`);
  } catch {
    // The library's error quotes the key.
    throw new Error("--key must name a file with a secp256k1 private key as 64 hex digits");
  }
}

function readGenesis(options: Options): TrustedState {
  return createTrustedState(parseGenesis(readOptionFile(options, "genesis")));
}

/** Throws if `handoff light-client` has recorded a conflict beside the state or its link's target. */
function checkEvidence(statePath: string): void {
  const path = findEvidencePath(statePath);
  if (path !== undefined)
    throw new FatalError(EXIT_VERIFICATION_FAILED, `${path} records a conflict; resolve it first`);
}

function prepareDeployment(options: Options): () => Promise<void> {
  const [url, ...otherUrls] = requireOption(options, "rpc");
  if (url === undefined || otherUrls.length > 0) throw new Error("deploy takes exactly one --rpc");
  if ((options.state === undefined) === (options.genesis === undefined))
    throw new Error("deploy takes either --genesis or --state");
  const state =
    options.state === undefined
      ? readGenesis(options)
      : parseTrustedState(readOptionFile(options, "state"));
  const { abi, bytecode } = JSON.parse(readOptionFile(options, "artifact")) as {
    abi: Abi;
    bytecode: Hex;
  };
  identifyContract(bytecode, "the bytecode in --artifact");
  const [account, rpc] = [readAccount(options), createRpc(url)];
  return async () => {
    if (options.state !== undefined) checkEvidence(options.state);
    const expiryMs = state.trusted_at_ms + state.trusting_period_ms;
    const newest = await rpc.getBlock();
    // An idle network's newest block may be old, and a provider may serve no pending block.
    const pending = await rpc.getBlock({ blockTag: "pending" }).catch(() => newest);
    if ([newest, pending].some(({ timestamp }) => Number(timestamp) * 1000 >= expiryMs)) {
      throw new FatalError(
        EXIT_VERIFICATION_FAILED,
        `the anchor's trust expired at ${expiryMs} ms; pass a current --state`,
      );
    }
    const data = encodeDeployData({ abi, bytecode, args: [buildTrustAnchor(state)] });
    console.log(await deployContract(rpc, account, data));
  };
}

function prepareRelaying(options: Options): () => Promise<void> {
  const pollIntervalMs = parsePositiveInteger(options, "poll-interval-ms");
  const maxFeeWei = parseGwei(String(parsePositiveInteger(options, "max-fee-gwei")));
  const replacementTimeoutMs = parsePositiveInteger(options, "replacement-timeout-ms");
  const monitoredBlockCount = BigInt(parsePositiveInteger(options, "monitored-blocks"));
  const genesis = readGenesis(options);
  const address = getAddress(requireOption(options, "contract"));
  const nodeUrls = requireOption(options, "api");
  // The only node delays no other, so it may take as long as it needs.
  const NodeClass = nodeUrls.length > 1 ? TimeLimitedNode : NodeClient;
  const rpcs = requireOption(options, "rpc").map(createRpc);
  const account = readAccount(options);
  const workers = rpcs.map((rpc) => {
    const nodes = nodeUrls.map((url) => new NodeClass(url, REQUEST_TIMEOUT_MS));
    const sender = new Sender(account, maxFeeWei, replacementTimeoutMs);
    const otherRpcs = rpcs.filter((other) => other !== rpc);
    return new Worker(
      rpc,
      address,
      new Relayer({ genesis, nodes, sender, monitoredBlockCount, otherRpcs }),
    );
  });
  return () => runWorkers(workers, pollIntervalMs);
}

/** Checks all input before anything is sent. */
function prepareCommand(): (() => Promise<void>) | undefined {
  try {
    const { values, positionals } = parseOptions();
    if (values.help) return undefined;
    if (positionals.join(" ") === "deploy") return prepareDeployment(values);
    if (positionals.join(" ") === "run") return prepareRelaying(values);
    throw new Error(`expected the command deploy or run\n${USAGE}`);
  } catch (error) {
    throw new FatalError(EXIT_USAGE, describeError(error));
  }
}

try {
  const runCommand = prepareCommand();
  if (runCommand === undefined) console.log(USAGE);
  else await runCommand();
} catch (error) {
  console.error(`error: ${describeError(error)}`);
  process.exitCode = error instanceof FatalError ? error.exitCode : 1;
}
