/** Builds the roots and proofs of small logs. */

import { createHash } from "node:crypto";

/** The leaves in hex, or a string in which each character is one entry. */
type Log = string | readonly string[];

const hashHex = (hex: string) => createHash("sha256").update(hex, "hex").digest("hex");

function splitLog(log: Log): [Log, Log] {
  const leftSize = 2 ** Math.ceil(Math.log2(log.length) - 1);
  return [log.slice(0, leftSize), log.slice(leftSize)];
}

export function computeRoot(log: Log): string {
  if (log.length > 1) return hashHex(`01${splitLog(log).map(computeRoot).join("")}`);
  return hashHex(`00${typeof log === "string" ? Buffer.from(log).toString("hex") : log.join("")}`);
}

export function proveInclusion(position: number, log: Log): string[] {
  if (log.length === 1) return [];
  const [left, right] = splitLog(log);
  return position < left.length
    ? [...proveInclusion(position, left), computeRoot(right)]
    : [...proveInclusion(position - left.length, right), computeRoot(left)];
}

export function proveConsistency(oldSize: number, log: Log): string[] {
  if (oldSize === log.length) return [computeRoot(log)];
  const [left, right] = splitLog(log);
  return oldSize <= left.length
    ? [...proveConsistency(oldSize, left), computeRoot(right)]
    : [...proveConsistency(oldSize - left.length, right), computeRoot(left)];
}
