/** `npm run verify` with a saved state. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

import { lightClientVectors } from "@handoff/client/test-vectors";

import { startServer } from "./bridge.js";
import { VECTOR_GENESIS } from "./providers.js";

const TOOL_PATH = fileURLToPath(new URL("../tools/verify.js", import.meta.url));

test("verify refuses a state with a recorded conflict", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "handoff-verify-"));
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const [statePath, linkPath] = [join(directory, "state.json"), join(directory, "link.json")];
  writeFileSync(statePath, JSON.stringify(lightClientVectors.initial_state));
  writeFileSync(`${statePath}.evidence.json`, "{}");
  symlinkSync(statePath, linkPath);
  const url = await startServer(context, (_, response) => {
    response.writeHead(404).end('{"code": "not_found", "message": "", "retryable": false}');
  });
  for (const path of [statePath, linkPath]) {
    const args = [TOOL_PATH, "--api", url, "--state", path, "--position", "0"];
    await assert.rejects(promisify(execFile)(process.execPath, args), {
      code: 7,
      stderr: /state\.json\.evidence\.json records a conflict/,
    });
  }
});

test("verify waits more than 15 s for a checkpoint", async (context) => {
  let startTimeMs: number | undefined;
  const url = await startServer(context, (_, response) => {
    startTimeMs ??= performance.now();
    const retryable = performance.now() - startTimeMs < 16_000;
    const code = retryable ? "history_unavailable" : "pruned";
    response.writeHead(retryable ? 503 : 410).end(JSON.stringify({ code, retryable }));
  });
  const args = [TOOL_PATH, "--api", url, "--genesis", VECTOR_GENESIS, "--position", "0"];
  await assert.rejects(promisify(execFile)(process.execPath, args), { stderr: /pruned/ });
});
