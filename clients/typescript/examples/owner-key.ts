/** Reads a plain key file of `handoff keys generate-owner`. */

import { readFileSync } from "node:fs";

import { decodeHex } from "../src/index.js";

/** The error does not quote the file, which holds a secret. */
export function readOwnerSeed(path: string): Uint8Array {
  const text = readFileSync(path, "utf8").replace(/^\uFEFF/, "");
  try {
    const { format_version, kind, seeds } = JSON.parse(text) as {
      format_version: number;
      kind: string;
      seeds: [string];
    };
    if (format_version === 1 && kind === "owner") return decodeHex("seed", seeds[0], 32);
  } catch {
    // Reported below.
  }
  throw new Error(`${path} is not an owner key file of format_version 1`);
}
