/** Compiles a contract with the pinned `solc`. A warning is an error. */

import { readFileSync } from "node:fs";

import solc from "solc";
import type { Abi, Hex } from "viem";

const PACKAGE_DIRECTORY = new URL("../../", import.meta.url);
const SETTINGS = {
  evmVersion: "prague",
  viaIR: true,
  optimizer: { enabled: true, runs: 1_000_000 },
  outputSelection: { "*": { "*": ["abi", "evm.bytecode.object"] } },
};

export interface Artifact {
  abi: Abi;
  bytecode: Hex;
}

interface CompilerOutput {
  errors?: { formattedMessage: string }[];
  contracts?: Record<string, Record<string, { abi: Abi; evm: { bytecode: { object: string } } }>>;
}

type CompileJson = (
  input: string,
  callbacks: { import: (path: string) => { contents: string } },
) => string;

function readSource(path: string): string {
  return readFileSync(new URL(path, PACKAGE_DIRECTORY), "utf8");
}

export function compileContract(
  name = "HandoffLightClient",
  directory = "src",
  source?: string,
): Artifact {
  const path = `${directory}/${name}.sol`;
  const input = {
    language: "Solidity",
    sources: { [path]: { content: source ?? readSource(path) } },
    settings: SETTINGS,
  };
  const callbacks = { import: (importPath: string) => ({ contents: readSource(importPath) }) };
  const { errors = [], contracts } = JSON.parse(
    (solc.compile as CompileJson)(JSON.stringify(input), callbacks),
  ) as CompilerOutput;
  const contract = contracts?.[path]?.[name];
  if (errors.length > 0 || contract === undefined) {
    throw new Error(
      [`${path} does not compile:`, ...errors.map((error) => error.formattedMessage)].join("\n"),
    );
  }
  return { abi: contract.abi, bytecode: `0x${contract.evm.bytecode.object}` };
}
