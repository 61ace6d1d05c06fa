/** Runs a chain of `handoff` processes, Anvil, the relayer and an HTTP proxy. */

import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import {
  Client,
  computeChainId,
  computeGenesisHash,
  parseGenesis,
  signTransfer,
} from "@handoff/client";
import { createPublicClient, http as createTransport, toHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";

/** @typedef {any} Json */
/** @typedef {(string | number)[]} Arguments */
/** @typedef {{ status: number, body: Json }} JsonResponse */

export const isControl = process.argv.includes("--control");
const HOST = "127.0.0.1";
const PROGRAM = path.resolve(process.env.HANDOFF_BIN ?? "", "handoff");
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "handoff-test-"));
const witnessDirectory = fs.mkdtempSync("/dev/shm/handoff-test-");
/** @type {Set<Process>} */
const processes = new Set();
/** @type {Set<number>} */
const allocatedPorts = new Set();

/** @param {string} name */
const getSourcePath = (name) => fileURLToPath(new URL(`../../${name}`, import.meta.url));
/** @param {string[]} names */
const resolvePath = (...names) => path.join(directory, ...names);
/** @type {(file: string) => Json} */
export const readJson = (file) => JSON.parse(fs.readFileSync(file, "utf8"));
/** @param {Record<string, Json>} values */
const formatToml = (values) =>
  Object.entries(values)
    .map(([name, value]) => `${name} = ${JSON.stringify(value)}\n`)
    .join("");

class Process {
  stdout = "";
  stderr = "";
  /** @type {number | string | undefined} It is undefined while the process runs. */
  exitCode;

  /**
   * @param {string} program
   * @param {Arguments} args
   */
  constructor(program, args) {
    this.child = spawn(program, args.map(String), {
      cwd: directory,
      stdio: ["ignore", "pipe", "pipe"],
    });
    this.child.stdout.on("data", (chunk) => (this.stdout += chunk));
    this.child.stderr.on("data", (chunk) => (this.stderr += chunk));
    /** @type {Promise<Process>} */
    this.exit = once(this.child, "close").then(([code, signal]) => {
      processes.delete(this);
      this.exitCode = code ?? signal;
      return this;
    });
    processes.add(this);
  }
}

/** @type {(...args: Arguments) => Promise<Json>} */
async function runHandoff(...args) {
  const { exitCode, stdout, stderr } = await new Process(PROGRAM, [...args, "--json"]).exit;
  if (exitCode !== 0)
    throw new Error(`handoff ${args.join(" ")} exited with ${exitCode}: ${stdout}${stderr}`);
  return JSON.parse(stdout.trim().split("\n").at(-1) ?? "");
}

/**
 * Returns the first truthy result of `getValue`, or undefined after `timeoutMs`.
 * @template T
 * @param {() => T | Promise<T>} getValue
 * @param {number} timeoutMs
 */
export async function pollUntil(getValue, timeoutMs) {
  for (const deadlineMs = Date.now() + timeoutMs; Date.now() < deadlineMs; await sleep(100)) {
    const value = await getValue();
    if (value) return value;
  }
  return undefined;
}

/**
 * @param {string} description
 * @param {() => unknown} predicate
 */
export async function waitUntil(description, predicate, timeoutMs = 90_000) {
  if (!(await pollUntil(predicate, timeoutMs)))
    throw new Error(`timeout after ${timeoutMs} ms: ${description}`);
}

async function allocatePort() {
  for (;;) {
    const server = net.createServer().listen(0, HOST);
    await once(server, "listening");
    const { port } = /** @type {net.AddressInfo} */ (server.address());
    await new Promise((resolve) => server.close(resolve));
    if (allocatedPorts.has(port)) continue;
    allocatedPorts.add(port);
    return port;
  }
}

/**
 * Returns undefined unless the status is 200.
 * @type {(url: string) => Promise<Json>}
 */
export async function getJson(url) {
  try {
    const response = await fetch(url, { signal: AbortSignal.timeout(8000) });
    const body = await response.json();
    return response.ok ? body : undefined;
  } catch {
    return undefined;
  }
}

class Node {
  account = "";

  /**
   * @param {string} name
   * @param {number} peerPort
   * @param {number} apiPort
   */
  constructor(name, peerPort, apiPort) {
    this.name = name;
    this.peerAddress = `${HOST}:${peerPort}`;
    this.url = `http://${HOST}:${apiPort}`;
    this.config = resolvePath(name, "config.toml");
    this.ownerKey = resolvePath(`${name}.owner.key`);
    fs.mkdirSync(resolvePath(name));
  }

  /**
   * @param {string[]} seeds
   * @param {string} settings
   */
  writeConfig(seeds, settings) {
    const values = {
      listen_address: this.peerAddress,
      api_address: new URL(this.url).host,
      seeds,
      genesis_file: "../genesis.json",
      balances_file: "../balances.csv",
      witness_directory: path.join(witnessDirectory, this.name),
    };
    fs.writeFileSync(this.config, formatToml(values) + settings);
  }

