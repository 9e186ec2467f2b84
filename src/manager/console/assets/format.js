const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const ROUNDED_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const INTEGER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const CLOCK_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });

/** @param {number} count */
export function formatCount(count) {
  return INTEGER_FORMAT.format(count);
}

/** @param {number} bytes */
export function formatSize(bytes) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(bytes, 1)) / 10), SIZE_UNITS.length - 1);
  return `${ROUNDED_FORMAT.format(bytes / 1024 ** exponent)} ${SIZE_UNITS[exponent]}`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds >= 1000) return `${ROUNDED_FORMAT.format(milliseconds / 1000)} s`;
  if (milliseconds >= 1) return `${ROUNDED_FORMAT.format(milliseconds)} ms`;
  return `${formatCount(milliseconds * 1000)} µs`;
}

/** @param {number} fraction */
export function formatPercent(fraction) {
  return `${formatCount(100 * fraction)}%`;
}

/** @param {number} unixTimeMs */
export function formatClockTime(unixTimeMs) {
  return CLOCK_FORMAT.format(unixTimeMs);
}

/** @param {string} isoTime */
export function formatDateTime(isoTime) {
  return DATE_FORMAT.format(new Date(isoTime));
}
