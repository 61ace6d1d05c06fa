/** Runs the commands of `docs/integrators/bridges.md` against a devnet of the binary in `HANDOFF_BINARY`. */

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";

import * as handoff from "@handoff/client";
import { stringToHex } from "viem";

import { fetchNextHandoffsCall } from "../relayer/index.js";
import type { EvmReport } from "../tools/verify.js";
import { BINARY, TEST_OPTIONS, startDevnet, waitUntil } from "./devnet.js";
import { MAX_HANDOFF_GAS, deployLightClient } from "./fixtures.js";

const ROOT_DIRECTORY = new URL("../../../", import.meta.url);

async function runScript<T>(name: string, ...args: string[]): Promise<T> {
  const { stdout } = await promisify(execFile)("npm", ["run", "--silent", name, "--", ...args], {
    cwd: ROOT_DIRECTORY,
  });
  return JSON.parse(stdout) as T;
}

async function startChain(context: TestContext) {
  const devnet = await startDevnet(context, "--epoch-seconds 2 --rate 50");
  const genesis = handoff.parseGenesis(readFileSync(devnet.genesisPath, "utf8"));
  const genesisHash = handoff.computeGenesisHash(genesis);
  return {
    ...devnet,
    genesisHash,
    anchor: handoff.createTrustedState(genesis),
    client: new handoff.Client(devnet.urls, { genesisHash }),
  };
}

test(
  "a transfer verifies two epochs later in TypeScript and in the EVM",
  TEST_OPTIONS,
  async (context) => {
    const { directory, genesisPath, genesisHash, urls, anchor, client } = await startChain(context);
    const apiOptions = urls.flatMap((url) => ["--api", url]);
    const chainOptions = [...apiOptions, "--genesis", genesisPath];

    const seed = new Uint8Array(32).fill(1);
    const [recipient, reference] = [handoff.deriveAccount(seed), "facture n° 42"];

    const transferOptions = ["--to", recipient, "--amount", "1000", "--reference", reference];
    const commit = await runScript<handoff.Commit>(
      "transfer",
      ...chainOptions,
      "--key",
      join(directory, "owner.key"),
      ...transferOptions,
    );
    assert.deepEqual(await client.getTransactionStatus(commit.id), {
      ...commit,
      status: "committed",
    });
    assert.equal((await client.getAccount(recipient)).balance, "1000");

    const overdraft = handoff.signTransfer(anchor.chain_id, seed, {
      recipient: anchor.chain_id,
      amount: 1001n,
    });
    const rejection = await client.submitTransaction(overdraft);
    assert.deepEqual(
      [rejection.id, rejection.outcome],
      [handoff.computeTransactionId(anchor.chain_id, overdraft.body), "rejected"],
    );
    await assert.rejects(
      client.submitTransaction({ ...overdraft, body: { ...overdraft.body, nonce: "0" } }),
      { code: "invalid_transaction" },
    );
    const expired = handoff.signTransfer(anchor.chain_id, seed, {
      recipient,
      amount: 1n,
      expiresAtMs: anchor.trusted_at_ms,
    });
    await assert.rejects(client.submitTransaction(expired), { code: "expired" });
    assert.equal(
      (
        await client.getTransactionStatus(
          handoff.computeTransactionId(anchor.chain_id, expired.body),
        )
      ).status,
      "expired",
    );

    const light = new handoff.LightClient(anchor, client);
    const early = await light.fetchReceipt(commit.position);
    const retiredEpoch = early.state.current.epoch;
    await waitUntil(
      "the light client is two epochs later",
      async () => (await light.updateState()).state.current.epoch >= retiredEpoch + 2,
    );
    assert.throws(() => handoff.verifyReceipt(light.getState(), early.receipt, Date.now()), {
      code: "retired_key",
    });
    for (const node of urls.map((url) => new handoff.Client([url]))) {
      const getEpoch = async () => (await node.getJson<{ epoch: number }>("/v1/checkpoint")).epoch;
      await waitUntil(
        "each node has a checkpoint two epochs later",
        async () => (await getEpoch()) >= retiredEpoch + 2,
      );
    }
    assert.deepEqual((await client.getLog(commit.position, 1)).entries, [early.entry]);
    assert.deepEqual(
      await new handoff.Client(urls.toReversed(), { genesisHash }).submitTransaction(
        early.entry.transaction,
      ),
      commit,
    );
    assert.equal((await light.fetchReceipt(rejection.position)).entry.outcome, "rejected");
    const genesisEpoch = await client.getJson<handoff.TrustedEpoch>("/v1/epochs/0");
    assert.equal(genesisEpoch.validator_set_hash, anchor.current.validator_set_hash);

    const { entry, checkpoint_epoch, evm } = await runScript<{
      entry: handoff.LogEntry;
      checkpoint_epoch: number;
      evm: EvmReport;
    }>("verify", ...chainOptions, "--position", String(commit.position), "--json");
    context.diagnostic(
      `gas: ${evm.handoff_gas.join(", ")} for the handoffs, ${evm.receipt_gas} for the receipt`,
    );
    assert.deepEqual([entry.id, entry], [commit.id, early.entry]);
    assert.ok(checkpoint_epoch >= commit.epoch + 2);
    assert.equal(evm.handoff_gas.length, checkpoint_epoch);
    assert.ok(Math.max(...evm.handoff_gas) <= MAX_HANDOFF_GAS);
    assert.deepEqual(evm.transfer, {
      position: String(commit.position),
      epoch: String(commit.epoch),
      timestampMs: String(entry.timestamp_ms),
      sender: `0x${entry.transaction.body.sender}`,
      recipient: `0x${recipient}`,
      amount: "1000",
      referenceText: stringToHex(reference),
    });

    // The Rust light client continues from the TypeScript state, and the command from its result.
    const statePath = join(directory, "state.json");
    writeFileSync(statePath, JSON.stringify(early.state));
    await promisify(execFile)(BINARY, [
      "light-client",
      "--state",
      statePath,
      "--node",
      urls.join(","),
      "--once",
    ]);
    const rustState = handoff.parseTrustedState(readFileSync(statePath, "utf8"));
    assert.ok(rustState.current.epoch >= checkpoint_epoch);
    const stateOptions = ["--state", statePath, "--position", String(commit.position)];
    assert.deepEqual(await runScript("verify", ...apiOptions, ...stateOptions), entry);

    const otherChain = runScript(
      "verify",
      ...apiOptions,
      "--genesis",
      "vectors/genesis.json",
      "--position",
      "0",
    );
    await assert.rejects(otherChain, { code: 1, stderr: /the proof is for chain|expired/ });
  },
);

