/** The runbook's removal of a validator and its emergency handoff, while a bridge follows. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { startEvm } from "./bridge.js";
import { TEST_OPTIONS, runCommand, startDevnet, waitUntil } from "./devnet.js";
import { artifact } from "./fixtures.js";
import { repeatOption } from "./providers.js";

const MAX_REMOVAL_DELAY_MS = 60_000;

interface Participation {
  validators: { account: string; vote_fraction: number | null }[];
}

test(
  "a bridge follows the removal of a validator that the record names",
  TEST_OPTIONS,
  async (context) => {
    const [devnet, evm] = await Promise.all([
      startDevnet(context, "--epoch-seconds 7200 --rate 500"),
      startEvm(context),
    ]);
    const anchor = ["--genesis", devnet.genesisPath];
    const address = await evm.deployContract(artifact, ...anchor);
    evm.startRelayer(
      address,
      await evm.createKeyFile(),
      ...anchor,
      ...repeatOption("--api", devnet.urls),
      ...repeatOption("--rpc", [evm.url]),
    );
    const readValidators = async () =>
      (JSON.parse(await runCommand(devnet, "participation --json")) as Participation).validators;
    const listSuspects = async () =>
      (await readValidators())
        .filter((validator) => (validator.vote_fraction ?? 1) < 0.5)
        .map((validator) => validator.account);

    const { pid, account } = devnet.nodes[3];
    process.kill(pid, "SIGSTOP");
    try {
      await waitUntil("the record names the validator", async () =>
        (await listSuspects()).includes(account),
      );
      assert.deepEqual(await listSuspects(), [account]);
      let lastVoteAtMs = 0;
      for (const proposal of [`remove --account ${account}`, "freeze-now --epoch 0"]) {
        for (const { owner_key: ownerKey } of devnet.nodes.slice(0, 3)) {
          lastVoteAtMs = performance.now();
          await runCommand(devnet, `governance vote ${proposal} --owner-key ${ownerKey}`);
        }
      }
      await waitUntil(
        "the contract is at epoch 1",
        async () => (await evm.readProgress(address)).latestEpoch === 1,
        MAX_REMOVAL_DELAY_MS,
      );
      context.diagnostic(
        `the bridge followed ${Math.round(performance.now() - lastVoteAtMs)} ms after the last vote`,
      );
      await runCommand(devnet, "wait --epoch 1");
      const accounts = (await readValidators()).map((validator) => validator.account);
      assert.deepEqual(
        accounts,
        devnet.nodes
          .slice(0, 3)
          .map((node) => node.account)
          .sort(),
      );
    } finally {
      process.kill(pid, "SIGCONT");
    }
  },
);
