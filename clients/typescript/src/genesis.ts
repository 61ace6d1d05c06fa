/** Derives the trust anchor from a genesis file. The file itself is the root of trust. */

import {
  type Hex,
  Reader,
  bytesToHex,
  concatBytes,
  createMalformedError,
  decodeHex,
  encodeInteger,
  encodeString,
  hashTagged,
  parseJsonFile,
} from "./encoding.js";
import { type ParameterChanges, encodeAddedParameters } from "./proposal.js";
import {
  type ProvenKeys,
  computeChainId,
  encodeProvenKeys,
  encodeValidatorKeys,
} from "./transaction.js";
import { NO_CHECKPOINT, type TrustedState } from "./verifier.js";

const FORMAT_VERSION = 1;
const TRANSCRIPT_VERSION = 1;
const CONTRIBUTION_BYTES = 194;
const DAY_MS = 24 * 60 * 60 * 1000;
const DEFAULT_TRUSTING_PERIOD_MS = 14 * DAY_MS;

/** The parameters in encoding order: name, size in bytes, and the value when the file omits it. */
const PARAMETERS = [
  ["epoch_duration_ms", 8, 2 * 60 * 60 * 1000],
  ["unbonding_period_ms", 8, 21 * DAY_MS],
  ["trusting_period_ms", 8, DEFAULT_TRUSTING_PERIOD_MS],
  ["checkpoint_interval_ms", 8, 1000],
  ["max_expiry_ms", 8, 5 * 60 * 1000],
  ["min_stake", 8, "1"],
  ["min_validators", 2, 1],
  ["max_validators", 2, 1000],
  ["leader_term_rounds", 8, 64],
  ["block_interval_ms", 8, 30],
  ["min_round_timeout_ms", 8, 250],
] as const;

export interface Genesis {
  spec: {
    format_version: number;
    chain_name: string;
    created_at_ms: number;
    parameters: Partial<Record<(typeof PARAMETERS)[number][0], number | string>> &
      Pick<
        ParameterChanges,
        | "transaction_fee"
        | "requires_join_approval"
        | "has_stake_limits"
        | "account_fee"
        | "max_inactive_epochs"
      >;
    validators: { account: Hex; stake: string; keys: ProvenKeys; address: string }[];
    balances_hash: Hex;
    application?: string | null;
    protocol_version?: number | null;
  };
  transcript: Hex;
}

/** Parses the text of `genesis.json`. */
export function parseGenesis(text: string): Genesis {
  const { spec, transcript } = parseJsonFile("the genesis file", text) as Partial<Genesis>;
  if (spec?.format_version !== FORMAT_VERSION || transcript === undefined) {
    throw createMalformedError(
      `expected a genesis file with transcript and spec.format_version ${FORMAT_VERSION}`,
    );
  }
  return { spec, transcript };
}

function encodeValidators(
  validators: Genesis["spec"]["validators"],
  encodeKeys: (keys: ProvenKeys) => Uint8Array,
): Uint8Array {
  return concatBytes(
    encodeInteger("the validator count", validators.length, 4),
    ...validators.flatMap(({ account, stake, keys, address }) => [
      decodeHex("account", account, 32),
      encodeInteger("stake", stake, 8),
      encodeKeys(keys),
      encodeString(address),
    ]),
  );
}

/** These five parameters are encoded, after eight zero bytes, only if one is not the default. */
function encodeParameterExtension(parameters: Genesis["spec"]["parameters"]): Uint8Array[] {
  const {
    transaction_fee = "0",
    requires_join_approval = false,
    has_stake_limits = true,
    account_fee = "0",
    max_inactive_epochs = 0,
  } = parameters;
  const fee = encodeInteger("transaction_fee", transaction_fee, 16);
  const added = encodeAddedParameters({
    ...(BigInt(account_fee) !== 0n && { account_fee }),
    ...(max_inactive_epochs !== 0 && { max_inactive_epochs }),
  });
  if (
    BigInt(transaction_fee) === 0n &&
    !requires_join_approval &&
    has_stake_limits &&
    added.length === 0
  )
    return [];
  return [
    new Uint8Array(8),
    fee,
    Uint8Array.of(Number(requires_join_approval)),
    ...added,
    Uint8Array.of(Number(has_stake_limits)),
  ];
}

export function computeGenesisHash({ spec, transcript }: Genesis): Hex {
  const specHash = hashTagged(
    "handoff/genesis-spec/v1",
    encodeInteger("format_version", spec.format_version, 4),
    encodeString(spec.chain_name),
    encodeInteger("created_at_ms", spec.created_at_ms, 8),
    ...encodeParameterExtension(spec.parameters),
    ...PARAMETERS.map(([name, size, defaultValue]) =>
      encodeInteger(name, spec.parameters[name] ?? defaultValue, size),
    ),
    encodeValidators(spec.validators, encodeProvenKeys),
    decodeHex("balances_hash", spec.balances_hash, 32),
    ...(typeof spec.application === "string" ? [encodeString(spec.application)] : []),
    ...(typeof spec.protocol_version === "number"
      ? [encodeInteger("protocol_version", spec.protocol_version, 1)]
      : []),
  );
  const transcriptHash = hashTagged("handoff/transcript/v1", decodeHex("transcript", transcript));
  return bytesToHex(hashTagged("handoff/genesis/v1", specHash, transcriptHash));
}

function extractGroupKey(transcript: Hex): Hex {
  return Reader.decode("the transcript", transcript, (reader) => {
    const version = reader.readNumber(1);
    if (version !== TRANSCRIPT_VERSION) {
      throw createMalformedError(
        `the transcript has version ${version}, expected ${TRANSCRIPT_VERSION}`,
      );
    }
    reader.readBytes(reader.readNumber(4) * CONTRIBUTION_BYTES);
    const groupKey = reader.readHex(96);
    reader.readBytes(reader.readNumber(4) * (48 + 96));
    reader.readBytes(reader.readNumber(4) * 48);
    return groupKey;
  });
}

/** Trusts `genesis` as it is: its transcript and key proofs are not verified. */
export function createTrustedState(genesis: Genesis): TrustedState {
  const { chain_name, created_at_ms, parameters, validators } = genesis.spec;
  const members = validators.toSorted((first, second) =>
    first.account.toLowerCase() < second.account.toLowerCase() ? -1 : 1,
  );
  const setHash = hashTagged(
    "handoff/validator-set/v1",
    encodeValidators(members, encodeValidatorKeys),
  );
  return {
    format_version: 1,
    chain_id: computeChainId(chain_name),
    trusting_period_ms: Number(parameters.trusting_period_ms ?? DEFAULT_TRUSTING_PERIOD_MS),
    trusted_at_ms: created_at_ms,
    current: {
      epoch: 0,
      group_key: extractGroupKey(genesis.transcript),
      validator_set_hash: bytesToHex(setHash),
      statement_hash: computeGenesisHash(genesis),
    },
    next: null,
    checkpoint: NO_CHECKPOINT,
  };
}