test("a relayer resumes at genesis and at later epochs", TEST_OPTIONS, async (context) => {
  const { anchor, client } = await startChain(context);
  const contract = await deployLightClient(anchor);
  let callCount = 0;
  await waitUntil("three calls are relayed", async () => {
    const { value } = await contract.sendCall({ functionName: "progress", args: [] }, Date.now());
    const latestEpoch = Number((value as bigint[])[1]);
    assert.ok(latestEpoch >= callCount, `${callCount} calls reached epoch ${latestEpoch}`);
    if (callCount === 3) return true;
    const call = await client.runWithFailover(
      (node) => fetchNextHandoffsCall(node, anchor.current, latestEpoch),
      () => false,
    );
    if (call !== undefined) {
      await contract.sendCall(call, Date.now());
      callCount += 1;
    }
    return false;
  });
});

test("a deposit and a balance verify in TypeScript", TEST_OPTIONS, async (context) => {
  const { directory, genesisPath, urls, anchor, client } = await startChain(context);
  const light = new handoff.LightClient(anchor, client);
  const account = handoff.deriveAccount(new Uint8Array(32).fill(2));
  await assert.rejects(light.fetchBalance(account), { code: "not_found" });

  const poll = client.getAccountEntries(account, 0, 100, 30_000);
  const { position } = await runScript<handoff.Commit>(
    "transfer",
    ...urls.flatMap((url) => ["--api", url]),
    ...["--genesis", genesisPath, "--key", join(directory, "owner.key")],
    ...["--to", account, "--amount", "1000"],
  );
  assert.deepEqual((await poll).entries, [(await light.fetchReceipt(position)).entry]);
  assert.equal((await client.getBalance(account, position)).balance, "0");
  const proven = await light.fetchBalance(account, position);
  assert.deepEqual([proven.balance, proven.log_size > position], ["1000", true]);

  const proof = await client.getJson<handoff.BalanceProof>(`/v1/accounts/${account}/proof`);
  const flipLastDigit = (hex: string) => hex.slice(0, -1) + (hex.endsWith("0") ? "1" : "0");
  const changes: Partial<handoff.BalanceProof>[] = [
    { balance: "1001" },
    { account: flipLastDigit(account) },
    { page: proof.page + "00" },
    { branches: proof.branches.slice(1) },
    {
      branches: proof.branches.map((branch, index) =>
        index === 2 ? [...branch, account] : branch,
      ),
    },
    { manifest: flipLastDigit(proof.manifest) },
  ];
  for (const change of changes) {
    const forged = { ...proof, ...change };
    assert.throws(() => handoff.verifyBalance(light.getState(), forged, Date.now()), {
      code: "invalid_balance_proof",
    });
  }
});

test("a genesis that names an application has one hash in Rust and TypeScript", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "handoff-genesis-"));
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const runHandoff = (command: string) =>
    execFileSync(BINARY, command.split(" "), { cwd: directory, encoding: "utf8", stdio: "pipe" });
  const account = handoff.deriveAccount(new Uint8Array(32).fill(3));
  writeFileSync(join(directory, "balances.csv"), `${account},1\n`);
  const outputs = [
    "config init",
    "keys generate",
    `genesis register --chain-name a --account ${account} --stake 1 --address a.invalid:1 --output 0.json`,
    "genesis spec --chain-name a --application store/1 --balances balances.csv --output spec.json 0.json",
    "genesis deal --spec spec.json --output dealing.json",
    "genesis finalize --spec spec.json --output genesis.json dealing.json --field genesis_hash",
  ].map(runHandoff);
  const genesis = handoff.parseGenesis(readFileSync(join(directory, "genesis.json"), "utf8"));
  assert.equal(handoff.createTrustedState(genesis).current.statement_hash, outputs.at(-1)?.trim());
});
