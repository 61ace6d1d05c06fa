// The node's record of each validator's work in the selected epoch.

/** @import {Participation, View} from "./api.js" */
import {
  createCopyButton,
  createElement,
  createReadingNotes,
  createTable,
  formatDuration,
  formatInteger,
  renderChildren,
} from "./elements.js";

/** A lower `vote_fraction` is highlighted. */
const MIN_HEALTHY_VOTE_FRACTION = 0.9;

/** @param {number | null} fraction */
const formatFraction = (fraction) =>
  fraction === null ? "Unknown" : `${(100 * fraction).toFixed(1)}%`;

/** @param {Participation} record */
function createRecordNotes({ conflicts, stops, has_all_blocks: hasAllBlocks, block_count: count }) {
  const conflictNotes = conflicts.map(({ account }) =>
    createElement("p", "failure", createCopyButton(account), " signed conflicting votes."),
  );
  const stopNotes = stops.map(({ start_timestamp_ms: startMs, end_timestamp_ms: endMs }) => {
    const [duration, start] = [formatDuration(endMs - startMs), new Date(startMs).toUTCString()];
    return createElement("p", "failure", `The chain stopped for ${duration} on ${start}.`);
  });
  const gapNote = `This node has counted only ${formatInteger(count)} of the epoch's blocks.`;
  const gapNotes = hasAllBlocks ? [] : [createElement("p", "caution", gapNote)];
  return [...conflictNotes, ...stopNotes, ...gapNotes];
}

/** @param {Participation} record */
function createRecordTable({ validators, has_ended: hasEnded }) {
  const sorted = validators.toSorted((a, b) => (a.vote_fraction ?? 1) - (b.vote_fraction ?? 1));
  const rows = sorted.map((validator) => {
    const isAbsent = (validator.vote_fraction ?? 1) < MIN_HEALTHY_VOTE_FRACTION;
    const dealing = validator.has_dealt ? "Used" : "Not used";
    return [
      createCopyButton(validator.account),
      createElement("span", isAbsent ? "failure" : "", formatFraction(validator.vote_fraction)),
      formatFraction(validator.certified_fraction),
      formatInteger(validator.led_term_count),
      formatInteger(validator.failed_term_count),
      hasEnded ? dealing : "Not yet",
      validator.software_version ?? "Unknown",
    ];
  });
  const headings = ["Voting", "In certificates", "Terms led", "Terms failed", "Dealing", "Version"];
  return createTable(["Validator", ...headings], rows);
}

/** @param {View} view */
export function renderParticipation({ selectedEpoch, records }) {
  const reading = records.get(selectedEpoch) ?? {};
  const record = reading.value;
  const details = record ? [...createRecordNotes(record), createRecordTable(record)] : [];
  renderChildren("participation-title", `Participation in epoch ${selectedEpoch}`);
  renderChildren("participation", ...createReadingNotes("the record", reading), ...details);
}
