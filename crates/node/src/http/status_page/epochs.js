// The selected epoch's key and validators, and the timeline and membership changes up to it.

/** @import {ChainStop, Epoch, ValidatorSet, View} from "./api.js" */
import {
  createBar,
  createCopyButton,
  createElement,
  createReadingNotes,
  createTable,
  createValidatorTable,
  formatDuration,
  formatInteger,
  formatShare,
  renderChildren,
} from "./elements.js";
import { REASON_NAMES } from "./overview.js";

/** The node's own limit for a late handoff, which the page applies to past ones. */
const LATE_HANDOFF_DELAY_MS = 10_000;

/** @type {(epoch: number | null, label: string, isEnabled?: boolean) => HTMLElement} */
function createEpochLink(epoch, label, isEnabled = true) {
  const link = createElement("a", "", label);
  // A disabled link keeps its position and the focus.
  link.tabIndex = 0;
  if (isEnabled) link.setAttribute("href", epoch === null ? "#latest" : `#epoch=${epoch}`);
  else link.ariaDisabled = "true";
  return link;
}

/** Returns the times at which the phases began and ended. @type {(epoch: Epoch, nowMs: number) =>
 *   {startMs: number, freezeMs: number, transcriptMs: number, endMs: number}} */
export function getEpochTimes(epoch, nowMs) {
  const startMs = epoch.start_timestamp_ms || nowMs;
  const endMs = epoch.end_timestamp_ms ?? Math.max(nowMs, startMs);
  const freezeMs = epoch.freeze_timestamp_ms ?? endMs;
  return { startMs, freezeMs, transcriptMs: epoch.transcript_timestamp_ms ?? endMs, endMs };
}

/** Splits a phase at the `stops` in it.
 * @type {(className: string, fromMs: number, toMs: number, stops: ChainStop[]) =>
 *   [className: string, durationMs: number][]} */
function splitPhase(className, fromMs, toMs, stops) {
  const stopTimesMs = stops.flatMap((stop) => [stop.start_timestamp_ms, stop.end_timestamp_ms]);
  const endsMs = [...stopTimesMs.map((timeMs) => Math.min(Math.max(timeMs, fromMs), toMs)), toMs];
  return endsMs.map((endMs, index) => [
    index % 2 ? "late" : className,
    endMs - (endsMs[index - 1] ?? fromMs),
  ]);
}

/** @param {View} view */
export function renderTimeline({ status, latestEpochs: epochs, records, nowMs, isLive }) {
  const times = epochs.map(([, { value }]) => value && getEpochTimes(value, nowMs));
  const durationsMs = times.map((time) => (time ? time.endMs - time.startMs : 0));
  const scaleMs = Math.max(status.epoch_duration_ms, ...durationsMs);
  const rows = epochs.map(([number, { value: epoch, error }], index) => {
    const link = createEpochLink(number, `Epoch ${number}`);
    if (!epoch || !times[index]) {
      const note = createElement("span", "muted", error ? "Cannot be read" : "Loading…");
      return createElement("div", "epoch", link, createBar([]), note);
    }
    const { startMs, freezeMs, transcriptMs, endMs } = times[index];
    const isEnded = epoch.phase === "ended";
    const isLate =
      endMs - freezeMs >= LATE_HANDOFF_DELAY_MS && (isEnded || status.late_handoff !== null);
    const idleMs = isEnded || isLive ? 0 : Math.max(freezeMs - (status.timestamp_ms || nowMs), 0);
    const stops = records.get(number)?.value?.stops ?? [];
    const segments = [
      ...splitPhase("active", startMs, freezeMs - idleMs, stops),
      ...splitPhase("late", freezeMs - idleMs, freezeMs, []),
      ...splitPhase(isLate ? "late" : "frozen", freezeMs, transcriptMs, stops),
      ...splitPhase(isLate ? "late" : "key_committed", transcriptMs, endMs, stops),
    ];
    const bar = createBar(segments.map(([name, durationMs]) => [name, durationMs / scaleMs]));
    const duration = formatDuration(endMs - freezeMs);
    let state = isLive ? "in progress" : "no new blocks";
    if (isEnded) state = `handoff in ${duration}`;
    else if (isLate) state = `handoff late, ${duration} so far`;
    const stoppedMs = stops.reduce(
      (sum, stop) => sum + stop.end_timestamp_ms - stop.start_timestamp_ms,
      0,
    );
    if (stoppedMs > 0) state += `, was stopped for ${formatDuration(stoppedMs)}`;
    const className = isLate || idleMs + stoppedMs > 0 ? "failure" : "muted";
    const note = createElement(
      "span",
      className,
      `${epoch.validators.length} validators, ${state}`,
    );
    return createElement("div", "epoch", link, bar, note);
  });
  renderChildren("timeline", ...rows.reverse());
}

