import assert from "node:assert/strict";
import { test } from "node:test";

import * as handoff from "../src/index.js";
import { getItem, readVectorFile, transactionVectors } from "./fixtures.js";
import { createClient, createError, startServer } from "./mock-node.js";

const { state, now_ms, cases } = JSON.parse(readVectorFile("state_proofs.json")) as {
  state: handoff.TrustedState;
  now_ms: number;
  cases: { proof: handoff.StateProof; value: string | null; error: string | null }[];
};
const seed = new Uint8Array(32).fill(1);

test("a state proof gives the vector's value, absence or error", () => {
  for (const { proof, value, error } of cases) {
    const verifyProof = () => handoff.verifyStateValue(state, proof, now_ms).proven.value;
    if (error === null) assert.equal(verifyProof(), value, proof.key);
    else assert.throws(verifyProof, { code: error }, proof.key);
  }
});

test("the light client refuses the proof of another key and an old checkpoint", async (context) => {
  const { proof, value } = getItem(cases, 1);
  const url = await startServer(context, ({ pathname }) =>
    pathname.startsWith("/v1/state/") ? [200, proof] : createError(404, "not_found"),
  );
  const client = new handoff.LightClient(state, createClient([url]), () => now_ms);
  await assert.rejects(client.fetchStateValue("k3"), { code: "invalid_state_proof" });
  await assert.rejects(client.fetchStateValue(proof.key, 1), { code: "invalid_state_proof" });
  assert.equal((await client.fetchStateValue(proof.key, 0)).value, value);
});

test("a key that a URL cannot express is refused, and not reported as absent", async (context) => {
  const client = createClient([await startServer(context, () => createError(404, "not_found"))]);
  const lightClient = new handoff.LightClient(state, client, () => now_ms);
  for (const key of ["", ".", ".."]) {
    await assert.rejects(client.getStateValue(key), RangeError, key);
    await assert.rejects(lightClient.fetchStateValue(key), RangeError, key);
  }
  await assert.rejects(client.getStateValue("..."), { code: "not_found" });
});

test("an application transaction is signed up to its limits", () => {
  const signBody = (options: handoff.ApplicationOptions) => {
    const body = handoff.buildApplicationBody(handoff.deriveAccount(seed), options);
    return handoff.signTransaction(transactionVectors.chain_id, seed, body);
  };
  const largest = signBody({ data: new Uint8Array(65_536).fill(0xab), work: 65_536 });
  assert.deepEqual(largest.body.action, {
    type: "application",
    work: 65_536,
    data: "ab".repeat(65_536),
  });
  assert.ok(handoff.hasValidSignature(transactionVectors.chain_id, largest));
  for (const options of [
    { data: new Uint8Array(65_537) },
    { data: new Uint8Array(), work: 65_537 },
    { data: new Uint8Array(), work: -1 },
    { data: "text" as unknown as Uint8Array },
  ]) {
    assert.throws(() => signBody(options), { code: "malformed" });
  }
});
