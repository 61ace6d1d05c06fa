/** The runbook's recovery with a loss on a devnet, with contracts on Anvil. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { cpSync, existsSync, readFileSync, renameSync, rmSync } from "node:fs";
import { dirname, join } from "node:path";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";

import { NodeClient, createTrustedState, decodeCheckpoint, parseGenesis } from "@handoff/client";
import type { Address } from "viem";

import {
  type ContractCall,
  buildTransferAtCall,
  buildTransferCall,
  encodeCall,
} from "../relayer/calldata.js";
import { fetchAdvanceCall, fetchSigner } from "../relayer/resume.js";
import { startEvm } from "./bridge.js";
import {
  BINARY,
  type Devnet,
  type DevnetNode,
  TEST_OPTIONS,
  runCommand,
  startDevnet,
  waitUntil,
} from "./devnet.js";
import { SUPPORTED_ARTIFACTS, artifact } from "./fixtures.js";
import { repeatOption } from "./providers.js";

interface Plan {
  plan_hash: string;
  first_trusted_epoch: number;
}

const getBackupPath = ({ data_directory }: DevnetNode) => `${data_directory}.backup`;

async function stopNodes({ nodes }: Devnet): Promise<void> {
  const isRunning = ({ pid }: DevnetNode) => existsSync(`/proc/${pid}/fd/0`);
  for (const { pid } of nodes.filter(isRunning)) process.kill(pid, "SIGTERM");
  await waitUntil("every node has exited", () => !nodes.some(isRunning));
}

async function startNodes(context: TestContext, devnet: Devnet): Promise<void> {
  for (const node of devnet.nodes) {
    const child = spawn(BINARY, node.command.slice(1), { stdio: "ignore" });
    context.after(() => child.kill("SIGKILL"));
    node.pid = Number(child.pid);
  }
  await runCommand(devnet, "wait");
}

/** Replaces each data directory with its backup, and applies the plan of all nodes' reports. */
async function recoverFromBackups({ directory, nodes }: Devnet): Promise<Plan> {
  const runRecover = (node: DevnetNode, ...args: string[]) =>
    promisify(execFile)(BINARY, ["recover", ...args], { cwd: dirname(node.data_directory) });
  const getReportPath = ({ account }: DevnetNode) => join(directory, `${account}.json`);
  for (const node of nodes) {
    rmSync(node.data_directory, { recursive: true });
    renameSync(getBackupPath(node), node.data_directory);
    await runRecover(node, "report", "--output", getReportPath(node));
  }
  const reports = nodes.map(getReportPath);
  const plan = JSON.parse(
    (await runRecover(nodes[0], "plan", "--json", ...reports)).stdout,
  ) as Plan;
  for (const node of nodes)
    await runRecover(node, "apply", "--accept-loss", "--plan-hash", plan.plan_hash, ...reports);
  return plan;
}

test(
  "after a recovery with a loss, only a contract with the lost log stops following",
  TEST_OPTIONS,
  async (context) => {
    const [devnet, evm] = await Promise.all([
      startDevnet(context, "--epoch-seconds 7200 --rate 0"),
      startEvm(context),
    ]);
    const node = new NodeClient(devnet.nodes[0].api_url);
    const genesis = createTrustedState(parseGenesis(readFileSync(devnet.genesisPath, "utf8")));
    const anchor = ["--genesis", devnet.genesisPath];
    const current = await evm.deployContract(artifact, ...anchor);
    const released = await evm.deployContract(SUPPORTED_ARTIFACTS["0.5.0"], ...anchor);
    const forked = await evm.deployContract(artifact, ...anchor);
    const simulateCall = (address: Address, call: ContractCall) =>
      evm.rpc.call({ to: address, data: encodeCall(call) });
    const startRelayer = async (address: Address) =>
      evm.startRelayer(
        address,
        await evm.createKeyFile(),
        ...anchor,
        ...repeatOption("--api", devnet.urls),
        ...repeatOption("--rpc", [evm.url]),
      );
    const sendDeposit = async (reference: string) => {
      const options = `--recipient ${devnet.nodes[0].account} --amount 1 --reference ${reference}`;
      const command = `transfer --owner-key owner.key ${options} --field position`;
      const position = Number(await runCommand(devnet, command));
      await runCommand(devnet, `receipt ${position} --output ${reference}.json`);
      const receipt = await node.getReceipt(position);
      const { epoch } = decodeCheckpoint(receipt.checkpoint.message);
      return { position, receipt, signer: await fetchSigner(node, genesis.current, epoch) };
    };
    type Deposit = Awaited<ReturnType<typeof sendDeposit>>;
    const fetchAdvance = async (address: Address, { signer, receipt }: Deposit) =>
      fetchAdvanceCall(node, signer, receipt.checkpoint, await evm.readLogSize(address));

    const kept = await sendDeposit("kept");
    await evm.sendCall(current, await fetchAdvance(current, kept));
    await evm.sendCall(released, buildTransferCall(kept.signer, kept.receipt));
    await stopNodes(devnet);
    for (const local of devnet.nodes)
      cpSync(local.data_directory, getBackupPath(local), { recursive: true });
    await startNodes(context, devnet);
    const lost = await sendDeposit("lost");
    await evm.sendCall(forked, await fetchAdvance(forked, lost));
    await stopNodes(devnet);
    const { first_trusted_epoch } = await recoverFromBackups(devnet);
    await startNodes(context, devnet);
    await runCommand(devnet, `wait --epoch ${first_trusted_epoch}`);
    const replacement = await sendDeposit("replacement");
    assert.equal(replacement.position, lost.position);
    assert.ok("generation" in replacement.receipt, "the receipt names no generation");
    const [handoff] = await node.getHandoffs(first_trusted_epoch, 1);
    assert.ok(handoff && "generation_preimage" in handoff, "the statement names no generation");

    for (const address of [current, released]) {
      await startRelayer(address);
      await waitUntil(
        `the contract is at epoch ${first_trusted_epoch}`,
        async () => (await evm.readProgress(address)).latestEpoch === first_trusted_epoch,
      );
    }
    await simulateCall(released, buildTransferCall(replacement.signer, replacement.receipt));
    const logSize = replacement.position + 1;
    await waitUntil(
      "the relayer has stored the recovered log",
      async () => (await evm.readLogSize(current)) === logSize,
    );
    const recoveredReceipt = await node.getPrefixReceipt(replacement.position, logSize);
    await simulateCall(current, buildTransferAtCall(recoveredReceipt));
    const lostClaim = buildTransferAtCall({
      leaf: lost.receipt.leaf,
      prefix: { log_size: logSize, proof: lost.receipt.proof },
    });
    await assert.rejects(simulateCall(current, lostClaim));

    await simulateCall(forked, lostClaim);
    await assert.rejects(simulateCall(forked, buildTransferAtCall(recoveredReceipt)));
    assert.equal(await (await startRelayer(forked)).exitCode, 7);
    await assert.rejects(simulateCall(forked, lostClaim));
    await stopNodes(devnet);
  },
);
