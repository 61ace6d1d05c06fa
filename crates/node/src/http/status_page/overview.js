// The state of the chain and of this node, the missing validators, an upgrade and the gate of the handoff.

/** @import {MissingValidator, Reading, Status, View} from "./api.js" */
import {
  createBar,
  createCopyButton,
  createElement,
  createReadingNotes,
  createValidatorTable,
  formatDuration,
  formatInteger,
  formatSentence,
  formatShare,
  getElement,
  renderChildren,
} from "./elements.js";

/** @type {Record<string, string>} */
const PHASE_NAMES = { active: "Active", frozen: "Frozen", key_committed: "Key committed" };
/** @type {Record<string, string>} */
const STAGE_OUTLOOKS = {
  selected: "the running handoff has selected the version",
  confirmed: "the next epoch has the version",
};
/** @type {Record<string, string>} */
export const REASON_NAMES = {
  unreachable: "Unreachable",
  silent: "Connected but silent",
  recovering: "Recovering after a restart",
  awaiting_confirmation: "Waiting for handoff confirm-intact",
  awaiting_nonce: "Waiting for its nonce",
  catching_up: "Catching up",
  stalled: "Disk or replica stalled",
  not_voting: "Not voting",
  outdated: "Has not upgraded",
  step_pending: "Has not done this step",
};

/** @param {Reading<Status>} reading @returns {[label: string, className: string]} */
function selectBadge({ value: status, error }) {
  if (error || !status) return ["Unreachable", "failure"];
  if (status.chain_stopped_for_ms !== null) return ["Chain stopped", "failure"];
  if (!status.is_ready) return ["Not ready", "failure"];
  if (status.late_handoff) return ["Handoff late", "failure"];
  if (status.warnings.length > 0 || status.clock_fault) return ["Warning", "caution"];
  return ["Ready", "success"];
}

/** @param {Status} status */
function listWarnings({ warnings, not_ready_reason: reason, clock_fault: clockFault }) {
  const causes = new Set([...(reason?.split("; ") ?? []), clockFault ?? ""]);
  const messages = [
    ...warnings,
    ...[...causes].filter((cause) => cause && !warnings.includes(cause)),
  ];
  return messages.map((message) => createElement("p", "", formatSentence(message)));
}

/** @param {Reading<Status>} reading */
export function renderWarnings(reading) {
  const [label, className] = selectBadge(reading);
  renderChildren("readiness", createElement("span", `badge ${className}`, label));
  const isCurrent = reading.value && !reading.error;
  const warnings =
    reading.value && isCurrent
      ? listWarnings(reading.value)
      : createReadingNotes("the status", reading);
  renderChildren("warnings", ...warnings);
  getElement("warnings").className = className;
  getElement("content").className = isCurrent ? "" : "old";
  getElement("content").hidden = !reading.value;
}

/** @param {View} view */
export function renderSummary({ status, nowMs, isLive, isReachable }) {
  const { validator, leader, disk, timestamp_ms: timestampMs } = status;
  renderChildren("chain-name", status.chain_name);
  renderChildren(
    "role",
    ...(validator
      ? ["Validator", createCopyButton(validator)]
      : [status.is_standby ? "Standby" : "Observer"]),
  );
  const version = `Version ${status.software_version}. Protocol version ${status.protocol.active_version}. Genesis `;
  renderChildren("version", version, createCopyButton(status.genesis_hash));
  const oldestPosition = formatInteger(status.oldest_position);
  renderChildren(
    "retention",
    status.oldest_position > 0 ? `Its log begins at position ${oldestPosition}.` : "",
  );
  const blockAge = timestampMs ? `${formatDuration(Math.max(nowMs - timestampMs, 0))} ago` : "None";
  const blockTime = isLive ? "Just now" : blockAge;
  /** @type {[string, Node | string][]} */
  const figures = [
    ["Local epoch", formatInteger(status.local_epoch)],
    ["Phase", PHASE_NAMES[status.phase] ?? status.phase],
    ["Height", formatInteger(status.height)],
    ["Log entries", formatInteger(status.log_size)],
    ["Last block", isReachable ? blockTime : "Unknown"],
    ["Leader", leader && isLive ? createCopyButton(leader) : "None"],
    ["Missing stake", formatShare(status.missing_stake, status.total_stake)],
    ["Free disk", disk ? `${formatInteger(Math.floor(disk.available_bytes / 1e9))} GB` : "Unknown"],
  ];
  const cards = figures.map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)),
  );
  renderChildren("figures", ...cards);
}

