// Derives each pair's takeover readiness from the cluster's status.
import { formatPercent, formatSize } from "./format.js";

/** @type {Problem} */
const READY = { severity: "ok", label: "Takeover ready", reason: "" };

/** @param {Pool} pool */
function getOfflineAdvice({ reason }) {
  return reason.startsWith("both controllers are down")
    ? "Start both controllers, and the pools return by themselves with every acknowledged write"
    : "See \"Offline pools\" in the runbook";
}

/**
 * In order of urgency. Each rule returns the reason, or false, for each part of a pair.
 * @type {[Severity, string, (pair: Pair) => (string | false)[]][]}
 */
const RULES = [
  ["critical", "Offline", ({ pools }) => pools.map((pool) =>
    pool.state === "offline" && `${pool.reason}. ${getOfflineAdvice(pool)}`)],
  ["critical", "Checkpoints fail", ({ pools }) => pools.map((pool) =>
    pool.state === "online" && pool.checkpoint_obstacle)],
  ["critical", "Takeover impossible", ({ pools, controllers }) => pools
    .filter((pool) => pool.state === "online" && !pool.takeover_possible)
    .flatMap((pool) => [
      controllers.every(({ state, link }) => state === "up" && link === "down") &&
        "the pair link is down",
      pool.takeover_obstacle,
    ])],
  ["critical", "Data lost", ({ pools }) => pools.map((pool) => !!pool.lost_bytes &&
    `${pool.name} has ${formatSize(pool.lost_bytes)} that cannot be read`)],
  ["critical", "Data damaged", ({ pools }) => pools.map((pool) =>
    !!pool.lost_row_count && `${pool.name} has ${pool.lost_row_count} unrepairable rows`)],
  ["critical", "Data unprotected", ({ pools }) => pools.map((pool) => !!pool.unprotected_bytes &&
    `${pool.name} has ${formatSize(pool.unprotected_bytes)} without parity`)],
  ["warning", "Owner unreachable", ({ pools }) => pools.map((pool) =>
    pool.owner_unreachable && `${pool.current_owner} is running, but does not answer the manager`)],
  ["warning", "Mirror not in sync", ({ pools }) => pools.map((pool) =>
    pool.state === "online" && pool.takeover_possible && pool.mirror_state !== "in_sync" &&
    `the mirror of ${pool.name} is ${pool.mirror_state}`)],
  ["warning", "Shelf degraded", ({ shelves }) => shelves.map((shelf) =>
    ["down", "slow", "repairing"].includes(shelf.state) && `${shelf.name} is ${shelf.state}`)],
  ["warning", "Disk failed", ({ pools }) => pools.map((pool) =>
    !!pool.failed_disk_count &&
    `${pool.name} has ${pool.failed_disk_count} of its disks out of service`)],
  ["warning", "Disk slow", ({ pools }) => pools.flatMap((pool) =>
    pool.slow_disks.map((disk) => `${disk} is much slower than the other disks`))],
  ["warning", "Watchdog silent", ({ controllers }) => controllers.map((controller) =>
    controller.watchdog === "down" && `a crash of ${controller.name} would be detected late`)],
  ["warning", "Host fenced", ({ pools }) => pools.flatMap((pool) =>
    pool.fences.map(({ volume, writer }) => `${writer} is fenced from ${volume}`))],
  ["warning", "High load", (pair) => [!pair.can_carry_takeover &&
    `a takeover would load one controller to ${formatPercent(pair.survivor_load)}`]],
  ["warning", "Full", ({ pools }) => pools.map((pool) => pool.full &&
    `${pool.name} refuses writes that need additional space`)],
  ["warning", "Reduced redundancy", ({ pools }) => pools.map((pool) =>
    !!pool.degraded_bytes && `${pool.name} has ${formatSize(pool.degraded_bytes)} to rebuild`)],
  ["warning", "Nearly full", ({ pools }) => pools.map((pool) => pool.nearly_full &&
    `${pool.name} is ` +
    `${formatPercent((pool.used_bytes + pool.reserved_bytes) / pool.capacity_bytes)} full`)],
  ["warning", "Schedule overdue", ({ pools }) => pools.flatMap((pool) =>
    pool.protection.overdue_schedules.map(({ name, reason }) => `${name}: ${reason}`))],
  ["warning", "Replication late", ({ pools }) => pools.flatMap((pool) =>
    pool.protection.late_replications.map((replication) =>
      `${replication.name}: ${replication.reason || `${replication.lag_seconds} s behind`}`))],
  ["warning", "Taken over", ({ pools }) => pools.map((pool) =>
    pool.state === "online" && pool.current_owner !== pool.home_owner &&
    `${pool.current_owner} serves for ${pool.home_owner} until giveback`)],
  ["warning", "Handover vetoed", ({ pools }) => pools.map((pool) =>
    pool.takeover_possible && pool.handover_veto)],
];

/**
 * @param {ClusterStatus} status
 * @returns {Pair[]}
 */
export function groupByPair(status) {
  const unreachableOwners =
    status.pools.filter((pool) => pool.owner_unreachable).map((pool) => pool.current_owner);
  const isUnreachable = (/** @type {Controller} */ controller) =>
    controller.authentication_failed || unreachableOwners.includes(controller.name);
  return status.pairs.map((pair) => {
    const isInPair = (/** @type {{pair: string}} */ part) => part.pair === pair.name;
    return {
      ...pair,
      controllers: status.controllers.filter(isInPair).map((node) =>
        (isUnreachable(node) ? { ...node, state: "unreachable", link: "unknown" } : node)),
      shelves: status.shelves.filter(isInPair),
      pools: status.pools.filter(isInPair),
    };
  });
}

/**
 * @param {Pair} pair
 * @returns {Problem[]} The most urgent is first.
 */
export function listProblems(pair) {
  return RULES.flatMap(([severity, label, listReasons]) => {
    const reasons = [...new Set(listReasons(pair).filter(Boolean))];
    return reasons.length === 0 ? [] : [{ severity, label, reason: reasons.join("; ") }];
  });
}

/**
 * Only a pool's owner reports its usage and its redundancy.
 * @param {Pool} pool
 */
export function hasUsage(pool) {
  return pool.state === "online" && !pool.owner_unreachable;
}

/** @param {Pair} pair */
export function getReadiness(pair) {
  return listProblems(pair)[0] || READY;
}
