/** Runs the relayer against Anvil. `HANDOFF_COUNT` lengthens the runs that follow a devnet. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { chmodSync, readFileSync } from "node:fs";
import { dirname } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import {
  Client,
  LightClient,
  NodeClient,
  type Receipt,
  computeGenesisHash,
  createTrustedState,
  describeEpoch,
  parseGenesis,
} from "@handoff/client";
import { type Address, decodeFunctionData } from "viem";

import {
  RELAYER_ABI,
  type Signer,
  buildHandoffsCall,
  buildReceiptAtCall,
  buildReceiptCall,
  buildTrustAnchor,
  encodeCall,
} from "../relayer/calldata.js";
import { fetchAdvanceCall } from "../relayer/resume.js";
import { type RelayerProcess, runRelayerCommand, startEvm } from "./bridge.js";
import { BINARY, startDevnet, waitUntil } from "./devnet.js";
import {
  MAX_HANDOFF_GAS,
  SUPPORTED_ARTIFACTS,
  artifact,
  readReleasedArtifact,
} from "./fixtures.js";
import { createAnchor, createFirstEpoch, signCheckpoint, signHandoff } from "./forks.js";
import {
  VECTOR_GENESIS,
  listEvents,
  repeatOption,
  startForkBridge,
  startForkNode,
  startProxy,
} from "./providers.js";

const HANDOFF_COUNT = Number(process.env.HANDOFF_COUNT ?? 10);
/** The calldata and the check of a handoff that the contract already has. */
const MAX_SKIPPED_HANDOFF_GAS = 35_000n;
const HANDOFFS_TIMEOUT_MS = 60_000 + 6000 * HANDOFF_COUNT;
/** Each wait has a shorter timeout, whose error names its condition. */
const OPTIONS = { timeout: 2 * HANDOFFS_TIMEOUT_MS };

