import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { test } from "node:test";

import { hexToBytes } from "@noble/hashes/utils.js";

import * as handoff from "../src/index.js";
import { transactionVectors } from "./fixtures.js";

const { chain_id: chainId } = transactionVectors;
const seed = hexToBytes(transactionVectors.sender_seed);
const account = handoff.deriveAccount(seed);
const signAction = (action: handoff.Action) =>
  handoff.signTransaction(chainId, seed, handoff.buildBody(account, action));

test("an owner's action inside an operation is not signed", () => {
  const actions: handoff.Action[] = [
    { type: "leave" },
    { type: "transfer", recipient: account, amount: "1", reference: "" },
    { type: "set_operator", operator: null },
    { type: "vote", proposal: { type: "admit", account, stake: "1" } },
    { type: "operate", account, action: { type: "set_address", address: "node.example:1" } },
  ];
  for (const action of actions)
    assert.throws(() => signAction({ type: "operate", account, action }), /needs the owner key/);
});

test("metadata above its limits or with a control character is not signed", () => {
  for (const [name, contact, expected] of [
    ["é".repeat(33), "", /name has 66 bytes, above the limit of 64/],
    ["", "a".repeat(129), /contact has 129 bytes, above the limit of 128/],
    ["a\n", "", /name contains U\+000A/],
    ["", "\u202e", /contact contains U\+202E/],
    ["\ud800", "", /name contains U\+D800/],
  ] as const) {
    const action = { type: "set_metadata", name, contact } as const;
    assert.throws(() => signAction(action), expected);
    assert.throws(() => signAction({ type: "operate", account, action }), expected);
  }
});

test("only the sender's external signature of the same body and domain is attached", () => {
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const sender = publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  const body = handoff.buildBody(sender, { type: "set_operator", operator: account });
  const boundDomain = { chainId, genesisHash: "ab".repeat(32) };
  for (const [domain, otherDomain] of [
    [chainId, boundDomain],
    [boundDomain, chainId],
  ] as const) {
    const signature = sign(null, handoff.computeSigningMessage(domain, body), privateKey);
    const transaction = handoff.attachSignature(domain, body, signature);
    assert.deepEqual(transaction.body, body);
    assert.ok(handoff.hasValidSignature(domain, transaction));
    for (const attach of [
      () => handoff.attachSignature(otherDomain, body, signature),
      () => handoff.attachSignature(domain, { ...body, nonce: "0" }, signature),
      () => handoff.attachSignature(domain, body, signature.subarray(1)),
    ])
      assert.throws(attach, { code: "malformed" });
  }
});
