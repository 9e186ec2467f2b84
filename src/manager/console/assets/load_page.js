import { sendRequest } from "./api.js";
import {
  renderGauge, renderHeading, renderIncompleteNotices, renderMutedText, renderTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatDuration, formatPercent, formatSize } from "./format.js";
import { handleListControl, readView, renderSearchInput } from "./list_view.js";

const MAX_ROW_COUNT = 20;
const LOAD_HEADINGS =
  ["Reads/s", "Writes/s", "Throughput", "Read latency", "Write latency", "Longest"];

/** @param {Load} load */
function renderLoadCells(load) {
  return [
    formatCount(load.reads_per_second),
    formatCount(load.writes_per_second),
    `${formatSize(load.read_bytes_per_second + load.write_bytes_per_second)}/s`,
    ...[load.read_latency_ms, load.write_latency_ms, load.max_latency_ms]
      .map((latencyMs) => (latencyMs === null ? "–" : formatDuration(latencyMs))),
  ];
}

/** @param {LoadReport} report */
function renderLoadTables(report) {
  if (report.volumes.length === 0) return [renderMutedText("No recent request is known.")];
  const volumes = report.volumes.slice(0, MAX_ROW_COUNT);
  const hosts = report.hosts.slice(0, MAX_ROW_COUNT);
  const isTruncated = Math.max(report.volumes.length, report.hosts.length) > MAX_ROW_COUNT;
  return [
    renderMutedText(isTruncated
      ? `Only the ${MAX_ROW_COUNT} busiest are listed. Filter by a pair or a pool to see others.`
      : ""),
    renderTable("Busiest volumes", ["Volume", "Pool", "Share of the pool", ...LOAD_HEADINGS],
      volumes.map((volume) => [
        createElement("bdi", {}, volume.name),
        volume.pool,
        createElement("span", {},
          renderGauge(volume.pool_share, false), formatPercent(volume.pool_share)),
        ...renderLoadCells(volume),
      ])),
    renderTable("Busiest hosts", ["Host", "Busiest volume", ...LOAD_HEADINGS],
      hosts.map((host) =>
        [createElement("bdi", {}, host.name), host.busiest_volume, ...renderLoadCells(host)])),
  ];
}

/** @param {Pair[]} pairs */
function listScopes(pairs) {
  return pairs.flatMap((pair) => [pair.name, ...pair.pools.map((pool) => pool.name)]);
}

/** @returns {Page} */
export function createLoadPage() {
  /** @type {{scope: string, report: LoadReport} | undefined} */
  let latest;
  return {
    title: "Load",
    async fetchData(pairs) {
      const scope = readView().search.trim();
      if (scope !== "" && !listScopes(pairs).includes(scope)) return;
      const parameters = new URLSearchParams({ scope, limit: String(MAX_ROW_COUNT + 1) });
      latest = { scope, report: await sendRequest("GET", `/v1/top?${parameters}`) };
    },
    handleControl: handleListControl,
    renderContent({ pairs }) {
      const scope = readView().search.trim();
      const scopes = listScopes(pairs);
      const input = renderSearchInput("Filter by pair or pool");
      input.setAttribute("list", "scopes");
      const heading = renderHeading("Load", input, createElement("datalist", { id: "scopes" },
        ...scopes.map((value) => createElement("option", { value }))));
      if (scope !== "" && !scopes.includes(scope)) {
        return [heading, renderMutedText("No pair or pool has that name.")];
      }
      if (latest?.scope !== scope) return [heading, renderMutedText("Loading…")];
      const { report } = latest;
      return [
        heading,
        renderIncompleteNotices(Object.entries(report.errors).map((entry) => entry.join(": "))),
        ...renderLoadTables(report),
      ];
    },
  };
}
