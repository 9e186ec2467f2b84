// Converts the controllers' cumulative counters to rates and latency percentiles.

export const HISTORY_DURATION_MS = 120000;
export const ALL_PAIRS = "";

/** @param {number[]} values */
export function computeSum(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/**
 * A counter that has decreased belongs to a restarted controller, and has started from zero.
 * @param {RequestCounters} current
 * @param {RequestCounters} previous
 * @returns {RequestCounters}
 */
function subtractCounters(current, previous) {
  const bytes = current.bytes - previous.bytes;
  const counts = current.latency_bucket_counts.map(
    (count, index) => count - previous.latency_bucket_counts[index]);
  return Math.min(bytes, ...counts) < 0 ? current : { bytes, latency_bucket_counts: counts };
}

/**
 * Interpolates linearly within a bucket. Returns NaN if all counts are zero.
 * @param {number[]} counts Has one more element than bounds, for the unbounded bucket.
 * @param {number[]} bounds
 * @param {number} quantile
 */
function estimateQuantile(counts, bounds, quantile) {
  let rank = quantile * computeSum(counts);
  if (rank === 0) return NaN;
  for (const [index, upperBound] of bounds.entries()) {
    const lowerBound = index === 0 ? 0 : bounds[index - 1];
    if (rank <= counts[index]) return lowerBound + (upperBound - lowerBound) * rank / counts[index];
    rank -= counts[index];
  }
  return bounds[bounds.length - 1];
}

/**
 * @param {RequestCounters[]} increments
 * @param {number[]} boundsSeconds
 * @param {number} seconds
 * @returns {RequestRates}
 */
function computeRates(increments, boundsSeconds, seconds) {
  const counts = Array.from({ length: boundsSeconds.length + 1 }, (_, index) =>
    computeSum(increments.map((increment) => increment.latency_bucket_counts[index] || 0)));
  return {
    requestsPerSecond: computeSum(counts) / seconds,
    bytesPerSecond: computeSum(increments.map((increment) => increment.bytes)) / seconds,
    p99Ms: 1000 * estimateQuantile(counts, boundsSeconds, 0.99),
  };
}

/** @param {LoadCounters} counters */
function getSourceKey(counters) {
  return `${counters.controller} ${counters.pool}`;
}

export class LoadHistory {
  constructor() {
    /** @type {Map<string, LoadCounters>} */
    this.lastCounters = new Map();
    this.lastTimeMs = NaN;
    /** @type {Map<string, LoadPoint[]>} */
    this.pointsByPair = new Map();
  }

  /** @param {string} pairName Or ALL_PAIRS. */
  getPoints(pairName) {
    return this.pointsByPair.get(pairName) || [];
  }

  /**
   * @param {ClusterStatus} status
   * @param {number} timeMs Monotonic.
   */
  addStatus(status, timeMs) {
    if (timeMs > this.lastTimeMs) {
      const bounds = status.latency_bounds_seconds;
      this.addPoint(ALL_PAIRS, status.load, bounds, timeMs);
      for (const { name } of status.pairs) {
        this.addPoint(name, status.load.filter((source) => source.pair === name), bounds, timeMs);
      }
    }
    this.lastCounters = new Map(status.load.map((source) => [getSourceKey(source), source]));
    this.lastTimeMs = timeMs;
  }

  /**
   * @private
   * @param {string} pairName
   * @param {LoadCounters[]} sources
   * @param {number[]} boundsSeconds
   * @param {number} timeMs
   */
  addPoint(pairName, sources, boundsSeconds, timeMs) {
    const getRates = (/** @type {Operation} */ operation) => {
      const increments = sources.map((source) => {
        const previous = this.lastCounters.get(getSourceKey(source)) || source;
        return subtractCounters(source[operation], previous[operation]);
      });
      return computeRates(increments, boundsSeconds, (timeMs - this.lastTimeMs) / 1000);
    };
    this.pointsByPair.set(pairName, [
      ...this.getPoints(pairName).filter((point) => timeMs - point.timeMs <= HISTORY_DURATION_MS),
      { timeMs, read: getRates("read"), write: getRates("write") },
    ]);
  }
}
