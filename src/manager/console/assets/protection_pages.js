// The pages for deleted volumes, schedules, replications and the snapshots of one volume.
import { confirmAction } from "./action_dialog.js";
import { PROTECTION_ACTIONS } from "./actions.js";
import { getErrorMessage, sendRequest } from "./api.js";
import {
  renderActionButton, renderBadge, renderHeading, renderIncompleteNotices, renderMutedText,
  renderSnapshotsLink,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatDateTime, formatDuration, formatInterval, formatSize } from "./format.js";
import { compareNames, handleListControl, renderList, renderSearchInput } from "./list_view.js";

const LISTING_INTERVAL_MS = 15000;

/**
 * @template Row
 * @typedef {object} Listing
 * @property {string} title
 * @property {string} path
 * @property {string} member Of the response, with the rows.
 * @property {(actionObstacle: string) => import("./list_view.js").Column<Row>[]} listColumns
 * @property {(row: Row) => string} getSearchText
 * @property {(value: string, rows: Row[]) => Action} [makeAction] For the control "action".
 */

/**
 * @template Row
 * @param {Listing<Row>} listing
 * @returns {Page}
 */
function createListingPage({ title, path, member, listColumns, getSearchText, makeAction }) {
  /** @type {Row[] | undefined} */
  let rows;
  /** @type {string[]} */
  let errors = [];
  let listingTimeMs = -Infinity;
  const expireListing = () => {
    listingTimeMs = -Infinity;
  };
  return {
    title,
    async fetchData() {
      if (performance.now() - listingTimeMs < LISTING_INTERVAL_MS) return;
      listingTimeMs = performance.now();
      try {
        ({ [member]: rows, errors } = await sendRequest("GET", path));
      } catch (error) {
        // The listing needs etcd, and the cluster's status does not.
        rows = rows || [];
        errors = [getErrorMessage(error)];
        expireListing();
      }
    },
    handleControl(name, value) {
      if (name !== "action" || !makeAction || !rows) {
        handleListControl(name, value);
        return;
      }
      const action = makeAction(value, rows);
      confirmAction({
        ...action,
        execute: (values) => action.execute(values).finally(expireListing),
      });
    },
    renderContent: ({ actionObstacle }) => [
      renderHeading(title, renderSearchInput("Search")),
      renderIncompleteNotices(errors),
      ...rows
        ? renderList(member, rows, listColumns(actionObstacle), getSearchText)
        : [renderMutedText("Loading…")],
    ],
  };
}

/**
 * @template {{name: string}} Row
 * @param {string} heading
 * @returns {import("./list_view.js").Column<Row>}
 */
function makeNameColumn(heading) {
  return {
    heading,
    compare: (first, second) => compareNames(first.name, second.name),
    renderCell: ({ name }) => createElement("bdi", {}, name),
  };
}

/**
 * @param {string} label
 * @param {string} value
 * @param {string} actionObstacle
 */
function renderRowAction(label, value, actionObstacle) {
  return createElement("div", { class: "toolbar", tabindex: -1 },
    renderActionButton("action", label, value, actionObstacle !== ""));
}

/** @param {string} volumeName */
export function createSnapshotsPage(volumeName) {
  /** @type {Listing<Snapshot>} */
  const listing = {
    title: `Snapshots of ${volumeName}`,
    path: `/v1/snapshots?volume=${encodeURIComponent(volumeName)}`,
    member: "snapshots",
    listColumns: (actionObstacle) => [makeNameColumn("Snapshot"), {
      heading: "Created",
      compare: (first, second) => compareNames(first.created, second.created),
      renderCell: ({ created }) => formatDateTime(created),
    }, {
      heading: "Exclusive space",
      compare: (first, second) => (first.exclusive_bytes || 0) - (second.exclusive_bytes || 0),
      renderCell: (row) =>
        (row.exclusive_bytes === undefined ? "unknown" : formatSize(row.exclusive_bytes)),
    }, {
      heading: "Schedule",
      renderCell: ({ schedule }) => schedule || "–",
    }, {
      heading: "Lock",
      renderCell: (row) => (row.locked_until
        ? renderBadge("ok", `locked until ${formatDateTime(row.locked_until)}`) : "–"),
    }, {
      heading: "Actions",
      renderCell: ({ name }) => renderRowAction("Lock", name, actionObstacle),
    }],
    getSearchText: (row) => `${row.name} ${row.locked_until ? "locked" : ""}`,
    makeAction: (name) => PROTECTION_ACTIONS.lock(volumeName, name),
  };
  return createListingPage(listing);
}

