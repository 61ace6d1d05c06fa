/** The checks of what a user types, before it is signed. */

import assert from "node:assert/strict";
import { test } from "node:test";

import {
  deriveAccount,
  formatChecksummedAccount,
  signTransaction,
  signTransfer,
} from "../src/index.js";

const [CHAIN_ID, SEED] = ["00".repeat(32), new Uint8Array(32).fill(1)];
/** The Rust tests assert the same pair. */
const [ACCOUNT, CHECKSUMMED_ACCOUNT] = [
  "ab".repeat(32),
  "handoff14w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w46h2at4w4s408hps",
];

test("a checksummed recipient is accepted unless it is mistyped", () => {
  assert.equal(formatChecksummedAccount(ACCOUNT), CHECKSUMMED_ACCOUNT);
  const signFor = (recipient: string) =>
    signTransfer(CHAIN_ID, SEED, { recipient, amount: 1n, nonce: 0n, expiresAtMs: 1 });
  const pastedForms = [`${CHECKSUMMED_ACCOUNT} \r`, CHECKSUMMED_ACCOUNT.replace("h", "H")];
  for (const form of [CHECKSUMMED_ACCOUNT, ...pastedForms]) {
    assert.deepEqual(signFor(form), signFor(ACCOUNT));
  }
  assert.throws(() => signFor(CHECKSUMMED_ACCOUNT.replace("4w", "w4")), /mistyped/);
});

test("only an address that a peer can dial is signed", () => {
  const signAddress = (address: string) =>
    signTransaction(CHAIN_ID, SEED, {
      sender: deriveAccount(SEED),
      nonce: "0",
      expires_at_ms: 1,
      action: { type: "set_address", address },
    });
  for (const address of ["localhost:1", "1a_b.example.:65535", "192.0.2.1:1", "[::1]:7400"]) {
    assert.deepEqual(signAddress(address).body.action, { type: "set_address", address });
  }
  for (const address of ["::1", "127.0.0.300:1", "127.1:1", "0.0.0.0:1", "[::]:1", "a..b:1"]) {
    assert.throws(() => signAddress(address), { code: "malformed" }, address);
  }
});

test("a reference with an unpaired surrogate is not signed", () => {
  const signReference = (reference: string) =>
    signTransfer(CHAIN_ID, SEED, { recipient: ACCOUNT, amount: 1n, reference });
  assert.doesNotThrow(() => signReference("\u{1f600}"));
  assert.throws(() => signReference("\u{1f600}".slice(0, 1)), { code: "malformed" });
});

test("a signed transaction has the JSON types that a node parses", () => {
  const { body } = signTransaction(CHAIN_ID, SEED, {
    sender: deriveAccount(SEED),
    nonce: "0",
    expires_at_ms: 1,
    action: { type: "withdraw", epoch: "5" },
  });
  assert.deepEqual(body.action, { type: "withdraw", epoch: 5 });
});

test("an amount that a number has rounded is not signed", () => {
  const options = { recipient: ACCOUNT, amount: (2 ** 60) as unknown as bigint };
  assert.throws(() => signTransfer(CHAIN_ID, SEED, options), { code: "malformed" });
});

test("a nonce that a number has rounded is not signed", () => {
  const options = { recipient: ACCOUNT, amount: 1n, nonce: (2 ** 60) as unknown as bigint };
  assert.throws(() => signTransfer(CHAIN_ID, SEED, options), { code: "malformed" });
});

test("a transfer to the all-zero account needs its checksummed form", () => {
  const zeros = "0".repeat(64);
  const signFor = (recipient: string) => signTransfer(CHAIN_ID, SEED, { recipient, amount: 1n });
  assert.throws(() => signFor(` ${zeros}\n`), { code: "malformed", message: /all-zero/ });
  const { action } = signFor(formatChecksummedAccount(zeros)).body;
  assert.deepEqual(action, { type: "transfer", recipient: zeros, amount: "1", reference: "" });
});