test(
  "contracts stay current through failed providers, a restart and a competitor",
  OPTIONS,
  async (context) => {
    const [{ genesisPath, urls }, evm] = await Promise.all([
      startDevnet(context, "--epoch-seconds 1 --rate 50 --remote-signers 1"),
      startEvm(context),
    ]);
    const genesisHash = computeGenesisHash(parseGenesis(readFileSync(genesisPath, "utf8")));
    const client = new Client(urls, { genesisHash });

    async function followChain(name: string, address: Address): Promise<void> {
      const waitForEpoch = (fraction: number) =>
        waitUntil(
          `the ${name} contract is at epoch ${fraction * HANDOFF_COUNT}`,
          async () => (await evm.readProgress(address)).latestEpoch >= fraction * HANDOFF_COUNT,
          HANDOFFS_TIMEOUT_MS,
        );
      const [api, rpc] = [
        await startProxy(context, String(urls[0])),
        await startProxy(context, evm.url),
      ];
      const providers = [
        ...repeatOption("--api", [api.url, String(urls[1])]),
        ...repeatOption("--rpc", [`${rpc.url}/?key=secret`, evm.url]),
      ];
      const startRelayer = (keyPath: string) =>
        evm.startRelayer(address, keyPath, "--genesis", genesisPath, ...providers);
      const waitForTransaction = async (relayer: RelayerProcess) => {
        const count = listEvents(relayer, "sent").length;
        await waitUntil(
          `a relayer of the ${name} contract sends a transaction`,
          () => listEvents(relayer, "sent").length > count,
        );
      };
      const keyPath = await evm.createKeyFile();
      const original = startRelayer(keyPath);
      await waitForEpoch(0.2);
      api.fail();
      rpc.fail();
      // An earlier transaction may be logged late, so only one after the failure counts.
      await waitUntil(
        "the relayer logs a failed provider",
        () => listEvents(original, "provider_failed").length > 0,
      );
      await waitForTransaction(original);
      await waitForEpoch(0.4);
      await original.kill();
      assert.doesNotMatch(JSON.stringify(original.events), /secret/);

      // A backlog of two handoffs accumulates while no relayer runs.
      const { latestEpoch } = await evm.readProgress(address);
      await waitUntil(
        "a backlog has accumulated",
        async () =>
          (await client.getJson<{ epoch: number }>("/v1/checkpoint")).epoch >= latestEpoch + 2,
      );
      const [restarted, competitor] = [
        startRelayer(keyPath),
        startRelayer(await evm.createKeyFile()),
      ];
      await Promise.all([
        waitForTransaction(restarted),
        waitForTransaction(competitor),
        waitForEpoch(0.8),
      ]);
      await competitor.kill();
      await waitForTransaction(restarted);
      await waitForEpoch(1);

      const light = new LightClient(
        createTrustedState(parseGenesis(readFileSync(genesisPath, "utf8"))),
        client,
      );
      await light.updateState();
      const verifyClaim = async (receipt: Receipt, signer: Signer) => {
        if (name === "0.5.0")
          return evm.rpc.call({ to: address, data: encodeCall(buildReceiptCall(signer, receipt)) });
        const node = new NodeClient(String(urls[1]));
        const storedLogSize = await evm.readLogSize(address);
        await evm.sendCall(
          address,
          await fetchAdvanceCall(node, signer, receipt.checkpoint, storedLogSize),
        );
        const claim = buildReceiptAtCall(
          await node.getPrefixReceipt(0, await evm.readLogSize(address)),
        );
        return evm.rpc.call({ to: address, data: encodeCall(claim) });
      };
      // On a busy host, the contract is never in the chain's newest epoch, which lasts one second.
      const claims = new Map<number, [Receipt, Signer]>();
      await waitUntil(`a receipt verifies in the ${name} contract`, async () => {
        const { receipt, state } = await light.fetchReceipt(0);
        claims.set(state.current.epoch, [receipt, state.current]);
        const claim = claims.get((await evm.readProgress(address)).latestEpoch);
        if (!claim) return false;
        return verifyClaim(...claim).then(
          () => true,
          () => false,
        );
      });
      await restarted.kill();

      const logs = await evm.rpc.getContractEvents({
        abi: RELAYER_ABI,
        address,
        eventName: "HandoffVerified",
        fromBlock: 0n,
        strict: true,
      });
      assert.deepEqual(
        logs.map(({ args }) => Number(args.epoch)),
        logs.map((_, index) => index + 1),
      );
      const receipts = await Promise.all(
        logs.map(({ transactionHash: hash }) => evm.rpc.getTransactionReceipt({ hash })),
      );
      let maxGas = 0;
      for (const { gasUsed, logs, transactionHash: hash } of receipts) {
        // A competitor may already have relayed the first handoffs of a batch.
        const { input } = await evm.rpc.getTransaction({ hash });
        const { args } = decodeFunctionData({ abi: RELAYER_ABI, data: input });
        const submittedCount = (args as readonly [readonly unknown[]])[0].length;
        const skippedCount = submittedCount - logs.length;
        assert.ok(
          gasUsed <=
            BigInt(MAX_HANDOFF_GAS * logs.length) + MAX_SKIPPED_HANDOFF_GAS * BigInt(skippedCount),
          `${logs.length} new and ${skippedCount} known handoffs used ${gasUsed} gas`,
        );
        if (submittedCount === 1) maxGas = Math.max(maxGas, Number(gasUsed));
      }
      const sentCount = [original, restarted, competitor].flatMap((relayer) =>
        listEvents(relayer, "sent"),
      ).length;
      context.diagnostic(
        `${name}: ${logs.length} handoffs, ${sentCount} transactions, at most ${maxGas} gas for a single handoff`,
      );
    }

    await Promise.all(
      Object.entries(SUPPORTED_ARTIFACTS).map(async ([name, contractArtifact]) =>
        followChain(name, await evm.deployContract(contractArtifact, "--genesis", genesisPath)),
      ),
    );
  },
);