export function createDeletedVolumesPage() {
  /** @type {Listing<DeletedVolume>} */
  const listing = {
    title: "Deleted volumes",
    path: "/v1/deleted-volumes",
    member: "volumes",
    listColumns: (actionObstacle) => [
      { ...makeNameColumn("Volume"), renderCell: ({ name }) => renderSnapshotsLink(name) }, {
        heading: "Used",
        compare: (first, second) => first.used_bytes - second.used_bytes,
        renderCell: (row) => `${formatSize(row.used_bytes)} of ${formatSize(row.size_bytes)}`,
      }, {
        heading: "Pool",
        renderCell: ({ pool }) => pool,
      }, {
        heading: "Deleted",
        compare: (first, second) => compareNames(first.deleted, second.deleted),
        renderCell: ({ deleted }) => formatDateTime(deleted),
      }, {
        heading: "Retained until",
        renderCell: (row) => formatDateTime(row.retained_until),
      }, {
        heading: "Actions",
        renderCell: (row) => renderRowAction("Undelete", row.deletion_id, actionObstacle),
      }],
    getSearchText: ({ name, pool, uuid }) => `${name} ${pool} ${uuid}`,
    makeAction: (id, rows) =>
      PROTECTION_ACTIONS.undelete(id, rows.filter((row) => row.deletion_id === id)[0].name),
  };
  return createListingPage(listing);
}

/** @param {{volumes: string[]}} row */
function renderVolumeLinks({ volumes }) {
  return createElement("span", { class: "names" },
    ...volumes.flatMap((name, index) => [index > 0 && ", ", renderSnapshotsLink(name)]));
}

/** @param {Schedule} schedule */
function renderLastRun({ last_period: lastPeriod, overdue }) {
  if (!lastPeriod) return renderBadge("neutral", "none yet");
  return renderBadge(overdue ? "warning" : "ok",
    `${formatDateTime(lastPeriod)}${overdue ? ", overdue" : ""}`);
}

export function createSchedulesPage() {
  /** @type {Listing<Schedule>} */
  const listing = {
    title: "Schedules",
    path: "/v1/schedules",
    member: "schedules",
    listColumns: () => [makeNameColumn("Schedule"), {
      heading: "Every",
      compare: (first, second) => first.interval_seconds - second.interval_seconds,
      renderCell: (row) => formatInterval(row.interval_seconds),
    }, {
      heading: "Keeps",
      renderCell: ({ keep }) => String(keep),
    }, {
      heading: "Lock",
      renderCell: (row) => (row.lock_seconds > 0 ? formatInterval(row.lock_seconds) : "–"),
    }, {
      heading: "Last period",
      compare: (first, second) => Number(second.overdue) - Number(first.overdue),
      renderCell: renderLastRun,
    }, {
      heading: "Group",
      renderCell: ({ group }) => group || "–",
    }, {
      heading: "Volumes",
      renderCell: renderVolumeLinks,
    }],
    getSearchText: ({ name, group, volumes }) => [name, group || "", ...volumes].join(" "),
  };
  return createListingPage(listing);
}

/** @param {Replication} replication */
function describeReplicationProblem({ reason, diverged }) {
  if (reason || !diverged) return reason || "–";
  return `Snapshot ${diverged.snapshot} keeps ${formatSize(diverged.bytes)} of diverged writes`;
}

export function createReplicationsPage() {
  /** @type {Listing<Replication>} */
  const listing = {
    title: "Replications",
    path: "/v1/replications",
    member: "replications",
    listColumns: () => [makeNameColumn("Replication"), {
      heading: "Role",
      renderCell: ({ role, remote }) => `${role} ${role === "replica" ? "of" : "for"} ${remote}`,
    }, {
      heading: "State",
      renderCell: ({ state, reason }) =>
        renderBadge(reason ? "warning" : "ok", state.replace("_", " ")),
    }, {
      heading: "Every",
      renderCell: (row) => formatInterval(row.interval_seconds),
    }, {
      heading: "Lag",
      compare: (first, second) => second.lag_seconds - first.lag_seconds,
      renderCell: (row) => renderBadge(row.late ? "warning" : "ok",
        `${formatDuration(row.lag_seconds * 1000)}${row.late ? ", late" : ""}`),
    }, {
      heading: "Recovery point",
      renderCell: (row) => (row.recovery_point ? formatDateTime(row.recovery_point) : "none yet"),
    }, {
      heading: "Volumes",
      renderCell: renderVolumeLinks,
    }, {
      heading: "Note",
      renderCell: describeReplicationProblem,
    }],
    getSearchText: ({ name, remote, state, volumes }) =>
      [name, remote, state, ...volumes].join(" "),
  };
  return createListingPage(listing);
}
