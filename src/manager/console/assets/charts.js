import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatSize } from "./format.js";
import { HISTORY_DURATION_MS } from "./load_history.js";

/** @type {Operation[]} */
const OPERATIONS = ["read", "write"];
const PLOT = { left: 60, right: 420, top: 8, bottom: 80 };
const VIEW_HEIGHT = 96;
const MAX_CONNECTED_GAP_MS = 10000;

/**
 * @typedef {object} Quantity
 * @property {string} title
 * @property {keyof RequestRates} key
 * @property {number} unitBase The ratio between consecutive units.
 * @property {(value: number) => string} formatValue
 */

/** @type {Quantity[]} */
const QUANTITIES = [
  { title: "Requests/s", key: "requestsPerSecond", unitBase: 1000, formatValue: formatCount },
  {
    title: "Throughput",
    key: "bytesPerSecond",
    unitBase: 1024,
    formatValue: (bytes) => `${formatSize(bytes)}/s`,
  },
  { title: "Latency, p99", key: "p99Ms", unitBase: 1000, formatValue: formatDuration },
];

/**
 * @param {number} maximum
 * @param {number} unitBase
 */
function chooseAxisLimit(maximum, unitBase) {
  const unit = unitBase ** Math.floor(Math.log(maximum || 1) / Math.log(unitBase));
  const steps = [1, 10, 100].flatMap((decade) => [2, 4, 6, 10].map((step) => step * decade));
  return unit * (steps.find((step) => step * unit >= maximum) || unitBase);
}

/**
 * Returns SVG path data, with gaps where a fraction is NaN or a refresh was missed.
 * @param {LoadPoint[]} points
 * @param {(point: LoadPoint) => number} getFraction
 */
function tracePath(points, getFraction) {
  let previousTimeMs = -Infinity;
  return points.filter((point) => !Number.isNaN(getFraction(point))).map((point) => {
    const ageMs = points[points.length - 1].timeMs - point.timeMs;
    const x = PLOT.right - (PLOT.right - PLOT.left) * ageMs / HISTORY_DURATION_MS;
    const position = `${x.toFixed(1)},${getPlotY(getFraction(point)).toFixed(1)}`;
    const isConnected = point.timeMs - previousTimeMs <= MAX_CONNECTED_GAP_MS;
    previousTimeMs = point.timeMs;
    return isConnected ? `L${position}` : `M${position}h0`;
  }).join("");
}

/** @param {number} fraction Of the axis limit. */
function getPlotY(fraction) {
  return PLOT.bottom - fraction * (PLOT.bottom - PLOT.top);
}

/** @param {(fraction: number) => string} formatLabel */
function renderAxes(formatLabel) {
  /** @type {(x: number, y: number, anchor: string, text: string) => Element} */
  const renderLabel = (x, y, anchor, text) =>
    createElement("text", { x, y, "text-anchor": anchor }, text);
  return [
    ...[0, 0.5, 1].flatMap((fraction) => {
      const y = getPlotY(fraction);
      return [
        createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
        renderLabel(PLOT.left - 6, y + 3, "end", fraction === 0 ? "0" : formatLabel(fraction)),
      ];
    }),
    renderLabel(PLOT.left, VIEW_HEIGHT - 2, "start", `${HISTORY_DURATION_MS / 60000} min ago`),
    renderLabel(PLOT.right, VIEW_HEIGHT - 2, "end", "now"),
  ];
}

/**
 * @param {LoadPoint[]} points
 * @param {Quantity} quantity
 */
function renderChart(points, { title, key, unitBase, formatValue }) {
  const values = points.flatMap((point) => OPERATIONS.map((name) => point[name][key] || 0));
  const limit = chooseAxisLimit(Math.max(0, ...values), unitBase);
  const legends = OPERATIONS.map((operation) => {
    const latest = points.length === 0 ? NaN : points[points.length - 1][operation][key];
    return createElement("span", { class: `legend ${operation}` }, `${operation} `,
      createElement("strong", {}, Number.isNaN(latest) ? "–" : formatValue(latest)));
  });
  const paths = OPERATIONS.map((operation) => createElement("path",
    { class: operation, d: tracePath(points, (point) => point[operation][key] / limit) }));
  return createElement("figure", { class: "panel" },
    createElement("figcaption", { class: "toolbar" }, createElement("h2", {}, title), ...legends),
    createElement("svg",
      { "class": "chart", "viewBox": `0 0 ${PLOT.right + 2} ${VIEW_HEIGHT}`, "aria-hidden": true },
      ...renderAxes((fraction) => formatValue(fraction * limit)), ...paths));
}

/** @param {LoadPoint[]} points */
export function renderLoadCharts(points) {
  return createElement("div", { class: "columns" },
    ...QUANTITIES.map((quantity) => renderChart(points, quantity)));
}
