/** Identifies a contract's release by the function selectors in its bytecode. */

import { RELAYER_ABI } from "@handoff/contracts";
import { type Hex, getAbiItem, toFunctionSelector } from "viem";

import { EXIT_USAGE, FatalError } from "./log.js";

/** The contract of release 0.5.0 stores a checkpoint without a consistency proof. */
export type ContractKind = "current" | "0.5.0";

/** Throws a `FatalError` for any other bytecode. `source` names it in the message. */
export function identifyContract(bytecode: Hex, source: string): ContractKind {
  const hasFunction = (name: "advanceCheckpoint" | "getCheckpointCount") =>
    bytecode.includes(toFunctionSelector(getAbiItem({ abi: RELAYER_ABI, name })).slice(2));
  if (hasFunction("advanceCheckpoint")) return "current";
  if (hasFunction("getCheckpointCount")) return "0.5.0";
  throw new FatalError(
    EXIT_USAGE,
    `${source} is not a light client of release 0.5.0 or later. An earlier one can accept two ` +
      "histories and never halt: deploy the output of `npm run artifact`, as in docs/integrators/relayer.md",
  );
}
