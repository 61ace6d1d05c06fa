/** Verifies one receipt from genesis or a saved state: in TypeScript, and then in an in-process EVM. */

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";

import {
  Client,
  LightClient,
  type TrustedState,
  type VerifiedReceipt,
  createTrustedState,
  describeEpoch,
  parseGenesis,
  parseTrustedState,
} from "@handoff/client";

import {
  type ContractCall,
  buildHandoffsCall,
  buildReceiptCall,
  buildTransferCall,
  buildTrustAnchor,
} from "../relayer/calldata.js";
import { findEvidencePath } from "../relayer/evidence.js";
import { compileContract } from "./compiler.js";
import { DeployedContract } from "./evm.js";

const USAGE =
  "usage: npm run verify -- --api URL... (--genesis FILE | --state FILE) --position N [--json]";
/** The timeout exceeds the longest `checkpoint_interval_ms`, since a new entry needs the next checkpoint. */
const RETRY_TIMEOUT_MS = 65_000;
/** As for `handoff verify`. */
const EXIT_RECORDED_CONFLICT = 7;

class RecordedConflictError extends Error {}

export interface EvmReport {
  /** For each handoff, sent as a transaction of its own. */
  handoff_gas: number[];
  receipt_gas: number;
  /** What `verifyTransfer` returned, if the entry is a successful transfer. */
  transfer?: unknown;
}

async function verifyInEvm(
  anchor: TrustedState,
  { handoffs, receipt, entry }: VerifiedReceipt,
): Promise<EvmReport> {
  const contract = await DeployedContract.deploy(compileContract(), [buildTrustAnchor(anchor)]);
  const sendCall = (call: ContractCall) => contract.sendCall(call, Date.now());
  const handoff_gas = [];
  let signer = anchor.current;
  for (const handoff of handoffs) {
    handoff_gas.push((await sendCall(buildHandoffsCall(signer, [handoff]))).gasUsed);
    signer = describeEpoch(handoff.message);
  }
  const hasTransferred =
    entry.transaction.body.action.type === "transfer" && entry.outcome === "success";
  const { gasUsed, value } = await sendCall(
    (hasTransferred ? buildTransferCall : buildReceiptCall)(signer, receipt),
  );
  return { handoff_gas, receipt_gas: gasUsed, transfer: value };
}

function readTrustAnchor(genesisPath?: string, statePath?: string): TrustedState {
  if (genesisPath && !statePath)
    return createTrustedState(parseGenesis(readFileSync(genesisPath, "utf8")));
  // The contract starts at the current epoch, so both verifiers follow the handoff to `next` again.
  if (statePath && !genesisPath)
    return { ...parseTrustedState(readFileSync(statePath, "utf8")), next: null };
  throw new Error(USAGE);
}

function checkEvidence(statePath?: string): void {
  const path = statePath && findEvidencePath(statePath);
  if (path) throw new RecordedConflictError(`${path} records a conflict; resolve it first`);
}

function formatJson(value: unknown): string {
  return JSON.stringify(
    value,
    (_, field: unknown) => (typeof field === "bigint" ? String(field) : field),
    2,
  );
}

async function runCommand(): Promise<void> {
  const options = {
    api: { type: "string", multiple: true },
    genesis: { type: "string" },
    state: { type: "string" },
    position: { type: "string" },
    json: { type: "boolean" },
  } as const;
  const { api, genesis, state, position, json } = parseArgs({ options }).values;
  if (!api || !position) throw new Error(USAGE);
  if (!/^\d{1,15}$/.test(position))
    throw new Error(`--position is ${position}, expected a log position`);

  const anchor = readTrustAnchor(genesis, state);
  checkEvidence(state);
  const light = new LightClient(anchor, new Client(api, { retryTimeoutMs: RETRY_TIMEOUT_MS }));
  console.error(
    `Trusting epoch ${anchor.current.epoch}, with hash ${anchor.current.statement_hash}`,
  );
  const verified = await light.fetchReceipt(Number(position));
  const { entry, handoffs } = verified;
  const checkpoint_epoch = verified.state.current.epoch;
  console.error(
    `TypeScript: verified ${handoffs.length} handoffs and the receipt, under the key of epoch ${checkpoint_epoch}`,
  );
  const evm = await verifyInEvm(anchor, verified);
  const handoffGas =
    handoffs.length === 0 ? "" : ` (at most ${Math.max(...evm.handoff_gas)} gas each)`;
  console.error(
    `EVM: verified ${handoffs.length} handoffs${handoffGas} and the receipt (${evm.receipt_gas} gas)`,
  );
  console.log(formatJson(json ? { entry, checkpoint_epoch, evm } : entry));
}

await runCommand().catch((error: unknown) => {
  console.error(`error: ${(error as Error).message}`);
  process.exitCode = error instanceof RecordedConflictError ? EXIT_RECORDED_CONFLICT : 1;
});
