import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";

import { Client, LightClient } from "../src/index.js";
import { NOW_MS, getCheckpoint, getHandoff, getReceipt, lightClientVectors } from "./fixtures.js";

test("verified results contain only authenticated fields", async (context) => {
  const responses: Record<string, unknown> = {
    "/v1/checkpoint": getCheckpoint("epoch_2"),
    "/v1/receipts/0": { ...getReceipt("transfer_epoch_2"), entry: "forged" },
    "/v1/handoffs": {
      handoffs: ["epoch_1", "epoch_2"].map((name) => ({ ...getHandoff(name), group_key: "ab" })),
    },
  };
  const server = createServer((request, response) => {
    const body = responses[new URL(request.url ?? "", "http://127.0.0.1").pathname];
    response.writeHead(body ? 200 : 404).end(JSON.stringify(body));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close().closeAllConnections();
  });
  const url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const createLightClient = () =>
    new LightClient(lightClientVectors.initial_state, new Client([url]), () => NOW_MS);
  const update = await createLightClient().updateState();
  const { receipt, handoffs } = await createLightClient().fetchReceipt(0);
  assert.deepEqual(Object.keys(receipt), ["leaf", "proof", "checkpoint"]);
  assert.deepEqual(
    [...update.handoffs, ...handoffs, receipt.checkpoint].map((signed) => Object.keys(signed)),
    Array(5).fill(["message", "signature"]),
  );
});