/** @type {(view: View, epoch: Epoch) => HTMLElement} */
function createMemberTable({ status, isReachable, profiles }, epoch) {
  const hasStates = isReachable && epoch.epoch === status.local_epoch;
  const reasons = new Map(
    status.missing_validators.map((missing) => [missing.account, missing.reason]),
  );
  const validators = epoch.validators.toSorted((a, b) => Number(BigInt(b.stake) - BigInt(a.stake)));
  const rows = validators.map(({ account, stake, address }) => {
    const reason = reasons.get(account);
    const state = reason
      ? createElement("span", "failure", REASON_NAMES[reason] ?? reason)
      : createElement("span", "success", "Present");
    return [
      createCopyButton(account),
      `${formatInteger(stake)} (${formatShare(stake, epoch.total_stake)})`,
      createCopyButton(address, "address"),
      ...(hasStates ? [state] : []),
    ];
  });
  const metadata = new Map(profiles.value?.profiles.map((profile) => [profile.account, profile]));
  return createValidatorTable(
    ["Validator", "Stake", "Address", ...(hasStates ? ["State"] : [])],
    rows,
    validators.map(({ account }) => metadata.get(account)),
  );
}

/** @param {View} view */
export function renderSelectedEpoch(view) {
  const { status, selectedEpoch: number } = view;
  const reading = view.epochs.at(-1)?.[1] ?? {};
  const isPast = number < status.local_epoch;
  renderChildren("epoch-title", `Epoch ${number}${isPast ? " (ended)" : ""}`);
  renderChildren(
    "epoch-links",
    createEpochLink(number - 1, "Previous", number > 0),
    createEpochLink(number + 1 === status.local_epoch ? null : number + 1, "Next", isPast),
    createEpochLink(null, "Latest", location.hash.startsWith("#epoch=")),
  );
  const details = reading.value && [
    createElement("p", "muted", "Group key", createCopyButton(reading.value.group_key, "key")),
    createMemberTable(view, reading.value),
  ];
  renderChildren("epoch", ...createReadingNotes(`epoch ${number}`, reading), ...(details ?? []));
}

/** Returns rows of change, account and detail. @type {(from: ValidatorSet, to: ValidatorSet) => string[][]} */
function listChanges(from, to) {
  const remaining = new Map(from.validators.map((validator) => [validator.account, validator]));
  const changes = [];
  for (const { account, stake, address, keys } of to.validators) {
    const old = remaining.get(account);
    remaining.delete(account);
    if (!old) {
      changes.unshift(["Join", account, `Stake ${formatInteger(stake)}, at ${address}`]);
      continue;
    }
    if (old.stake !== stake)
      changes.push(["Stake", account, `${formatInteger(old.stake)} → ${formatInteger(stake)}`]);
    if (old.address !== address) changes.push(["Address", account, `${old.address} → ${address}`]);
    if (JSON.stringify(old.keys) !== JSON.stringify(keys))
      changes.push(["Keys", account, "Rotated"]);
  }
  for (const { account, stake } of remaining.values())
    changes.unshift([
      from.suspended_validators?.includes(account) ? "Suspension" : "Leave",
      account,
      `Stake ${formatInteger(stake)}`,
    ]);
  return changes;
}

/** @param {View} view */
export function renderChanges({ status, selectedEpoch, epochs, next }) {
  const notes = epochs.flatMap(([number, it]) =>
    it.value ? [] : createReadingNotes(`epoch ${number}`, it),
  );
  /** @type {[ValidatorSet | undefined, string][]} */
  const sets = epochs.map(([, { value }]) => [value, ""]);
  if (selectedEpoch === status.local_epoch) {
    notes.unshift(...createReadingNotes("the upcoming changes", next));
    const { frozen, pending } = next.value ?? {};
    if (frozen && frozen.epoch > selectedEpoch) sets.push([frozen, " (frozen)"]);
    if (pending && pending.epoch > selectedEpoch) sets.push([pending, " (pending)"]);
  }
  const rowsByEpoch = sets.map(([set, suffix], index) => {
    const previous = sets[index - 1]?.[0];
    if (!set || previous?.epoch !== set.epoch - 1) return [];
    return listChanges(previous, set).map(([change, account, detail]) => [
      `Epoch ${set.epoch}${suffix}`,
      change,
      createCopyButton(account),
      createElement("span", "detail", detail),
    ]);
  });
  const rows = rowsByEpoch.reverse().flat();
  const table = createTable(["Takes effect", "Change", "Validator", "Detail"], rows);
  if (selectedEpoch < status.local_epoch) {
    const range = `from epoch ${epochs[0][0]} to epoch ${selectedEpoch}`;
    const subject = rows.length + notes.length > 0 ? "Changes" : "No changes";
    const link = createEpochLink(null, "Show the latest changes");
    notes.unshift(createElement("p", "muted", `${subject} ${range}. `, link));
  }
  if (rows.length > 0) renderChildren("changes", ...notes, table);
  else if (notes.length > 0) renderChildren("changes", ...notes);
  else renderChildren("changes", `None since the start of epoch ${epochs[0][0]}`);
}
