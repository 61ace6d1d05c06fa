// The commit latency of the last minute.

/** @import {View} from "./api.js" */
import { createReadingNotes, formatDuration, getElement, renderChildren } from "./elements.js";
import { getEpochTimes } from "./epochs.js";

const WINDOW_MS = 60_000;
/** The line breaks wherever a second has no sample. */
const SAMPLE_INTERVAL_MS = 1000;

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => Element} */
function createShape(tag, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.textContent = text;
  return shape;
}

/** @param {View} view */
export function renderLatency({
  status,
  latestEpochs,
  records,
  latency,
  nowMs,
  isLive,
  isReachable,
}) {
  const [left, right, top, bottom] = [52, getElement("latency").clientWidth - 2, 10, 176];
  const startMs = nowMs - WINDOW_MS;
  const samples = (latency.value?.samples ?? []).filter((sample) => sample.timestamp_ms >= startMs);
  const scaleMs = 100 * Math.ceil(Math.max(1, ...samples.map((sample) => sample.max_ms)) / 100);
  /** @param {number} timeMs */
  const computeX = (timeMs) =>
    left + (right - left) * Math.min(Math.max(timeMs - startMs, 0) / WINDOW_MS, 1);
  /** @param {number} latencyMs */
  const computeY = (latencyMs) => bottom - ((bottom - top) * latencyMs) / scaleMs;
  /** @type {(className: string, fromMs: number, toMs: number) => Element} */
  const createBand = (className, fromMs, toMs) => {
    const [x, width] = [computeX(fromMs), Math.max(computeX(toMs) - computeX(fromMs), 2)];
    return createShape("rect", { class: className, x, width, y: top, height: bottom - top });
  };
  const shapes = [0, scaleMs / 2, scaleMs].flatMap((latencyMs) => {
    const y = computeY(latencyMs);
    const label = formatDuration(latencyMs);
    return [
      createShape("line", { x1: left, x2: right, y1: y, y2: y }),
      createShape("text", { x: left - 8, y: y + 4, "text-anchor": "end" }, label),
    ];
  });
  for (const [number, { value }] of latestEpochs) {
    for (const stop of records.get(number)?.value?.stops ?? [])
      if (stop.end_timestamp_ms > startMs)
        shapes.push(createBand("late", stop.start_timestamp_ms, stop.end_timestamp_ms));
    const times = value && getEpochTimes(value, nowMs);
    if (times && times.endMs > Math.max(times.freezeMs, startMs))
      shapes.push(createBand("frozen", times.freezeMs, times.endMs));
  }
  if (!isLive) shapes.push(createBand("late", status.timestamp_ms, nowMs));
  for (const [className, field] of /** @type {const} */ ([
    ["maximum", "max_ms"],
    ["active", "median_ms"],
  ])) {
    const commands = samples.map((sample, index) => {
      const isJoined = sample.timestamp_ms - samples[index - 1]?.timestamp_ms <= SAMPLE_INTERVAL_MS;
      const point = `${computeX(sample.timestamp_ms)},${computeY(sample[field])}`;
      return isJoined ? `L${point}` : `M${point}h0`;
    });
    shapes.push(createShape("path", { class: className, d: commands.join("") }));
  }
  const note = latency.value && samples.length === 0 ? "No client commit in the last minute" : "";
  renderChildren("latency-notes", ...createReadingNotes("the latency", latency));
  renderChildren(
    "latency",
    ...shapes,
    createShape("text", { x: (left + right) / 2, y: 70, "text-anchor": "middle" }, note),
    createShape("text", { x: left, y: bottom + 18 }, "60 s earlier"),
    createShape(
      "text",
      { x: right, y: bottom + 18, "text-anchor": "end" },
      isReachable ? "Now" : "Last response",
    ),
  );
}
