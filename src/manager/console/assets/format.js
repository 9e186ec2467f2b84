export const SECONDS_PER_DAY = 86400;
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
  const count = bytes / 1024 ** exponent;
  const format = count < 1000 ? ROUNDED_FORMAT : INTEGER_FORMAT;
  return `${format.format(count)} ${SIZE_UNITS[exponent]}`;
}

/** @param {number} seconds An estimate. */
export function formatTimeSpan(seconds) {
  if (seconds < 120) return `${formatCount(seconds)} s`;
  if (seconds < 2 * 3600) return `${formatCount(seconds / 60)} min`;
  if (seconds < 2 * SECONDS_PER_DAY) return `${(seconds / 3600).toFixed(1)} h`;
  return `${formatCount(seconds / SECONDS_PER_DAY)} days`;
}

/** @param {number} milliseconds */
export function formatDuration(milliseconds) {
  if (milliseconds >= 1000) return `${ROUNDED_FORMAT.format(milliseconds / 1000)} s`;
  if (milliseconds >= 1) return `${ROUNDED_FORMAT.format(milliseconds)} ms`;
  return `${formatCount(milliseconds * 1000)} µs`;
}

/** @param {number} seconds Exact, in the largest unit that divides it. */
export function formatInterval(seconds) {
  if (seconds % SECONDS_PER_DAY === 0) return `${seconds / SECONDS_PER_DAY} d`;
  if (seconds % 3600 === 0) return `${seconds / 3600} h`;
  return seconds % 60 === 0 ? `${seconds / 60} min` : `${seconds} s`;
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
