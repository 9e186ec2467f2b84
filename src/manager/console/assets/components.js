import { createElement } from "./dom.js";
import { formatPercent, formatSize } from "./format.js";

const GAUGE_WARNING_FRACTION = 0.8;

/** @type {Record<string, Severity>} */
const STATE_SEVERITIES = {
  up: "ok", online: "ok", in_sync: "ok",
  slow: "warning", repairing: "warning", resyncing: "warning", warning: "warning",
  unreachable: "warning",
  down: "critical", offline: "critical", stale: "critical", error: "critical",
};

/** @param {string} state Of a node, a pool or a mirror, or the level of an event. */
export function getStateClass(state) {
  return STATE_SEVERITIES[state] || "neutral";
}

/**
 * @param {Severity | "neutral"} severity
 * @param {string} text
 */
export function renderBadge(severity, text) {
  return createElement("span", { class: `badge ${severity}` }, text);
}

/** @param {string} state */
export function renderState(state) {
  return renderBadge(getStateClass(state), state.replace("_", " "));
}

/** @param {string} text */
export function renderMutedText(text) {
  return createElement("span", { class: "muted" }, text);
}

/**
 * The container exists even without problems, so that later siblings keep their nodes and focus.
 * @param {Problem[]} problems
 */
export function renderNotices(problems) {
  return createElement("div", { class: "notices", hidden: problems.length === 0 },
    ...problems.map(({ severity, label, reason }) => createElement("p",
      { class: `notice ${severity}` }, createElement("strong", {}, label), reason)));
}

/** @param {string[]} reasons */
export function renderIncompleteNotices(reasons) {
  return renderNotices(
    reasons.map((reason) => ({ severity: "warning", label: "Incomplete", reason })));
}

/**
 * Its container needs a tabindex, to hold the focus while the button is disabled.
 * @param {string} control
 * @param {string} label
 * @param {string} value
 * @param {boolean} disabled
 */
export function renderActionButton(control, label, value, disabled) {
  return createElement("button",
    { "data-control": control, value, "aria-label": `${label}: ${value}`, disabled }, `${label}…`);
}

/**
 * @param {number} usedBytes
 * @param {number} totalBytes
 */
export function renderUsage(usedBytes, totalBytes) {
  return createElement("span", {}, renderGauge(usedBytes / totalBytes),
    `${formatPercent(usedBytes / totalBytes)} of ${formatSize(totalBytes)}`);
}

/** @param {number} fraction */
export function renderGauge(fraction, isWarning = fraction > GAUGE_WARNING_FRACTION) {
  const percent = formatPercent(Math.min(fraction, 1));
  return createElement("svg",
    { "class": isWarning ? "gauge warning" : "gauge", "role": "img", "aria-label": percent },
    createElement("rect", { width: percent, height: "100%" }));
}

/** @param {string} pairName */
export function getPairUrl(pairName) {
  return `#/pairs/${pairName}`;
}

/**
 * @param {string} pairName
 * @param {string} text
 */
export function renderPairLink(pairName, text) {
  return createElement("a", { href: getPairUrl(pairName) }, text);
}

/** @param {string} volumeName */
export function renderSnapshotsLink(volumeName) {
  return createElement("a", { href: `#/volumes/${encodeURIComponent(volumeName)}` },
    createElement("bdi", {}, volumeName));
}

/**
 * @param {string} title
 * @param {Content[]} contents
 */
export function renderHeading(title, ...contents) {
  return createElement("div", { class: "toolbar summary", tabindex: -1 },
    createElement("h1", {}, title), ...contents);
}

/**
 * @param {string} caption
 * @param {Content[]} headings
 * @param {Content[][]} rows
 */
export function renderTable(caption, headings, rows) {
  // A narrow screen shows each cell on its own line, after its label.
  const labels = headings.map((heading) => createElement("th", {}, heading).textContent || "");
  /** @type {(tag: string, cells: Content[]) => Element} */
  const renderRow = (tag, cells) => createElement("tr", {},
    ...cells.map((cell, index) => createElement(tag, { "data-label": labels[index] }, cell)));
  return createElement("section", { class: "panel" },
    createElement("table", {},
      createElement("caption", {}, caption),
      createElement("thead", {}, renderRow("th", headings)),
      createElement("tbody", {}, ...rows.map((cells) => renderRow("td", cells)))));
}
