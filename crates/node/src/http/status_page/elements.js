// Elements and formats. Text reaches the page only as text nodes, never as markup.

/** @import {Metadata, Reading} from "./api.js" */
/** @typedef {Node | string} Child */

const MAX_UNSCROLLED_ROWS = 14;

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @type {(tag: string, className: string, ...children: Child[]) => HTMLElement} */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @type {(element: Element, source: Element) => void} */
function patchAttributes(element, source) {
  for (const name of element.getAttributeNames())
    if (!source.hasAttribute(name)) element.removeAttribute(name);
  for (const { name, value } of source.attributes) element.setAttribute(name, value);
}

/** Keeps links and equal nodes, with their selection and focus.
 * @type {(parent: Node, children: Node[]) => void} */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const old = parent.childNodes[index];
    if (old instanceof HTMLAnchorElement && child instanceof HTMLAnchorElement)
      patchAttributes(old, child);
    if (!old) parent.appendChild(child);
    else if (old.cloneNode().isEqualNode(child.cloneNode()))
      patchChildren(old, [...child.childNodes]);
    else old.replaceWith(child);
  });
  [...parent.childNodes].slice(children.length).forEach((extra) => extra.remove());
}

/** @type {(id: string, ...children: Child[]) => void} */
export function renderChildren(id, ...children) {
  patchChildren(getElement(id), [...createElement("div", "", ...children).childNodes]);
}

/** Holds the whole of `text`, which the style may shorten. A click copies it. @param {string} text */
export function createCopyButton(text, className = "short") {
  const button = createElement("button", `copy ${className}`, text);
  button.title = `Copy ${text}`;
  return button;
}

/** Inserts a column with each row's metadata after its account, if any row has some.
 * @type {(headings: string[], rows: Child[][], metadata: (Metadata | undefined)[]) => HTMLElement} */
export function createValidatorTable(headings, rows, metadata) {
  if (!metadata.some((item) => item?.name || item?.contact)) return createTable(headings, rows);
  /** @type {(item: Metadata | undefined) => HTMLElement} */
  const createCell = (item) =>
    createElement(
      "span",
      "metadata",
      ...(item?.name ? [createElement("bdi", "", item.name)] : []),
      ...(item?.contact ? [createCopyButton(item.contact, "contact")] : []),
    );
  return createTable(
    headings.toSpliced(1, 0, "Name and contact"),
    rows.map((cells, index) => cells.toSpliced(1, 0, createCell(metadata[index]))),
  );
}

/** @param {[className: string, fraction: number][]} segments */
export function createBar(segments) {
  const children = segments.map(([className, fraction]) => {
    const segment = createElement("div", className);
    segment.style.width = fraction > 0 ? `max(3px, ${100 * Math.min(fraction, 1)}%)` : "0";
    return segment;
  });
  return createElement("div", "bar", ...children);
}

/** @type {(headings: string[], rows: Child[][]) => HTMLElement} */
export function createTable(headings, rows) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const createRow = (tag, cells) => {
    const elements = cells.map((cell) => createElement(tag, "", cell));
    elements.forEach((element, index) => (element.dataset.heading = headings[index]));
    return createElement("tr", "", ...elements);
  };
  const head = createElement("thead", "", createRow("th", headings));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  const table = createElement("table", "", head, body);
  if (rows.length <= MAX_UNSCROLLED_ROWS) return createElement("div", "scroll", table);
  const hint = createElement("p", "muted", `Scroll the table to see all ${rows.length} rows.`);
  return createElement("div", "", hint, createElement("div", "scroll limited", table));
}

/** @param {number | string} value */
export const formatInteger = (value) => BigInt(value).toLocaleString("en");

/** @type {(stake: string, totalStake: string) => string} */
export const formatShare = (stake, totalStake) =>
  `${((100 * Number(stake)) / Number(totalStake)).toFixed(1)}%`;

/** @param {string} text */
export const formatSentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}.`;

/** The space before the unit does not break. @param {number} durationMs */
export function formatDuration(durationMs) {
  if (durationMs < 1000) return `${Math.round(durationMs)}\u00a0ms`;
  if (durationMs < 10_000) return `${(durationMs / 1000).toFixed(1)}\u00a0s`;
  if (durationMs < 120_000) return `${Math.floor(durationMs / 1000)}\u00a0s`;
  if (durationMs < 7_200_000) return `${Math.floor(durationMs / 60_000)}\u00a0min`;
  return `${Math.floor(durationMs / 3_600_000)}\u00a0h`;
}

/** Says why a reading is absent or old, if it is. @type {(name: string, reading: Reading<unknown>) => HTMLElement[]} */
export function createReadingNotes(name, { value, receivedAt, error }) {
  if (!error) return value ? [] : [createElement("p", "muted", `Loading ${name}…`)];
  const age =
    receivedAt === undefined
      ? ""
      : ` The data below is ${formatDuration(performance.now() - receivedAt)} old.`;
  return [createElement("p", "failure", `Cannot read ${name}: ${error}.${age}`)];
}