  getCheckpoint() {
    return getJson(`${this.url}/v1/checkpoint`);
  }

  async getOldestPosition() {
    const { headers } = await fetch(`${this.url}/health/live`);
    return Number(headers.get("handoff-oldest-position"));
  }

  /** @param {number} position */
  waitForPosition(position) {
    return waitUntil(
      `${this.name} has a checkpoint with position ${position}`,
      async () => (await this.getCheckpoint())?.log_size > position,
    );
  }

  /** @param {number} epoch */
  waitForEpoch(epoch) {
    return waitUntil(
      `${this.name} has a checkpoint of epoch ${epoch}`,
      async () => (await this.getCheckpoint())?.epoch >= epoch,
    );
  }
}

/**
 * Runs the genesis ceremony of docs/operators/launch.md, and starts the validators.
 * @param {number} validatorCount
 * @param {Record<string, Json>} parameters
 */
export async function startChain(validatorCount, parameters, settings = "") {
  const chainName = `test-${randomInt(2 ** 40)}`;
  /** @type {Node[]} */
  const nodes = [];
  for (let index = 0; index < validatorCount; index++)
    nodes.push(new Node(`node${index}`, await allocatePort(), await allocatePort()));
  await Promise.all(
    nodes.map(async (node) => {
      const seeds = nodes.filter((other) => other !== node).map((other) => other.peerAddress);
      node.writeConfig(seeds, settings);
      await runHandoff("keys", "generate", "--config", node.config);
      node.account = (
        await runHandoff("keys", "generate-owner", "--output", node.ownerKey)
      ).account;
      await runHandoff(
        "genesis",
        "register",
        "--config",
        node.config,
        "--chain-name",
        chainName,
        "--account",
        node.account,
        "--stake",
        1000,
        "--address",
        node.peerAddress,
        "--output",
        `${node.name}.registration.json`,
      );
    }),
  );
  fs.writeFileSync(
    resolvePath("balances.csv"),
    nodes.map((node) => `${node.account},1000000000\n`).join(""),
  );
  fs.writeFileSync(
    resolvePath("parameters.toml"),
    formatToml({ transaction_fee: "0", ...parameters }),
  );
  await runHandoff(
    "genesis",
    "spec",
    "--chain-name",
    chainName,
    "--balances",
    "balances.csv",
    "--parameters",
    "parameters.toml",
    "--output",
    "spec.json",
    ...nodes.map((node) => `${node.name}.registration.json`),
  );
  await Promise.all(
    nodes.map((node) =>
      runHandoff(
        "genesis",
        "deal",
        "--config",
        node.config,
        "--spec",
        "spec.json",
        "--output",
        `${node.name}.dealing.json`,
      ),
    ),
  );
  await runHandoff(
    "genesis",
    "finalize",
    "--spec",
    "spec.json",
    "--output",
    "genesis.json",
    ...nodes.map((node) => `${node.name}.dealing.json`),
  );
  for (const node of nodes) new Process(PROGRAM, ["node", "--config", node.config]);
  await Promise.all(
    nodes.map((node) =>
      waitUntil(`${node.name} is ready`, () => getJson(`${node.url}/health/ready`)),
    ),
  );
  return { nodes, genesis: resolvePath("genesis.json") };
}

/**
 * Pays the owner of `node` from its own account, and waits until a checkpoint has the entry.
 * @param {Node} node
 * @param {number} amount
 */
export async function sendTransfer(node, amount) {
  const commit = await runHandoff(
    "transfer",
    "--node",
    node.url,
    "--owner-key",
    node.ownerKey,
    "--recipient",
    node.account,
    "--amount",
    amount,
  );
  await node.waitForPosition(commit.position);
  return commit;
}

/**
 * Commits `count` transfers of the owner of `node` in batches, and waits until a checkpoint has them.
 * @param {Node} node
 * @param {number} count
 */
export async function sendTransfers(node, count) {
  const genesis = parseGenesis(fs.readFileSync(resolvePath("genesis.json"), "utf8"));
  const domain = {
    chainId: computeChainId(genesis.spec.chain_name),
    genesisHash: computeGenesisHash(genesis),
  };
  const seed = Buffer.from(readJson(node.ownerKey).seeds[0], "hex");
  const transactions = Array.from({ length: count }, () =>
    signTransfer(domain, seed, { recipient: node.account, amount: 1n }),
  );
  const positions = (await new Client([node.url]).submitBatch(transactions)).map((result) => {
    if (result.status === "rejected") throw result.reason;
    return result.value.position;
  });
  await node.waitForPosition(Math.max(...positions));
}

/**
 * Ends the current epoch with a `freeze-now` vote of each owner. The last vote may be refused.
 * @param {Node[]} nodes
 */
