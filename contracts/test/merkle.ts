/** Builds the roots and consistency proofs of logs in which each character of a string is one entry. */

import { createHash } from "node:crypto";

const hashHex = (hex: string) => createHash("sha256").update(hex, "hex").digest("hex");
const getLeftSize = (log: string) => 2 ** Math.ceil(Math.log2(log.length) - 1);

export function computeRoot(log: string): string {
  if (log.length === 1) return hashHex(`00${Buffer.from(log).toString("hex")}`);
  const leftSize = getLeftSize(log);
  return hashHex(`01${computeRoot(log.slice(0, leftSize))}${computeRoot(log.slice(leftSize))}`);
}

export function proveConsistency(oldSize: number, log: string): string[] {
  if (oldSize === log.length) return [computeRoot(log)];
  const [left, right] = [log.slice(0, getLeftSize(log)), log.slice(getLeftSize(log))];
  return oldSize <= left.length
    ? [...proveConsistency(oldSize, left), computeRoot(right)]
    : [...proveConsistency(oldSize - left.length, right), computeRoot(left)];
}
