/** The `claim` function of `docs/integrators/bridges.md`, compiled from that page. */

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { describeEpoch } from "@handoff/client";

import { buildAdvanceCall, buildTransferAtCall, buildTrustAnchor } from "../relayer/calldata.js";
import { compileContract } from "../tools/compiler.js";
import { DeployedContract } from "../tools/evm.js";
import { NOW_MS, assertRevert, getReceipt, readValue } from "./fixtures.js";
import { createAnchor, createFirstEpoch, signCheckpoint } from "./forks.js";

const MANUAL = readFileSync(
  new URL("../../../docs/integrators/bridges.md", import.meta.url),
  "utf8",
);
const BRIDGE_SOURCE = `// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.28;

import "../src/HandoffLightClient.sol";

contract Bridge {
    HandoffLightClient LIGHT_CLIENT;
    bytes32 immutable DEPOSIT_ACCOUNT;
    mapping(bytes32 => bool) isClaimed;
    uint256 public payoutCount;

    constructor(bytes32 account) { DEPOSIT_ACCOUNT = account; }
    function replaceLightClient(TrustAnchor calldata anchor) external { LIGHT_CLIENT = new HandoffLightClient(anchor); }
    function advanceCheckpoint(SignedCheckpoint calldata signed, bytes32[] calldata proof) external { LIGHT_CLIENT.advanceCheckpoint(signed, proof); }
    function parseAddress(bytes memory text) private pure returns (address) { return address(bytes20(text)); }
    function mint(address, uint128) private { ++payoutCount; }
    ${/```solidity\n(function claim.*?)```/s.exec(MANUAL)?.[1] ?? ""}
}`;
const BASE_LEAF = Buffer.from(getReceipt("transfer_epoch_2").leaf, "hex");
const NONCE_OFFSET = 56;
const RECIPIENT_OFFSET = 73;
const TRANSFERRED_OUTCOME = "00";
/** The outcome of a transfer that created its recipient, for an account fee of 1. */
const ACCOUNT_CREATED_OUTCOME = `0601${"00".repeat(15)}`;

const hashHex = (hex: string) => createHash("sha256").update(hex, "hex").digest("hex");

/** Only `nonce` changes the transaction's body. `fillByte` changes the epoch, time and signature. */
function buildLeaf(position: number, nonce: number, fillByte: number, outcome: string): string {
  const leaf = Buffer.from(BASE_LEAF).fill(fillByte, 8, 24);
  leaf.subarray(-65, -1).fill(fillByte);
  leaf.writeBigUInt64LE(BigInt(position));
  leaf.writeBigUInt64LE(BigInt(nonce), NONCE_OFFSET);
  return leaf.subarray(0, -1).toString("hex") + outcome;
}

/** Gives `bridge` a new light client, and returns the claims of a log of two deposits. */
async function startHistory(
  bridge: DeployedContract,
  nonces: [number, number],
  fillByte: number,
  firstOutcome = TRANSFERRED_OUTCOME,
) {
  const epoch = createFirstEpoch(NOW_MS);
  const args = [buildTrustAnchor(createAnchor(epoch))];
  await bridge.sendCall({ functionName: "replaceLightClient", args }, NOW_MS);
  const left = buildLeaf(0, nonces[0], fillByte, firstOutcome);
  const right = buildLeaf(1, nonces[1], fillByte, TRANSFERRED_OUTCOME);
  const [leftHash, rightHash] = [hashHex(`00${left}`), hashHex(`00${right}`)];
  const checkpoint = signCheckpoint(epoch, 1, 2, hashHex(`01${leftHash}${rightHash}`));
  await bridge.sendCall(buildAdvanceCall(describeEpoch(epoch.message), checkpoint, []), NOW_MS);
  const buildClaim = (leaf: string, sibling: string) => ({
    ...buildTransferAtCall({ leaf, prefix: { log_size: 2, proof: [sibling] } }),
    functionName: "claim",
  });
  return [buildClaim(left, rightHash), buildClaim(right, leftHash)] as const;
}

function deployBridge(): Promise<DeployedContract> {
  const account = `0x${BASE_LEAF.toString("hex", RECIPIENT_OFFSET, RECIPIENT_OFFSET + 32)}`;
  return DeployedContract.deploy(compileContract("Bridge", "test", BRIDGE_SOURCE), [account]);
}

test("the documented bridge pays each deposit once after a recovery reassigns positions", async () => {
  const bridge = await deployBridge();
  const [lostClaim] = await startHistory(bridge, [1, 2], 1);
  await bridge.sendCall(lostClaim, NOW_MS);

  const [newClaim, resubmittedClaim] = await startHistory(bridge, [3, 1], 2);
  await bridge.sendCall(newClaim, NOW_MS);
  for (const claim of [newClaim, resubmittedClaim]) await assertRevert(bridge, claim, "revert");
  assert.equal(await readValue(bridge, "payoutCount"), 2n);
});

test("the documented bridge pays a deposit once if only its lost entry paid an account fee", async () => {
  const bridge = await deployBridge();
  const [lostClaim] = await startHistory(bridge, [1, 2], 1, ACCOUNT_CREATED_OUTCOME);
  await bridge.sendCall(lostClaim, NOW_MS);

  const [, resubmittedClaim] = await startHistory(bridge, [3, 1], 1, ACCOUNT_CREATED_OUTCOME);
  await assertRevert(bridge, resubmittedClaim, "revert");
  assert.equal(await readValue(bridge, "payoutCount"), 1n);
});
