// The node's API, as far as the page reads it.

/**
 * @typedef {{account: string, stake: string, address: string}} Member
 * @typedef {Member & {keys: object}} Validator
 * @typedef {{name: string, contact: string}} Metadata
 * @typedef {{profiles: (Metadata & {account: string})[]}} Profiles
 * @typedef {Member & Metadata & {reason: string, missing_for_ms: number}} MissingValidator
 * @typedef {{epoch: number, validators: Validator[], suspended_validators?: string[]}} ValidatorSet
 * @typedef {{frozen: ValidatorSet | null, pending: ValidatorSet}} NextValidators
 * @typedef {ValidatorSet & {phase: string, group_key: string, total_stake: string,
 *   start_timestamp_ms: number, end_timestamp_ms: number | null,
 *   freeze_timestamp_ms: number | null, transcript_timestamp_ms: number | null}} Epoch
 * @typedef {{account: string, vote_fraction: number | null, certified_fraction: number | null,
 *   led_term_count: number, failed_term_count: number, has_dealt: boolean,
 *   software_version: string | null}} ValidatorParticipation
 * @typedef {{start_timestamp_ms: number, end_timestamp_ms: number}} ChainStop
 * @typedef {{has_ended: boolean, has_all_blocks: boolean, block_count: number, stops: ChainStop[],
 *   validators: ValidatorParticipation[], conflicts: {account: string}[]}} Participation
 * @typedef {{timestamp_ms: number, median_ms: number, max_ms: number}} LatencySample
 * @typedef {{dealer_stake_received: string, dealer_stake_required: string, attested_stake: string,
 *   attested_stake_required: string, endorsed_weight: number, endorsed_weight_required: number,
 *   ready_stake: string, ready_stake_required: string, phase: string}} DkgStatus
 * @typedef {{delay_ms: number, total_stake: string, missing_validators: MissingValidator[]}} LateHandoff
 * @typedef {{version: number, release: string, stage: string, upgraded_stake: string,
 *   required_stake: string, total_stake: string,
 *   outdated_validators: (Member & Metadata)[]}} UpgradeProgress
 * @typedef {{active_version: number, upgrade: UpgradeProgress | null}} ProtocolStatus
 * @typedef {{protocol: ProtocolStatus, is_standby: boolean,
 *   chain_name: string, genesis_hash: string, software_version: string, is_ready: boolean,
 *   not_ready_reason: string | null, clock_fault: string | null, local_epoch: number, phase: string,
 *   height: number, log_size: number, timestamp_ms: number, epoch_start_timestamp_ms: number,
 *   freeze_timestamp_ms: number | null, transcript_timestamp_ms: number | null,
 *   epoch_duration_ms: number, leader: string | null, validator: string | null, warnings: string[],
 *   chain_stopped_for_ms: number | null, missing_validators: MissingValidator[],
 *   missing_stake: string, total_stake: string, late_handoff: LateHandoff | null,
 *   disk: {available_bytes: number} | null, dkg: DkgStatus, oldest_position: number}} Status
 */

/**
 * The last value that was read. It is old if the latest attempt left an `error`.
 * `receivedAt` is monotonic, and `sentAtMs` is the node's wall time, rounded down to a second.
 * @template T
 * @typedef {{value?: T, receivedAt?: number, sentAtMs?: number, error?: string}} Reading
 */

/**
 * Everything that one rendering shows. `nowMs` is the node's wall time, and `isLive` says that the
 * node committed at the time of `status`. `epochs` ends at `selectedEpoch`, and `latestEpochs` at
 * the local epoch.
 * @typedef {{status: Status, nowMs: number, isLive: boolean, isReachable: boolean,
 *   selectedEpoch: number, epochs: [number, Reading<Epoch>][], next: Reading<NextValidators>,
 *   latestEpochs: [number, Reading<Epoch>][], records: Map<number, Reading<Participation>>,
 *   profiles: Reading<Profiles>, latency: Reading<{samples: LatencySample[]}>}} View
 */

/** A read barrier times out after 3 s, and the node then explains why. */
const REQUEST_TIMEOUT_MS = 4000;

/**
 * Never throws. A failure keeps the value of `previous`, and has a message for operators.
 * @template T
 * @param {string} path
 * @param {Reading<T>} previous
 * @returns {Promise<Reading<T>>}
 */
export async function fetchReading(path, previous) {
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { signal }).catch(() => undefined);
  if (!response) return { ...previous, error: "the node does not respond" };
  const body = await response.json().catch(() => undefined);
  const sentAtMs = Date.parse(response.headers.get("date") ?? "") || Date.now();
  if (response.ok && body) return { value: body, receivedAt: performance.now(), sentAtMs };
  const fallback = `the response, with HTTP status ${response.status}, is not from a node`;
  return { ...previous, error: body?.message ?? fallback };
}