/** @type {(title: string, validators: MissingValidator[], totalStake: string) => HTMLElement[]} */
function createMissingSections(title, validators, totalStake) {
  const rows = validators.map(({ account, stake, address, reason, missing_for_ms: durationMs }) => [
    createCopyButton(account),
    `${formatInteger(stake)} (${formatShare(stake, totalStake)})`,
    createCopyButton(address, "address"),
    createElement("span", "failure", REASON_NAMES[reason] ?? reason),
    `for ${formatDuration(durationMs)}`,
  ]);
  const headings = ["Validator", "Stake", "Address", "Reason", "Missing"];
  const table = createValidatorTable(headings, rows, validators);
  return rows.length > 0
    ? [createElement("section", "", createElement("h2", "", title), table)]
    : [];
}

/** @param {View} view */
export function renderMissingValidators({ status }) {
  const late = status.late_handoff;
  const lateTitle = "Validators that the handoff waits for";
  renderChildren(
    "missing",
    ...createMissingSections("Missing validators", status.missing_validators, status.total_stake),
    ...(late ? createMissingSections(lateTitle, late.missing_validators, late.total_stake) : []),
  );
}

/** @param {View} view */
export function renderUpgrade({ status }) {
  const { upgrade } = status.protocol;
  if (!upgrade) return renderChildren("upgrade");
  const { upgraded_stake: upgraded, required_stake: required, total_stake: total } = upgrade;
  const lacking = BigInt(required) - BigInt(upgraded);
  const share = `${formatShare(upgraded, total)} of the stake has upgraded`;
  const outlook =
    lacking > 0n
      ? `${formatShare(String(lacking), total)} more is needed for 5/6`
      : "the next freeze selects the version";
  const rows = upgrade.outdated_validators.map(({ account, stake, address }) => [
    createCopyButton(account),
    `${formatInteger(stake)} (${formatShare(stake, total)})`,
    createCopyButton(address, "address"),
  ]);
  const headings = ["Not upgraded", "Stake", "Address"];
  const table = createValidatorTable(headings, rows, upgrade.outdated_validators);
  const title = `Upgrade to protocol version ${upgrade.version} (release ${upgrade.release})`;
  const section = createElement(
    "section",
    "",
    createElement("h2", "", title),
    createElement("p", "", `${share}, and ${STAGE_OUTLOOKS[upgrade.stage] ?? outlook}.`),
    createBar([["active", Math.min(Number(upgraded) / Number(required), 1)]]),
    ...(rows.length > 0 ? [table] : []),
  );
  renderChildren("upgrade", section);
}

/** @param {View} view */
export function renderGate({ status, isLive, isReachable }) {
  const { dkg, epoch_duration_ms: durationMs } = status;
  const isBlocked = !isLive || status.late_handoff !== null;
  /** @type {(name: string, fraction: number, detail: string) => HTMLElement} */
  const createStep = (name, fraction, detail) => {
    const isDone = fraction >= 1;
    const doneNote = createElement("span", isBlocked ? "muted" : "success", "Done");
    const note = isDone ? doneNote : createElement("span", isBlocked ? "failure" : "muted", detail);
    const [doneClass, openClass] = isBlocked ? ["maximum", "late"] : ["key_committed", "active"];
    const bar = createBar([[isDone ? doneClass : openClass, fraction]]);
    return createElement("div", "step", createElement("p", "", name, note), bar);
  };
  /** @type {[name: string, phase: string, actual: string | number, required: string | number][]} */
  const quorums = [
    [
      "2. Dealings, by outgoing stake",
      "frozen",
      dkg.dealer_stake_received,
      dkg.dealer_stake_required,
    ],
    [
      "3. Attestations of the transcript",
      "frozen",
      dkg.attested_stake,
      dkg.attested_stake_required,
    ],
    ["4. Readiness, by incoming stake", "frozen", dkg.ready_stake, dkg.ready_stake_required],
    [
      "5. Endorsement by the old key",
      "key_committed",
      dkg.endorsed_weight,
      dkg.endorsed_weight_required,
    ],
  ];
  const quorumSteps = quorums.map(([name, phase, actual, required]) => {
    if (status.phase === "key_committed" && phase === "frozen") return createStep(name, 1, "");
    if (dkg.phase !== phase || status.phase !== phase) return createStep(name, 0, "");
    const detail = `${formatInteger(actual)} of ${formatInteger(required)}`;
    return createStep(name, Number(actual) / Math.max(Number(required), 1), detail);
  });
  const elapsedMs = status.timestamp_ms - status.epoch_start_timestamp_ms;
  const freezeFraction = status.phase === "active" ? Math.min(elapsedMs / durationMs, 0.999) : 1;
  const remaining = formatDuration(Math.max(durationMs - elapsedMs, 0));
  const countdown = isReachable ? `In ${remaining}` : "Unknown";
  const delay =
    status.late_handoff && `: late, ${formatDuration(status.late_handoff.delay_ms)} so far`;
  renderChildren("gate-title", `Gate to epoch ${status.local_epoch + 1}${delay ?? ""}`);
  renderChildren(
    "gate",
    createStep("1. Freeze of the next set", freezeFraction, isLive ? countdown : "No new blocks"),
    ...quorumSteps,
  );
}
