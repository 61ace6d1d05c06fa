import assert from "node:assert/strict";
import { test } from "node:test";

import { VerificationError } from "@handoff/client";
import { stringToHex } from "viem";

import {
  getItem,
  logVectors,
  readVectorFile,
  signatureVectors,
} from "@handoff/client/test-vectors";
import { encodePoints } from "../relayer/calldata.js";
import { compileContract } from "../tools/compiler.js";
import { DeployedContract } from "../tools/evm.js";

/** These signatures have no uncompressed form, so only the relayer can see them. */
const UNDECODABLE_REASONS = /not on the curve|compression flag|not reduced/;

const harness = await DeployedContract.deploy(compileContract("LibraryHarness", "test"), []);

async function callHarness(functionName: string, ...args: unknown[]): Promise<unknown> {
  return (await harness.sendCall({ functionName, args }, 0)).value;
}

function verifySignature(
  vector: (typeof signatureVectors)[number],
  points: string,
): Promise<unknown> {
  return callHarness(
    "verifySignature",
    `0x${vector.chain_id}`,
    vector.epoch,
    `0x${vector.message}`,
    points,
  );
}

for (const vector of signatureVectors) {
  test(`signature: ${vector.reason}`, async () => {
    const encodeVector = () => encodePoints(vector.group_key, vector.signature);
    if (vector.is_valid) {
      assert.equal(await verifySignature(vector, encodeVector()), `0x${vector.group_key}`);
    } else if (UNDECODABLE_REASONS.test(vector.reason)) {
      assert.throws(encodeVector, VerificationError);
    } else {
      await assert.rejects(verifySignature(vector, encodeVector()), {
        errorName: "InvalidSignature",
      });
    }
  });
}

test("a change to any word of the uncompressed points is refused", async () => {
  const vector = getItem(signatureVectors, 0);
  const points = encodePoints(vector.group_key, vector.signature);
  for (let word = 0n; word < 20n; word++) {
    for (const bit of [0n, 255n]) {
      const modified = `0x${(BigInt(points) ^ (1n << (256n * word + bit))).toString(16).padStart(1280, "0")}`;
      await assert.rejects(verifySignature(vector, modified), { errorName: "InvalidSignature" });
    }
  }
  for (const resized of [points.slice(0, -2), `${points}00`]) {
    await assert.rejects(verifySignature(vector, resized), { errorName: "Malformed" });
  }
});

test("inclusion proofs lead to their roots", async () => {
  for (const { position, log_size, log_root, proof } of logVectors.proofs) {
    const args = [
      `0x${getItem(logVectors.entries, position).leaf}`,
      proof.map((hash) => `0x${hash}`),
      log_size,
    ];
    await callHarness("verifyInclusion", ...args, `0x${log_root}`);
    await assert.rejects(callHarness("verifyInclusion", ...args, `0x${logVectors.chain_id}`), {
      errorName: "InvalidInclusionProof",
    });
  }
});

test("only successful transfers parse", async () => {
  const { entries } = JSON.parse(readVectorFile("account_fee.json")) as typeof logVectors;
  for (const { entry, leaf } of [...logVectors.entries, ...entries]) {
    const { sender, action } = entry.transaction.body;
    const result = callHarness("parseTransfer", `0x${leaf}`);
    if (action.type !== "transfer" || entry.outcome !== "success") {
      await assert.rejects(result, { errorName: "NotTransferred" });
      continue;
    }
    assert.deepEqual(await result, {
      position: BigInt(entry.position),
      epoch: BigInt(entry.epoch),
      timestampMs: BigInt(entry.timestamp_ms),
      sender: `0x${sender}`,
      recipient: `0x${action.recipient}`,
      amount: BigInt(action.amount),
      referenceText: stringToHex(action.reference),
    });
  }
  // The contract returns the reference as bytes, so it does not validate UTF-8.
  for (const { reason, leaf } of logVectors.malformed_leaves.filter(
    ({ reason }) => !reason.includes("UTF-8"),
  )) {
    await assert.rejects(
      callHarness("parseTransfer", `0x${leaf}`),
      { errorName: "NotTransferred" },
      reason,
    );
  }
});
