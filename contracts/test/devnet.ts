/** Child processes that end with their test. `HANDOFF_BINARY` is the path of the binary. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";

export const BINARY = process.env.HANDOFF_BINARY ?? "";
const POLL_INTERVAL_MS = 100;
const WAIT_TIMEOUT_MS = 120_000;
export const TEST_OPTIONS = { timeout: 240_000 };

/** The processes' directories, which remain with their logs if a test of this process fails. */
const directories: string[] = [];
process.once("exit", (exitCode) => {
  if (exitCode !== 0) return;
  for (const directory of directories) rmSync(directory, { recursive: true });
});

export interface DevnetNode {
  api_url: string;
  pid: number;
  command: string[];
  data_directory: string;
  account: string;
  peer_address: string;
  owner_key: string;
}

export interface Devnet {
  directory: string;
  genesisPath: string;
  urls: string[];
  nodes: [DevnetNode, DevnetNode, DevnetNode, DevnetNode];
}

/** `condition` describes `isDone` in the error of a timeout. */
export async function waitUntil(
  condition: string,
  isDone: () => boolean | Promise<boolean>,
  timeoutMs = WAIT_TIMEOUT_MS,
): Promise<void> {
  const deadlineMs = performance.now() + timeoutMs;
  while (!(await isDone())) {
    assert.ok(performance.now() < deadlineMs, `waited ${timeoutMs} ms until ${condition}`);
    await setTimeout(POLL_INTERVAL_MS);
  }
}

/** Runs `program` in a new directory, and returns that once it contains `readinessFile`. */
export async function startProcess(
  context: TestContext,
  program: string,
  readinessFile: string,
  buildArguments: (directory: string) => string[],
): Promise<string> {
  const directory = mkdtempSync(join(tmpdir(), "handoff-test-"));
  const child = spawn(program, buildArguments(directory), {
    cwd: directory,
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  context.after(async () => {
    child.kill("SIGTERM");
    await exit;
  });
  directories.push(directory);
  await waitUntil(`${program} writes ${readinessFile}`, () => {
    assert.equal(child.exitCode ?? child.signalCode, null, `${program} exited at its start`);
    return existsSync(join(directory, readinessFile));
  });
  return directory;
}

export async function startDevnet(
  context: TestContext,
  options: string,
  churn = 0,
  program = BINARY,
): Promise<Devnet> {
  assert.ok(BINARY, "HANDOFF_BINARY must be the path of the handoff binary");
  const command = `devnet --validators 4 --churn ${churn} --directory . ${options}`;
  const directory = await startProcess(context, program, "devnet.json", () => command.split(" "));
  const manifestPath = join(directory, "devnet.json");
  const { nodes } = JSON.parse(readFileSync(manifestPath, "utf8")) as Pick<Devnet, "nodes">;
  const urls = nodes.map((node) => node.api_url);
  return { directory, genesisPath: join(directory, "genesis.json"), urls, nodes };
}

/** Runs `handoff` in the devnet's directory against its first node, and returns the output. */
export async function runCommand({ directory, nodes }: Devnet, command: string): Promise<string> {
  const env = { ...process.env, HANDOFF_NODE: nodes[0].api_url };
  const { stdout } = await promisify(execFile)(BINARY, command.split(" "), { cwd: directory, env });
  return stdout.trim();
}
