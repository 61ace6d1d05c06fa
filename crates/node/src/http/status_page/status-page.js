// Polls the node's API and renders it. No other part of the page waits for a request that takes a
// read barrier, so the page works while the chain is stopped.

/** @import {Epoch, NextValidators, Participation, Reading, Status, View} from "./api.js" */
import { fetchReading } from "./api.js";
import { getElement } from "./elements.js";
import { renderChanges, renderSelectedEpoch, renderTimeline } from "./epochs.js";
import { renderLatency } from "./latency.js";
import {
  renderGate,
  renderMissingValidators,
  renderSummary,
  renderUpgrade,
  renderWarnings,
} from "./overview.js";
import { renderParticipation } from "./participation.js";

const EPOCH_COUNT = 6;
const POLL_INTERVAL_MS = 500;
const PROFILE_POLL_INTERVAL_MS = 5000;
const MAX_RECORD_AGE_MS = 2000;
const MAX_LIVE_BLOCK_AGE_MS = 1000;
const COPY_NOTICE_MS = 1500;

/** @type {Reading<Status>} */
let statusReading = {};
/** @type {View["latency"]} */
let latency = {};
/** @type {Reading<NextValidators>} */
let next = {};
/** @type {View["profiles"]} */
let profiles = {};
/** @type {Map<number, Reading<Epoch>>} */
let epochReadings = new Map();
/** @type {View["records"]} */
let records = new Map();

/** Returns the epoch of the URL's fragment, or else the local one. @param {Status} status */
const getSelectedEpoch = (status) =>
  Number(/^#epoch=(\d{1,15})$/.exec(location.hash)?.[1] ?? status.local_epoch);

/** @type {(lastEpoch: number, status: Status) => number[]} */
function listEpochsUpTo(lastEpoch, status) {
  const count = lastEpoch > status.local_epoch ? 1 : Math.min(lastEpoch + 1, EPOCH_COUNT);
  return Array.from({ length: count }, (_, index) => lastEpoch - count + 1 + index);
}

function renderPage() {
  renderWarnings(statusReading);
  const { value: status, sentAtMs = 0, error } = statusReading;
  if (!status) return;
  /** @type {(lastEpoch: number) => View["epochs"]} */
  const listReadings = (lastEpoch) =>
    listEpochsUpTo(lastEpoch, status).map((number) => [
      number,
      epochReadings.get(number) ?? { error },
    ]);
  // Without a response the page knows nothing about the present, so it keeps the last state.
  const isLive = status.is_ready || sentAtMs - status.timestamp_ms < MAX_LIVE_BLOCK_AGE_MS;
  /** @type {View} */
  const view = {
    status,
    nowMs: isLive ? status.timestamp_ms : sentAtMs,
    isLive,
    isReachable: !error,
    selectedEpoch: getSelectedEpoch(status),
    epochs: listReadings(getSelectedEpoch(status)),
    latestEpochs: listReadings(status.local_epoch),
    records,
    next,
    profiles,
    latency,
  };
  renderSummary(view);
  renderMissingValidators(view);
  renderUpgrade(view);
  renderTimeline(view);
  renderGate(view);
  renderLatency(view);
  renderSelectedEpoch(view);
  renderParticipation(view);
  renderChanges(view);
}

/** Combines the local epoch's start with its progress in `status`, so it takes no read barrier.
 * @type {(status: Status, known: Reading<Epoch>) => Promise<Reading<Epoch>>} */
async function fetchLocalEpoch(status, known) {
  const reading = await fetchReading(`v1/epochs/${status.local_epoch}/start`, known);
  if (!reading.value) return reading;
  const { phase, freeze_timestamp_ms, transcript_timestamp_ms } = status;
  const progress = { phase, freeze_timestamp_ms, transcript_timestamp_ms, end_timestamp_ms: null };
  return { ...reading, value: { ...reading.value, ...progress } };
}

/** Returns a reading of `number`. An ended epoch never changes. @type {(number: number, status: Status) =>
 *   Promise<[number, Reading<Epoch>]>} */
async function fetchEpoch(number, status) {
  const known = epochReadings.get(number) ?? {};
  if (known.value?.phase === "ended") return [number, known];
  if (number > status.local_epoch) return [number, { error: "it has not started on this node" }];
  if (number === status.local_epoch) return [number, await fetchLocalEpoch(status, known)];
  return [number, await fetchReading(`v1/epochs/${number}`, known)];
}

/** @type {(number: number, status: Status) => Promise<[number, Reading<Participation>]>} */
async function fetchRecord(number, status) {
  const known = records.get(number) ?? {};
  const isRecent = performance.now() - (known.receivedAt ?? -Infinity) < MAX_RECORD_AGE_MS;
  // The versions and the conflicts of an ended epoch may still change.
  if (isRecent || (known.value?.has_ended && number !== getSelectedEpoch(status)))
    return [number, known];
  if (number > status.local_epoch) return [number, { error: "the epoch has not started" }];
  return [number, await fetchReading(`v1/epochs/${number}/participation`, known)];
}

async function refreshStatus() {
  const previous = statusReading.value;
  const readings = await Promise.all([
    fetchReading("v1/status", statusReading),
    fetchReading("v1/latency", latency),
  ]);
  if (previous && previous.genesis_hash !== readings[0].value?.genesis_hash) {
    // Another chain has this address now, so nothing that the page holds applies.
    history.replaceState(null, "", location.pathname);
    location.reload();
    return;
  }
  const [{ value: status, error }] = readings;
  if (status && !error) {
    const lastEpochs = [getSelectedEpoch(status), status.local_epoch];
    const numbers = [...new Set(lastEpochs.flatMap((number) => listEpochsUpTo(number, status)))];
    const [epochEntries, recordEntries] = await Promise.all([
      Promise.all(numbers.map((number) => fetchEpoch(number, status))),
      Promise.all(numbers.map((number) => fetchRecord(number, status))),
    ]);
    [epochReadings, records] = [new Map(epochEntries), new Map(recordEntries)];
  }
  [statusReading, latency] = readings;
  renderPage();
}

async function refreshNextValidators() {
  next = await fetchReading("v1/validators/next", next);
}

async function refreshProfiles() {
  profiles = await fetchReading("v1/validators/profiles", profiles);
}

/** @type {(refresh: () => Promise<void>, intervalMs: number) => Promise<void>} */
async function startPolling(refresh, intervalMs) {
  await refresh().finally(() => setTimeout(() => startPolling(refresh, intervalMs), intervalMs));
}

getElement("epoch-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const input = /** @type {HTMLInputElement} */ (getElement("epoch-number"));
  location.hash = `epoch=${input.valueAsNumber}`;
});

addEventListener("hashchange", () => {
  // A shorter page would scroll, and move the links under the pointer.
  document.body.style.minHeight = `${scrollY + innerHeight}px`;
  renderPage();
});

// `navigator.clipboard` does not exist on a page that is served over plain HTTP.
document.addEventListener("click", ({ target }) => {
  if (!(target instanceof HTMLElement && target.matches(".copy"))) return;
  getSelection()?.selectAllChildren(target);
  getElement("copy-notice").hidden = !document.execCommand("copy");
  setTimeout(() => (getElement("copy-notice").hidden = true), COPY_NOTICE_MS);
});

await Promise.all([
  startPolling(refreshStatus, POLL_INTERVAL_MS),
  startPolling(refreshNextValidators, 2 * POLL_INTERVAL_MS),
  startPolling(refreshProfiles, PROFILE_POLL_INTERVAL_MS),
]);
