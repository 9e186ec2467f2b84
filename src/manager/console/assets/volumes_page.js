import { confirmAction } from "./action_dialog.js";
import { VOLUME_ACTIONS } from "./actions.js";
import { getErrorMessage, sendRequest } from "./api.js";
import {
  renderActionButton, renderGauge, renderHeading, renderIncompleteNotices, renderMutedText,
  renderPairLink, renderSnapshotsLink, renderState,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatSize } from "./format.js";
import { compareNames, handleListControl, renderList, renderSearchInput } from "./list_view.js";

const LISTING_INTERVAL_MS = 15000;
// The size and the usage of a volume whose pool has not answered.
const UNKNOWN_SIZE = -1;

/**
 * @param {Map<string, Pool>} pools By name.
 * @param {string} actionObstacle
 * @returns {import("./list_view.js").Column<Volume>[]}
 */
function listColumns(pools, actionObstacle) {
  /** @type {(render: (pool: Pool) => Content) => (volume: Volume) => Content} */
  const renderFromPool = (render) => (volume) => {
    const pool = pools.get(volume.pool);
    return pool ? render(pool) : "–";
  };
  /** @type {(render: (volume: Volume) => Content) => (volume: Volume) => Content} */
  const renderIfKnown = (render) => (volume) =>
    (volume.size_bytes === UNKNOWN_SIZE ? "unknown" : render(volume));
  return [{
    heading: "Volume",
    compare: (first, second) => compareNames(first.name, second.name),
    renderCell: ({ name }) => renderSnapshotsLink(name),
  }, {
    heading: "Size",
    compare: (first, second) => first.size_bytes - second.size_bytes,
    renderCell: renderIfKnown((volume) => formatSize(volume.size_bytes)),
  }, {
    heading: "Used",
    compare: (first, second) => first.used_bytes - second.used_bytes,
    renderCell: renderIfKnown((volume) => createElement("span", {},
      renderGauge(volume.used_bytes / volume.size_bytes, false), formatSize(volume.used_bytes))),
  }, {
    heading: "Pool",
    compare: (first, second) => compareNames(first.pool, second.pool),
    renderCell: renderFromPool((pool) => renderPairLink(pool.pair, pool.name)),
  }, {
    heading: "Current owner",
    renderCell: renderFromPool((pool) => pool.current_owner || "unknown"),
  }, {
    heading: "State",
    renderCell: renderFromPool((pool) => renderState(pool.state)),
  }, {
    heading: "Hosts",
    renderCell: renderIfKnown(({ hosts }) => createElement("span", { class: "names" },
      hosts.map((host) => host.read_only ? `${host.name} (read-only)` : host.name).join(", ") ||
        "–")),
  }, {
    heading: "Actions",
    renderCell: ({ name }) => createElement("div", { class: "toolbar", tabindex: -1 },
      ...["Resize", "Map", "Snapshot"].map((label) =>
        renderActionButton(label.toLowerCase(), label, name, actionObstacle !== ""))),
  }];
}

/** @returns {Page} */
export function createVolumesPage() {
  /** @type {Volume[] | undefined} */
  let volumes;
  /** @type {string[]} */
  let errors = [];
  let listingTimeMs = -Infinity;
  const expireListing = () => {
    listingTimeMs = -Infinity;
  };
  return {
    title: "Volumes",
    async fetchData() {
      if (performance.now() - listingTimeMs < LISTING_INTERVAL_MS) return;
      listingTimeMs = performance.now();
      try {
        /** @type {VolumeListing} */
        const listing = await sendRequest("GET", "/v1/volumes");
        volumes = [...listing.volumes, ...(listing.unavailable_volumes || []).map((volume) =>
          ({ ...volume, size_bytes: UNKNOWN_SIZE, used_bytes: UNKNOWN_SIZE, hosts: [] }))];
        errors = listing.errors;
      } catch (error) {
        // The listing needs etcd, and the cluster's status does not.
        volumes = volumes || [];
        errors = [getErrorMessage(error)];
        expireListing();
      }
    },
    handleControl(name, value) {
      if (!(name in VOLUME_ACTIONS)) {
        handleListControl(name, value);
        return;
      }
      const action = VOLUME_ACTIONS[name](value,
        volumes?.find((volume) => volume.name === value)?.size_bytes);
      confirmAction({
        ...action,
        execute: (values) => action.execute(values).finally(expireListing),
      });
    },
    renderContent({ pairs, actionObstacle }) {
      const heading = renderHeading("Volumes", renderSearchInput("Search by volume, pool or host"),
        renderActionButton("create", "Create", "a volume", actionObstacle !== ""),
        renderMutedText(actionObstacle));
      if (!volumes) return [heading, renderMutedText("Loading…")];
      const pools = new Map(pairs.flatMap((pair) => pair.pools).map((pool) => [pool.name, pool]));
      return [
        heading,
        renderIncompleteNotices(errors),
        ...renderList("volumes", volumes, listColumns(pools, actionObstacle),
          ({ name, pool, hosts }) => [name, pool, ...hosts.map((host) => host.name)].join(" ")),
      ];
    },
  };
}