test(
  "an expired contract is replaced from a trusted hash, and a checkpoint renews trust",
  OPTIONS,
  async (context) => {
    const [{ genesisPath, urls }, evm] = await Promise.all([
      startDevnet(context, "--epoch-seconds 3600 --rate 50"),
      startEvm(context),
    ]);
    const genesis = createTrustedState(parseGenesis(readFileSync(genesisPath, "utf8")));
    const ageState = (periodCount: number) =>
      evm.writeFile(
        JSON.stringify({
          ...genesis,
          trusted_at_ms: genesis.trusted_at_ms - periodCount * genesis.trusting_period_ms,
        }),
      );
    const startRelayer = async (address: Address) =>
      evm.startRelayer(
        address,
        await evm.createKeyFile(),
        "--rpc",
        evm.url,
        "--genesis",
        genesisPath,
        ...repeatOption("--api", urls),
      );

    const renewed = await evm.deployContract(artifact, "--state", ageState(0.75));
    const abandoned = await evm.deployContract(artifact, "--state", ageState(0.75));
    const relayer = await startRelayer(renewed);
    await waitUntil(
      "a checkpoint renews the trust",
      async () => (await evm.readProgress(renewed)).trustedAtMs >= genesis.trusted_at_ms,
    );
    await relayer.kill();
    await evm.rpc.increaseTime({ seconds: (0.3 * genesis.trusting_period_ms) / 1000 });
    await evm.rpc.mine({ blocks: 1 });
    assert.equal(await (await startRelayer(abandoned)).exitCode, 7);

    const statePath = ageState(1);
    await assert.rejects(evm.deployContract(artifact, "--state", statePath), { code: 7 });
    const runHandoff = (...args: string[]) =>
      promisify(execFile)(BINARY, [...args, "--node", urls.join(",")], {
        cwd: dirname(genesisPath),
      });
    const trustedHash = (await runHandoff("trusted-hash", "--field", "trusted_hash")).stdout.trim();
    await runHandoff("light-client", "--state", statePath, "--trusted-hash", trustedHash, "--once");
    const replacement = await evm.deployContract(artifact, "--state", statePath);
    const { receipt, state } = await new LightClient(genesis, new Client(urls)).fetchReceipt(0);
    const data = encodeCall(buildReceiptCall(state.current, receipt));
    await evm.rpc.call({ to: replacement, data });
    await assert.rejects(evm.rpc.call({ to: abandoned, data }));
  },
);

test("a restarted relayer replaces its pending transaction", OPTIONS, async (context) => {
  const { evm, first, startRelayer, getLatestEpoch } = await startForkBridge(context);
  const epochs = [first, signHandoff(first)];
  const url = await startForkNode(context, epochs);
  await evm.rpc.setAutomine(false);
  const original = startRelayer([url]);
  await waitUntil("the relayer sends a transaction", () => listEvents(original, "sent").length > 0);
  await original.kill();
  epochs.push(...epochs.slice(1).map((signer) => signHandoff(signer)));
  const restarted = startRelayer([url], "--replacement-timeout-ms", "500");
  await waitUntil("the relayer replaces it", () => listEvents(restarted, "replaced").length > 0);
  await restarted.kill();
  await evm.rpc.mine({ blocks: 1 });
  assert.deepEqual(
    [await getLatestEpoch(), (await evm.rpc.getBlock()).transactions.length],
    [3, 1],
  );
});

