import { renderBadge, renderHeading, renderPairLink, renderUsage } from "./components.js";
import { SECONDS_PER_DAY, formatSize, formatTimeSpan } from "./format.js";
import { hasUsage } from "./health.js";
import { compareNames, handleListControl, renderList, renderSearchInput } from "./list_view.js";

/** @param {Pool} pool */
function renderForecast(pool) {
  if (pool.full) return renderBadge("critical", "full");
  if (pool.days_until_full === null) return "no estimate";
  return formatTimeSpan(pool.days_until_full * SECONDS_PER_DAY);
}

/**
 * @param {string} heading
 * @param {(pool: Pool) => number} getValue
 * @param {(pool: Pool) => Content} render
 * @returns {import("./list_view.js").Column<Pool>}
 */
function createUsageColumn(heading, getValue, render = (pool) => formatSize(getValue(pool))) {
  return {
    heading,
    compare: (first, second) => getValue(first) - getValue(second),
    renderCell: (pool) => (hasUsage(pool) ? render(pool) : "unknown"),
  };
}

/** @type {import("./list_view.js").Column<Pool>[]} */
const COLUMNS = [
  {
    heading: "Pool",
    compare: (first, second) => compareNames(first.name, second.name),
    renderCell: (pool) => renderPairLink(pool.pair, pool.name),
  },
  createUsageColumn("Used", (pool) => pool.used_bytes / pool.capacity_bytes,
    (pool) => renderUsage(pool.used_bytes, pool.capacity_bytes)),
  createUsageColumn("Reserved", (pool) => pool.reserved_bytes),
  createUsageColumn("Snapshots", (pool) => pool.snapshot_bytes),
  createUsageColumn("Provisioned", (pool) => pool.provisioned_bytes),
  createUsageColumn("Full in",
    (pool) => (pool.days_until_full === null ? Number.MAX_VALUE : pool.days_until_full),
    renderForecast),
];

/** @returns {Page} */
export function createCapacityPage() {
  return {
    title: "Capacity",
    handleControl: handleListControl,
    renderContent: ({ pairs }) => [
      renderHeading("Capacity", renderSearchInput("Search by pool")),
      ...renderList("pools", pairs.flatMap((pair) => pair.pools), COLUMNS, ({ name }) => name),
    ],
  };
}
