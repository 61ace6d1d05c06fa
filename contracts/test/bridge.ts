/** An Anvil node, and the relayer program as a child process. */

import assert from "node:assert/strict";
import { type ChildProcess, execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { type RequestListener, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import type { TestContext } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import {
  type Address,
  type PublicActions,
  type TestClient,
  type WalletActions,
  createTestClient,
  http,
  publicActions,
  walletActions,
} from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";

import { type ContractCall, RELAYER_ABI, encodeCall } from "../relayer/calldata.js";
import { waitUntil } from "./devnet.js";

const RELAYER_PATH = fileURLToPath(
  new URL("../../../clients/relayer/dist/src/main.js", import.meta.url),
);
const ANVIL_PACKAGE = `@foundry-rs/anvil-${process.platform}-${process.arch.replace("x64", "amd64")}`;

export interface RelayerEvent {
  event: string;
  call?: string;
  nonce?: number;
  error?: string;
}

export interface RelayerProcess {
  events: RelayerEvent[];
  exitCode: Promise<unknown>;
  kill: () => Promise<unknown>;
}

function startProcess(
  context: TestContext,
  path: string,
  args: string[],
  onLine: (line: string) => void,
): Omit<RelayerProcess, "events"> {
  const child: ChildProcess = spawn(path, args, { stdio: ["ignore", "pipe", "inherit"] });
  assert.ok(child.stdout);
  createInterface(child.stdout).on("line", onLine);
  const exitCode = once(child, "close").then(([code]: unknown[]) => code);
  const kill = () => {
    child.kill("SIGKILL");
    return exitCode;
  };
  context.after(kill);
  return { exitCode, kill };
}

export async function startServer(
  context: TestContext,
  listener: RequestListener,
): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export function runRelayerCommand(...args: string[]): Promise<{ stdout: string }> {
  return promisify(execFile)(process.execPath, [RELAYER_PATH, ...args]);
}

export async function startEvm(context: TestContext, ...anvilOptions: string[]) {
  const directory = mkdtempSync(join(tmpdir(), "handoff-relayer-"));
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  let host: string | undefined;
  const anvilPath = fileURLToPath(import.meta.resolve(`${ANVIL_PACKAGE}/bin/anvil`));
  startProcess(
    context,
    anvilPath,
    [..."--host 127.0.0.1 --port 0 --hardfork prague".split(" "), ...anvilOptions],
    (line) => {
      host ??= /^Listening on (.*)$/.exec(line)?.[1];
    },
  );
  await waitUntil("Anvil listens", () => host !== undefined);
  const url = `http://${String(host)}`;
  const rpc: TestClient<"anvil"> & PublicActions & WalletActions = createTestClient({
    mode: "anvil",
    transport: http(url),
    cacheTime: 0,
  })
    .extend(publicActions)
    .extend(walletActions);

  let fileCount = 0;
  function writeFile(content: string): string {
    const path = join(directory, `file-${++fileCount}`);
    writeFileSync(path, content, { mode: 0o600 });
    return path;
  }

  async function createKeyFile(): Promise<string> {
    const key = generatePrivateKey();
    await rpc.setBalance({ address: privateKeyToAddress(key), value: 10n ** 20n });
    return writeFile(key);
  }

  async function deployContract(artifact: object, ...anchorOptions: string[]): Promise<Address> {
    const options = [
      "--rpc",
      url,
      "--key",
      await createKeyFile(),
      "--artifact",
      writeFile(JSON.stringify(artifact)),
    ];
    return (
      await runRelayerCommand("deploy", ...options, ...anchorOptions)
    ).stdout.trim() as Address;
  }

  async function readProgress(address: Address) {
    const [, latestEpoch, trustedAtMs] = await rpc.readContract({
      abi: RELAYER_ABI,
      address,
      functionName: "progress",
    });
    return { latestEpoch: Number(latestEpoch), trustedAtMs: Number(trustedAtMs) };
  }

  async function readLogSize(address: Address): Promise<number> {
    const [, , logSize] = await rpc.readContract({
      abi: RELAYER_ABI,
      address,
      functionName: "checkpoint",
    });
    return Number(logSize);
  }

  /** Sends `call` from one of Anvil's accounts, and waits until it is mined. */
  async function sendCall(address: Address, call: ContractCall): Promise<void> {
    const [account = null] = await rpc.getAddresses();
    const hash = await rpc.sendTransaction({
      account,
      chain: null,
      to: address,
      data: encodeCall(call),
    });
    await rpc.waitForTransactionReceipt({ hash, pollingInterval: 100 });
  }

  function startRelayer(address: Address, keyPath: string, ...options: string[]): RelayerProcess {
    const events: RelayerEvent[] = [];
    const args = [
      RELAYER_PATH,
      "run",
      "--contract",
      address,
      "--key",
      keyPath,
      "--poll-interval-ms",
      "200",
      ...options,
    ];
    return {
      events,
      ...startProcess(context, process.execPath, args, (line) =>
        events.push(JSON.parse(line) as RelayerEvent),
      ),
    };
  }

  return {
    url,
    rpc,
    writeFile,
    createKeyFile,
    deployContract,
    readProgress,
    readLogSize,
    sendCall,
    startRelayer,
  };
}