export async function forceHandoff(nodes) {
  const { epoch } = await nodes[0].getCheckpoint();
  await Promise.allSettled(
    nodes.map((node) =>
      runHandoff(
        "governance",
        "vote",
        "freeze-now",
        "--epoch",
        epoch,
        "--node",
        node.url,
        "--owner-key",
        node.ownerKey,
      ),
    ),
  );
  await Promise.all(nodes.map((node) => node.waitForEpoch(epoch + 1)));
}

/** @type {(url: string, body: string) => Promise<JsonResponse>} */
async function postJson(url, body) {
  const response = await fetch(url, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
  });
  return { status: response.status, body: await response.json() };
}

/**
 * Starts Anvil, and deploys the contract with `handoff-relayer deploy`.
 * @param {string} genesis
 * @param {Arguments} anvilOptions
 */
export async function startBridge(genesis, anvilOptions) {
  const port = await allocatePort();
  const url = `http://${HOST}:${port}`;
  const anvilPackage = `anvil-${process.platform}-${process.arch.replace("x64", "amd64")}`;
  new Process(getSourcePath(`node_modules/@foundry-rs/${anvilPackage}/bin/anvil`), [
    "--host",
    HOST,
    "--port",
    port,
    "--hardfork",
    "prague",
    "--quiet",
    "--cache-path",
    resolvePath("anvil"),
    ...anvilOptions,
  ]);
  /** @type {(method: string, ...params: Json[]) => Promise<Json>} */
  const callRpc = async (method, ...params) => {
    const { body } = await postJson(url, JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }));
    if (body.error) throw new Error(`${method} failed: ${JSON.stringify(body.error)}`);
    return body.result;
  };
  await waitUntil("Anvil listens", () => callRpc("eth_chainId").catch(() => undefined));
  const privateKey = generatePrivateKey();
  fs.writeFileSync(resolvePath("evm.key"), privateKey, { mode: 0o600 });
  await callRpc("anvil_setBalance", privateKeyToAddress(privateKey), toHex(10n ** 21n));
  const artifact = await new Process(process.execPath, [
    getSourcePath("contracts/dist/tools/artifact.js"),
  ]).exit;
  fs.writeFileSync(resolvePath("artifact.json"), artifact.stdout);
  const { abi } = JSON.parse(artifact.stdout);
  /** @param {Arguments} args */
  const startCommand = (...args) =>
    new Process(process.execPath, [
      getSourcePath("clients/relayer/dist/src/main.js"),
      ...args,
      "--key",
      "evm.key",
      "--genesis",
      genesis,
    ]);
  const deployment = await startCommand("deploy", "--rpc", url, "--artifact", "artifact.json").exit;
  if (deployment.exitCode !== 0)
    throw new Error(`deploy exited with ${deployment.exitCode}: ${deployment.stderr}`);
  const address = /** @type {`0x${string}`} */ (deployment.stdout.trim());
  const client = createPublicClient({ transport: createTransport(url), cacheTime: 0 });
  /** @type {(functionName: string, args?: readonly unknown[]) => Promise<Json>} */
  const readContract = (functionName, args = []) =>
    client.readContract({ abi, address, functionName, args });
  return {
    url,
    address,
    callRpc,
    readContract,
    getLatestEpoch: async () => Number((await readContract("progress"))[1]),
    /** @param {Arguments} options */
    startRelayer: (...options) =>
      startCommand("run", "--contract", address, "--poll-interval-ms", 300, ...options),
  };
}

/** @type {(relayer: Process, name: string) => Json[]} */
export function listEvents(relayer, name) {
  const events = relayer.stdout
    .split("\n")
    .slice(0, -1)
    .map((line) => JSON.parse(line));
  return events.filter(({ event }) => event === name);
}

/**
 * The exit code is 1 if the bug shows, and 2 after an exception.
 * @param {() => Promise<{ hasBug: boolean, evidence: string }>} runScenario
 */
export async function runTest(runScenario) {
  /** @type {(exitCode: number, ...values: unknown[]) => Promise<void>} */
  const exitProcess = async (exitCode, ...values) => {
    for (const { child } of processes) child.kill("SIGKILL");
    await Promise.allSettled([...processes].map(({ exit }) => exit));
    for (const name of [directory, witnessDirectory])
      fs.rmSync(name, { recursive: true, force: true });
    console.log(...values);
    process.exit(exitCode);
  };
  for (const event of ["SIGINT", "SIGTERM", "uncaughtException"])
    process.on(event, (cause) => exitProcess(2, "ERROR:", cause));
  try {
    const { hasBug, evidence } = await runScenario();
    await exitProcess(hasBug ? 1 : 0, `${hasBug ? "BUG" : "OK"}: ${evidence}`);
  } catch (error) {
    await exitProcess(2, "ERROR:", error);
  }
}
