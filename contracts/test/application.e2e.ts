/** Runs the TypeScript SDK against a devnet of the key-value example, which lies beside `HANDOFF_BINARY`. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

import * as handoff from "@handoff/client";

import { BINARY, TEST_OPTIONS, startDevnet, waitUntil } from "./devnet.js";

const [PUT_TAG, DELETE_TAG] = [0, 1];
const WORK_PER_OPERATION = 128;

function encodeCount(count: number): Buffer {
  const bytes = Buffer.alloc(4);
  bytes.writeUInt32LE(count);
  return bytes;
}

/** Each operation is its tag and its strings. */
function encodeWrite(operations: [number, ...string[]][]): handoff.ApplicationOptions {
  const parts = operations.flatMap(([tag, ...texts]) => [
    Buffer.of(tag),
    ...texts.flatMap((text) => [encodeCount(Buffer.byteLength(text)), Buffer.from(text)]),
  ]);
  const data = Buffer.concat([encodeCount(operations.length), ...parts]);
  return { data, work: WORK_PER_OPERATION * operations.length };
}

test(
  "a write's result and the resulting state verify after a handoff",
  TEST_OPTIONS,
  async (context) => {
    const program = join(dirname(BINARY), "handoff-key-value");
    const devnet = await startDevnet(context, "--epoch-seconds 2 --rate 50", 0, program);
    const genesis = handoff.parseGenesis(readFileSync(devnet.genesisPath, "utf8"));
    const anchor = handoff.createTrustedState(genesis);
    const domain = { chainId: anchor.chain_id, genesisHash: handoff.computeGenesisHash(genesis) };
    const client = new handoff.Client(devnet.urls, domain);
    const { seeds } = JSON.parse(readFileSync(join(devnet.directory, "owner.key"), "utf8")) as {
      seeds: [string];
    };
    const seed = handoff.decodeHex("the seed", seeds[0]);
    const signWrite = (options: handoff.ApplicationOptions) =>
      handoff.signTransaction(
        domain,
        seed,
        handoff.buildApplicationBody(handoff.deriveAccount(seed), options),
      );

    const [key, value] = ["dossier/n° 1?", "v".repeat(8000)];
    const write = encodeWrite([
      [PUT_TAG, key, value],
      ...Array.from({ length: 7 }, (): [number, string, string] => [PUT_TAG, "b", value]),
      [DELETE_TAG, "b"],
    ]);
    const commit = await client.submitTransaction(signWrite(write));
    assert.deepEqual(commit.result, { code: 0, data: "0000" + "01".repeat(7) });
    await assert.rejects(client.submitTransaction(signWrite({ ...write, work: 0 })), /needs 1152/);
    assert.equal((await client.getStateValue(key)).value, value);

    await waitUntil("the next epoch starts", async () => {
      return (await client.getJson<{ epoch: number }>("/v1/epoch")).epoch > commit.epoch;
    });
    const lightClient = new handoff.LightClient(anchor, client);
    assert.deepEqual((await lightClient.fetchReceipt(commit.position)).entry.result, commit.result);
    assert.equal(
      (await lightClient.fetchStateValue(key, commit.position)).value,
      Buffer.from(value).toString("hex"),
    );
    assert.equal((await lightClient.fetchStateValue("b", commit.position)).value, null);
  },
);
