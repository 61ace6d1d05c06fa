/** What the owners of validators vote for. The types are the JSON of the HTTP API. */

import {
  type Hex,
  type Reader,
  type Uint64,
  createMalformedError,
  decodeHex,
  encodeInteger,
} from "./encoding.js";

const MAX_PROPOSAL_ACCOUNTS = 32;
const PROPOSAL_TYPES = [
  "drop",
  "remove",
  "admit",
  "set_parameters",
  "freeze_now",
  "require_bound_signatures",
] as const;

export interface ParameterChanges {
  epoch_duration_ms?: Uint64;
  checkpoint_interval_ms?: Uint64;
  min_stake?: string;
  min_validators?: number;
  max_validators?: number;
  leader_term_rounds?: Uint64;
  block_interval_ms?: Uint64;
  min_round_timeout_ms?: Uint64;
  transaction_fee?: string;
  requires_join_approval?: boolean;
  has_stake_limits?: boolean;
  account_fee?: string;
  /** 0 suspends no validator. A vote with it needs protocol version 6. */
  max_inactive_epochs?: number;
}

/** The changeable parameters in encoding order: name, size in bytes and JSON type. */
const CHANGE_FIELDS = [
  ["epoch_duration_ms", 8, "number"],
  ["checkpoint_interval_ms", 8, "number"],
  ["min_stake", 8, "string"],
  ["min_validators", 2, "number"],
  ["max_validators", 2, "number"],
  ["leader_term_rounds", 8, "number"],
  ["block_interval_ms", 8, "number"],
  ["min_round_timeout_ms", 8, "number"],
  ["transaction_fee", 16, "string"],
  ["requires_join_approval", 1, "boolean"],
  ["has_stake_limits", 1, "boolean"],
] as const;

/** These parameters precede `has_stake_limits` if they are present, each after its marker. */
type AddedParameters = Pick<ParameterChanges, "account_fee" | "max_inactive_epochs">;
const ACCOUNT_FEE_MARKER = 2;
const MAX_INACTIVE_EPOCHS_MARKER = 3;

export function encodeAddedParameters(parameters: AddedParameters): Uint8Array[] {
  const { account_fee: fee, max_inactive_epochs: count } = parameters;
  const parts = [];
  if (fee !== undefined) {
    parts.push(Uint8Array.of(ACCOUNT_FEE_MARKER), encodeInteger("account_fee", fee, 16));
  }
  if (count !== undefined) {
    const marker = Uint8Array.of(MAX_INACTIVE_EPOCHS_MARKER);
    parts.push(marker, encodeInteger("max_inactive_epochs", count, 4));
  }
  return parts;
}

/** Returns the parameters, and the boolean that follows them. */
export function readAddedParameters(reader: Reader): [AddedParameters, boolean] {
  const parameters: AddedParameters = {};
  let nextByte = reader.readNumber(1);
  if (nextByte === ACCOUNT_FEE_MARKER) {
    parameters.account_fee = String(reader.readInteger(16));
    nextByte = reader.readNumber(1);
  }
  if (nextByte === MAX_INACTIVE_EPOCHS_MARKER) {
    parameters.max_inactive_epochs = reader.readNumber(4);
    nextByte = reader.readNumber(1);
  }
  if (nextByte > 1) {
    throw createMalformedError(`has_stake_limits begins with ${nextByte}, expected 0 or 1`);
  }
  return [parameters, nextByte === 1];
}

/** `accounts` has 1 to 32 items, in increasing order. */
export type Proposal =
  | { type: "drop"; epoch: Uint64; accounts: Hex[] }
  | { type: "remove"; accounts: Hex[] }
  | { type: "admit"; account: Hex; stake: string }
  | { type: "set_parameters"; changes: ParameterChanges }
  | { type: "freeze_now"; epoch: Uint64 }
  | { type: "require_bound_signatures" };