test("nodes with invalid, old or no data cost no transaction", OPTIONS, async (context) => {
  const { first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(context);
  const second = signHandoff(first);
  const epochs = [first];
  const chains = [
    [first, { ...signHandoff(first), signature: second.signature }],
    [first, first],
    [],
    epochs,
  ];
  const relayer = startRelayer(
    await Promise.all(chains.map((chain) => startForkNode(context, chain))),
  );
  await waitUntil(
    "two invalid signatures are logged",
    () => relayer.events.filter(({ error }) => error?.includes("InvalidSignature")).length >= 2,
  );
  epochs.push(second);
  await waitUntil("the invalid conflict is logged", () =>
    relayer.events.some(({ error }) => error?.includes("reportConflictingHandoffs")),
  );
  assert.deepEqual(
    [await getLatestEpoch(), listEvents(relayer, "sent").length, await isHalted()],
    [2, 1, false],
  );
});

for (const [name, contractArtifact] of Object.entries(SUPPORTED_ARTIFACTS)) {
  test(
    `neither of two conflicting handoffs is relayed to the ${name} contract`,
    OPTIONS,
    async (context) => {
      const { first, startRelayer, getLatestEpoch, isHalted } = await startForkBridge(
        context,
        contractArtifact,
      );
      const second = signHandoff(first);
      const startNode = () => startForkNode(context, [first, second, signHandoff(second)]);
      assert.equal(await startRelayer([await startNode(), await startNode()]).exitCode, 7);
      assert.equal(await getLatestEpoch(), 2);
      assert.equal(await isHalted(), true);
    },
  );
}

for (const release of ["0.3.0", "6d5550b"] as const) {
  test(`the relayer refuses the contract of ${release}`, OPTIONS, async (context) => {
    const { evm, first, startRelayer } = await startForkBridge(context);
    const [oldArtifact, anchor] = [readReleasedArtifact(release), createAnchor(first)];
    await assert.rejects(
      evm.deployContract(oldArtifact, "--state", evm.writeFile(JSON.stringify(anchor))),
      { code: 2, stderr: /--artifact is not a light client of release 0\.5\.0 or later/ },
    );
    const [account = null] = await evm.rpc.getAddresses();
    const args = [buildTrustAnchor(anchor)];
    const hash = await evm.rpc.deployContract({ ...oldArtifact, account, chain: null, args });
    const { contractAddress } = await evm.rpc.waitForTransactionReceipt({
      hash,
      pollingInterval: 100,
    });
    const nodeUrl = await startForkNode(context, [first, signHandoff(first)]);
    const relayer = startRelayer([nodeUrl], "--contract", String(contractAddress));
    assert.deepEqual([await relayer.exitCode, listEvents(relayer, "sent")], [2, []]);
    assert.match(String(relayer.events[0]?.error), /not a light client of release 0\.5\.0/);
  });
}

test("conflicting checkpoints of two nodes halt the contract", OPTIONS, async (context) => {
  const { first, startRelayer, isHalted } = await startForkBridge(context);
  const urls = await Promise.all(
    [1, 2].map((logSize) => startForkNode(context, [first], signCheckpoint(first, 1, logSize))),
  );
  assert.deepEqual([await startRelayer(urls).exitCode, await isHalted()], [7, true]);
});

test("a fork that another account has relayed halts the contract", OPTIONS, async (context) => {
  const { evm, first, address, startRelayer, isHalted } = await startForkBridge(context);
  const second = signHandoff(first);
  const third = signHandoff(second);
  const fourth = signHandoff(third);
  const data = encodeCall(
    buildHandoffsCall(describeEpoch(first.message), [second, third, fourth, signHandoff(fourth)]),
  );
  const [account = null] = await evm.rpc.getAddresses();
  await evm.rpc.sendTransaction({ account, chain: null, to: address, data });
  const relayer = startRelayer([
    await startForkNode(context, [first, second, signHandoff(second)]),
  ]);
  assert.deepEqual([await relayer.exitCode, await isHalted()], [7, true]);
});

test("SIGTERM to `npm run relayer` stops the relayer", OPTIONS, async (context) => {
  const { evm, first, address } = await startForkBridge(context);
  const options = Object.entries({
    "--contract": address,
    "--key": await evm.createKeyFile(),
    "--genesis": VECTOR_GENESIS,
    "--rpc": evm.url,
    "--api": await startForkNode(context, [first]),
  }).flat();
  const npm = spawn("npm", ["run", "-s", "relayer", "--", "run", ...options], {
    cwd: new URL("../../..", import.meta.url),
    detached: true,
    stdio: ["ignore", "pipe", "inherit"],
  });
  // The relayer inherits the pipe, so `close` follows only its exit.
  let hasClosed = false;
  npm.on("close", () => (hasClosed = true));
  context.after(() => {
    if (!hasClosed) process.kill(-Number(npm.pid), "SIGKILL");
  });
  await once(npm.stdout, "data");
  npm.kill("SIGTERM");
  await waitUntil("the relayer has exited", () => hasClosed);
});

test("invalid input is refused, and the key is never printed", OPTIONS, async (context) => {
  const { evm, address } = await startForkBridge(context);
  const options = [
    "run",
    "--rpc",
    evm.url,
    "--api",
    evm.url,
    "--contract",
    address,
    "--genesis",
    VECTOR_GENESIS,
  ];
  await assert.rejects(runRelayerCommand(...options, "--key", evm.writeFile("f".repeat(64))), {
    code: 2,
    stderr: "error: --key must name a file with a secp256k1 private key as 64 hex digits\n",
  });
  const publicPath = evm.writeFile("f".repeat(64));
  chmodSync(publicPath, 0o644);
  await assert.rejects(runRelayerCommand(...options, "--key", publicPath), {
    code: 2,
    stderr: /--key has mode 644/,
  });
  // The group may read only a file of root.
  chmodSync(publicPath, 0o440);
  await assert.rejects(runRelayerCommand(...options, "--key", publicPath), {
    code: 2,
    stderr: process.getuid?.() === 0 ? /--key must name a file/ : /--key has mode 440/,
  });
  await assert.rejects(runRelayerCommand(...options), { code: 2, stderr: /--key is required/ });
  await assert.rejects(runRelayerCommand(...options, "--max-fee-gwei", "0"), {
    code: 2,
    stderr: /--max-fee-gwei is 0/,
  });
  const otherChain = { ...createAnchor(createFirstEpoch(Date.now())), chain_id: "11".repeat(32) };
  const otherAddress = await evm.deployContract(
    artifact,
    "--state",
    evm.writeFile(JSON.stringify(otherChain)),
  );
  await assert.rejects(
    runRelayerCommand(...options, "--contract", otherAddress, "--key", await evm.createKeyFile()),
    { code: 2, stderr: /follows chain 1111/ },
  );
});
