/** The files in `vectors/`, which the build copies to `dist`, typed. The contract tests import this module too. */

import { readFileSync } from "node:fs";

import type {
  EpochKey,
  Hex,
  LogEntry,
  Receipt,
  SignedMessage,
  Transaction,
  TrustedState,
  VerificationErrorCode,
} from "../src/index.js";

export type Step = ({ handoffs: string[] } | { checkpoint: string } | { receipt: string }) & {
  now_ms: number;
  error: VerificationErrorCode | null;
  state: { current_epoch: number; latest_epoch: number; trusted_at_ms: number };
};

export function readVectorFile(fileName: string): string {
  return readFileSync(new URL(`../vectors/${fileName}`, import.meta.url), "utf8");
}

export const transactionVectors = JSON.parse(readVectorFile("transactions.json")) as {
  chain_name: string;
  chain_id: Hex;
  sender_seed: Hex;
  valid: { transaction: Transaction; encoded_body: Hex; digest: Hex; id: Hex }[];
  invalid: { reason: string; error: "form" | "signature"; transaction: Transaction }[];
};

export const logVectors = JSON.parse(readVectorFile("log.json")) as {
  chain_id: Hex;
  entries: { entry: LogEntry; leaf: Hex; leaf_hash: Hex }[];
  malformed_leaves: { reason: string; leaf: Hex }[];
  proofs: { position: number; log_size: number; log_root: Hex; proof: Hex[] }[];
};

export const signatureVectors = JSON.parse(readVectorFile("signatures.json")) as (EpochKey &
  SignedMessage & { reason: string; is_valid: boolean })[];

export const lightClientVectors = JSON.parse(readVectorFile("light_client.json")) as {
  initial_state: TrustedState;
  handoffs: Record<string, SignedMessage & { epoch: number }>;
  checkpoints: Record<string, SignedMessage & { epoch: number }>;
  receipts: Record<string, Receipt & { entry: LogEntry; checkpoint: { epoch: number } }>;
  scenarios: { reason: string; steps: Step[] }[];
};

/** After every valid proof, and within the first trusting period. */
export const NOW_MS = lightClientVectors.initial_state.trusted_at_ms + 24 * 60 * 60 * 1000;

export function getItem<T>(items: Record<string, T> | T[], key: string | number): T {
  const item = (items as Record<string, T>)[key];
  if (item === undefined) throw new Error(`the vectors have no item ${key}`);
  return item;
}

export const getHandoff = (name: string) => getItem(lightClientVectors.handoffs, name);
export const getCheckpoint = (name: string) => getItem(lightClientVectors.checkpoints, name);
export const getReceipt = (name: string) => getItem(lightClientVectors.receipts, name);

export interface ProviderCase {
  reason: string;
  /** The history that the state has followed before the call. */
  trusted?: string;
  /** The field `history` names the responses to serve, and each other field replaces those of one route. */
  providers: Record<string, string>[];
  call: {
    method: "update" | "balance" | "account_page" | "log_page";
    from?: number;
    min_providers?: number;
  };
  expected: Record<string, unknown>;
}

export const providerCases = JSON.parse(readVectorFile("provider_cases.json")) as ProviderCase[];

export const providerVectors = JSON.parse(readVectorFile("provider_responses.json")) as {
  state: TrustedState;
  account: Hex;
  responses: Record<string, { status: number; body: object }>;
};

export function findProviderResponse(provider: Record<string, string>, url: URL) {
  const getNumber = (name: string) => Number(url.searchParams.get(name));
  const routes: Record<string, [route: string, key: string]> = {
    receipts: ["page", `page/${getNumber("from")}`],
    proof: [url.search ? "balance_from" : "balance", "balance"],
    "consistency-proof": [
      "consistency",
      `consistency/${getNumber("old_size")}/${getNumber("new_size")}`,
    ],
  };
  const segment = url.pathname.split("/").at(-1) ?? "";
  const [route, key] = routes[segment] ?? [segment, segment];
  const { responses } = providerVectors;
  const name = provider[route] ?? `${getItem(provider, "history")}/${key}`;
  const { status, body } = responses[name] ?? getItem(responses, "error/history_unavailable");
  if (!("handoffs" in body)) return { status, body };
  return { status, body: { handoffs: (body.handoffs as unknown[]).slice(getNumber("from") - 1) } };
}