export function checkProposalForm(proposal: Proposal): void {
  if (!("accounts" in proposal)) return;
  const accounts = proposal.accounts.map((account) => account.toLowerCase());
  const isSorted = accounts.every((account, index) => (accounts[index - 1] ?? "") < account);
  if (!isSorted || accounts.length === 0 || accounts.length > MAX_PROPOSAL_ACCOUNTS) {
    throw createMalformedError(
      `accounts has ${accounts.length} items, expected 1 to ${MAX_PROPOSAL_ACCOUNTS} in increasing order`,
    );
  }
}

function encodeAccounts(accounts: Hex[]): Uint8Array[] {
  const count = encodeInteger("the account count", accounts.length, 4);
  return [count, ...accounts.map((account) => decodeHex("account", account, 32))];
}

function readAccounts(reader: Reader): Hex[] {
  return reader.readHex(32 * reader.readNumber(4)).match(/.{64}/g) ?? [];
}

function encodeChanges(changes: ParameterChanges): Uint8Array[] {
  const names = [...CHANGE_FIELDS.map(([name]) => name), "account_fee", "max_inactive_epochs"];
  const unknownName = Object.keys(changes).find((key) => !names.includes(key));
  if (unknownName !== undefined) {
    throw createMalformedError(`${unknownName} is not a parameter that can change`);
  }
  return CHANGE_FIELDS.flatMap(([name, size]) => {
    const value = changes[name];
    const prefix = name === "has_stake_limits" ? encodeAddedParameters(changes) : [];
    if (value === undefined) return [...prefix, Uint8Array.of(0)];
    const integer = typeof value === "boolean" ? Number(value) : value;
    return [...prefix, Uint8Array.of(1), encodeInteger(name, integer, size)];
  });
}

function readChanges(reader: Reader): ParameterChanges {
  const readBoolean = () => reader.readVariant([false, true]);
  const entries: [string, unknown][] = [];
  for (const [name, size, type] of CHANGE_FIELDS) {
    const [added, isPresent] =
      name === "has_stake_limits" ? readAddedParameters(reader) : [{}, readBoolean()];
    entries.push(...Object.entries(added));
    if (!isPresent) continue;
    if (type === "boolean") entries.push([name, readBoolean()]);
    else if (type === "string") entries.push([name, String(reader.readInteger(size))]);
    else entries.push([name, size === 8 ? reader.readUint64() : reader.readNumber(size)]);
  }
  return Object.fromEntries(entries);
}

export function encodeProposal(proposal: Proposal): Uint8Array[] {
  const tag = Uint8Array.of(PROPOSAL_TYPES.indexOf(proposal.type));
  switch (proposal.type) {
    case "drop":
      return [tag, encodeInteger("epoch", proposal.epoch, 8), ...encodeAccounts(proposal.accounts)];
    case "remove":
      return [tag, ...encodeAccounts(proposal.accounts)];
    case "admit":
      return [
        tag,
        decodeHex("account", proposal.account, 32),
        encodeInteger("stake", proposal.stake, 8),
      ];
    case "set_parameters":
      return [tag, ...encodeChanges(proposal.changes)];
    case "freeze_now":
      return [tag, encodeInteger("epoch", proposal.epoch, 8)];
    case "require_bound_signatures":
      return [tag];
  }
}

export function readProposal(reader: Reader): Proposal {
  const type = reader.readVariant(PROPOSAL_TYPES);
  switch (type) {
    case "drop":
      return { type, epoch: reader.readUint64(), accounts: readAccounts(reader) };
    case "remove":
      return { type, accounts: readAccounts(reader) };
    case "admit":
      return { type, account: reader.readHex(32), stake: String(reader.readInteger(8)) };
    case "set_parameters":
      return { type, changes: readChanges(reader) };
    case "freeze_now":
      return { type, epoch: reader.readUint64() };
    case "require_bound_signatures":
      return { type };
  }
}
