import assert from "node:assert/strict";
import { test } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";

import * as handoff from "../src/index.js";
import { readVectorFile, transactionVectors } from "./fixtures.js";

interface Vectors {
  chain_id: string;
  entries: { entry: handoff.LogEntry; leaf: string }[];
  parameters: handoff.Genesis["spec"]["parameters"];
  genesis_hash: string;
}

const files = [
  "governance.json",
  "account_fee.json",
  "application.json",
  "operator.json",
  "suspension.json",
].map((name) => JSON.parse(readVectorFile(name)) as Vectors);
const seed = hexToBytes(transactionVectors.sender_seed);

test("withdrawals, owner changes and votes are signed and decoded", () => {
  for (const { chain_id, entries } of files) {
    for (const { entry, leaf } of entries) {
      assert.deepEqual(handoff.decodeLogEntry(chain_id, leaf), entry);
      const { transaction } = entry;
      assert.deepEqual(handoff.signTransaction(chain_id, seed, transaction.body), transaction);
    }
  }
});

test("an entry whose sender has chosen an integer of 2^53 or more is decoded exactly", () => {
  const [sender, epoch] = [handoff.deriveAccount(seed), String(2n ** 64n - 1n)];
  const proposals: handoff.Proposal[] = [
    { type: "freeze_now", epoch: String(2 ** 53) },
    { type: "drop", epoch, accounts: [sender] },
    {
      type: "set_parameters",
      changes: { epoch_duration_ms: epoch, block_interval_ms: 2 ** 53 - 1 },
    },
  ];
  const actions: handoff.Action[] = [
    { type: "withdraw", epoch },
    ...proposals.map((proposal) => ({ type: "vote", proposal }) as const),
  ];
  for (const action of actions) {
    const body = { sender, nonce: "1", expires_at_ms: 1, action };
    const encodedBody = Buffer.from(handoff.encodeTransactionBody(body)).toString("hex");
    // The position, epoch, time and signature are zeros, and the outcome is `insufficient_balance`.
    const leaf = `${"00".repeat(24)}${encodedBody}${"00".repeat(64)}0200`;
    assert.deepEqual(
      handoff.decodeLogEntry(transactionVectors.chain_id, leaf).transaction.body,
      body,
    );
  }
});

test("a proposal with repeated accounts or a fixed parameter is not signed", () => {
  const sender = handoff.deriveAccount(seed);
  const proposals: handoff.Proposal[] = [
    { type: "remove", accounts: [sender, sender] },
    { type: "set_parameters", changes: { max_expiry_ms: 1000 } as handoff.ParameterChanges },
  ];
  for (const proposal of proposals) {
    const action = { type: "vote", proposal } as const;
    const body = { sender, nonce: "0", expires_at_ms: 1, action };
    assert.throws(() => handoff.signTransaction(transactionVectors.chain_id, seed, body), {
      code: "malformed",
    });
  }
});

test("the genesis hash covers the fees and the join approval", () => {
  const genesis = handoff.parseGenesis(readVectorFile("genesis.json"));
  for (const vectors of files) {
    genesis.spec.parameters = vectors.parameters;
    assert.equal(handoff.computeGenesisHash(genesis), vectors.genesis_hash);
  }
});

test("a bound signature has the vector's bytes and id, and is valid only for its genesis", () => {
  const { chain_id, genesis_hash, id, transaction } = JSON.parse(
    readVectorFile("bound_signature.json"),
  ) as { chain_id: string; genesis_hash: string; id: string; transaction: handoff.Transaction };
  const domain = { chainId: chain_id, genesisHash: genesis_hash };
  assert.deepEqual(handoff.signTransaction(domain, seed, transaction.body), transaction);
  assert.equal(handoff.computeTransactionId(chain_id, transaction.body), id);
  const unbound = handoff.signTransaction(chain_id, seed, transaction.body);
  const domains = [domain, { ...domain, genesisHash: "00".repeat(32) }, chain_id];
  const verifyInEachDomain = (signed: handoff.Transaction) =>
    domains.map((other) => handoff.hasValidSignature(other, signed));
  assert.deepEqual(verifyInEachDomain(transaction), [true, false, false]);
  assert.deepEqual(verifyInEachDomain(unbound), [true, true, true]);
});
