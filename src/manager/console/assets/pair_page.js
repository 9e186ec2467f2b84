import { confirmFailover } from "./actions.js";
import { renderLoadCharts } from "./charts.js";
import {
  renderActionButton, renderBadge, renderGauge, renderHeading, renderMutedText, renderNotices,
  renderState, renderTable, renderUsage,
} from "./components.js";
import { createElement } from "./dom.js";
import { TAKEOVER_TYPES, fetchEvents, renderEventTable, renderTimeline } from "./event_pages.js";
import { formatPercent } from "./format.js";
import { getReadiness, hasUsage, listProblems } from "./health.js";

/** @param {Pool} pool */
function renderRedundancy(pool) {
  const progress = pool.rebuild || pool.scrub;
  if (progress) {
    const fraction = progress.completed_bytes / Math.max(progress.total_bytes, 1);
    return createElement("span", {}, renderGauge(fraction, false),
      `${pool.rebuild ? "rebuilding" : "scrubbing"}, ${formatPercent(fraction)}`);
  }
  const isReduced = !!pool.degraded_bytes || !!pool.failed_disk_count;
  return isReduced ? renderBadge("warning", "reduced") : renderBadge("ok", "full");
}

/** @param {Pool[]} pools */
function renderPools(pools) {
  return renderTable("Pools",
    ["Pool", "State", "Home owner", "Current owner", "Epoch", "Mirror", "Journal", "Space",
      "Redundancy"],
    pools.map((pool) => [
      createElement("strong", {}, pool.name),
      renderState(pool.state),
      pool.home_owner,
      pool.current_owner === pool.home_owner
        ? pool.current_owner
        : renderBadge("warning", pool.current_owner || "unknown"),
      pool.epoch === 0 ? "–" : String(pool.epoch),
      // The record of an offline pool tells only the mirror's last state.
      renderState(pool.state === "offline" || pool.epoch === 0 ? "unknown" : pool.mirror_state),
      ...!hasUsage(pool) ? ["unknown", "unknown", "unknown"] : [
        renderUsage(pool.journal_used_bytes, pool.journal_size_bytes),
        renderUsage(pool.used_bytes, pool.capacity_bytes),
        renderRedundancy(pool),
      ],
    ]));
}

/**
 * @param {Controller} controller
 * @param {Pair} pair
 * @param {string} actionObstacle
 */
function renderActions({ name, partner }, { controllers, pools }, actionObstacle) {
  /** @type {(operation: string, label: string, obstacle: string | false) => Element} */
  const renderButton = (operation, label, obstacle) =>
    createElement("div", { class: "action", tabindex: -1 },
      renderActionButton(operation, label, name, Boolean(actionObstacle || obstacle)),
      renderMutedText(actionObstacle || obstacle || ""));
  const isOwned = (/** @type {Pool} */ pool) => pool.current_owner === name;
  const homePools = pools.filter((pool) => pool.home_owner === name);
  const findOutage = (/** @type {string} */ destination) =>
    controllers.filter((node) => node.name === destination && node.state !== "up")
      .map((node) => `${destination} is ${node.state}`).join();
  return createElement("div", { class: "toolbar" },
    renderButton("takeover", "Take over",
      pools.some(isOwned) ? findOutage(partner) : "It owns no pool"),
    renderButton("giveback", "Give back",
      homePools.every(isOwned) ? "It owns its home pools" : findOutage(name)));
}

/**
 * @param {Pair} pair
 * @param {string} actionObstacle
 */
function renderNodes(pair, actionObstacle) {
  const { controllers, shelves } = pair;
  return createElement("div", { class: "columns" },
    renderTable("Controllers", ["Controller", "State", "Link", "Watchdog", "Actions"],
      controllers.map((controller) => [
        createElement("strong", {}, controller.name),
        ...[controller.state, controller.link, controller.watchdog].map(renderState),
        renderActions(controller, pair, actionObstacle),
      ])),
    renderTable("Shelves", ["Shelf", "State"],
      shelves.map(({ name, state }) => [createElement("strong", {}, name), renderState(state)])));
}

/**
 * @param {string} pairName
 * @returns {Page}
 */
export function createPairPage(pairName) {
  /** @type {EventReport[]} */
  let reports = Array(2).fill({ events: [], errors: {} });
  return {
    title: pairName,
    async fetchData(pairs) {
      if (!pairs.some(({ name }) => name === pairName)) return;
      reports = await Promise.all([
        fetchEvents({ pair: pairName, type: TAKEOVER_TYPES, limit: "4" }),
        fetchEvents({ pair: pairName, limit: "20" }),
      ]);
    },
    handleControl: confirmFailover,
    renderContent({ pairs, history, actionObstacle }) {
      const pair = pairs.find(({ name }) => name === pairName);
      if (!pair) return [renderHeading(pairName), renderMutedText("The cluster has no such pair.")];
      const { severity, label } = getReadiness(pair);
      const [takeovers, events] = reports.map((report) => report.events);
      return [
        renderHeading(pair.name, renderBadge(severity, label),
          createElement("span", { class: "muted trailing" },
            `Load after a takeover: ${formatPercent(pair.survivor_load)} of one controller`)),
        renderNotices(listProblems(pair)),
        renderPools(pair.pools),
        renderNodes(pair, actionObstacle),
        renderLoadCharts(history.getPoints(pair.name)),
        ...takeovers.map(renderTimeline),
        events.length > 0 && renderEventTable(events),
      ];
    },
  };
}
