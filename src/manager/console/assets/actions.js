// The changes that the console can request.
import { confirmAction, renderField } from "./action_dialog.js";
import { sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { SECONDS_PER_DAY, formatInterval, formatSize } from "./format.js";

const SIZE_UNITS = { MiB: 2 ** 20, GiB: 2 ** 30, TiB: 2 ** 40 };

/**
 * @param {string} label
 * @param {string} name
 */
function renderNameField(label, name, value = "") {
  return renderField(label, createElement("input",
    { name, value, required: true, autocomplete: "off", autocapitalize: "none" }));
}

/**
 * @param {string} label
 * @param {string} name
 */
function renderCheckbox(label, name) {
  return renderField(label, createElement("input", { name, type: "checkbox" }));
}

function renderSizeField() {
  return renderField("Size",
    createElement("input", { name: "size", type: "number", min: 1, max: 2 ** 30, required: true }),
    createElement("select", { "name": "unit", "aria-label": "Unit" },
      ...Object.entries(SIZE_UNITS).map(([unit, value]) =>
        createElement("option", { value, selected: unit === "GiB" }, unit))));
}

/** @param {FormData} values */
function getSizeBytes(values) {
  return Number(values.get("size")) * Number(values.get("unit"));
}

/**
 * @param {FormData} values
 * @param {string} name
 */
function getText(values, name) {
  return String(values.get(name)).trim();
}

/** @param {boolean} isReadOnly */
function formatMode(isReadOnly) {
  return isReadOnly ? "read-only" : "read-write";
}

/** @param {string} name */
function getVolumePath(name) {
  return `/v1/volumes/${encodeURIComponent(name)}`;
}

/**
 * @param {string} operation "takeover" or "giveback".
 * @param {string} controllerName
 */
export function confirmFailover(operation, controllerName) {
  const [verb, effect] = operation === "takeover"
    ? ["Take over", `Every pool that ${controllerName} owns moves to its partner.`]
    : ["Give back to", `The home pools of ${controllerName} return to it.`];
  confirmAction({
    label: `${verb} ${controllerName}`,
    description: `${effect} Hosts see a short pause and no error. The controllers refuse a move ` +
      "that would lose an acknowledged write.",
    fields: [],
    async execute() {
      const path = `/v1/controllers/${encodeURIComponent(controllerName)}/${operation}`;
      return (await sendRequest("POST", path)).results.join("\n");
    },
  });
}

/**
 * By the name of the control.
 * @type {Record<string, (volumeName: string, sizeBytes?: number) => Action>}
 */
export const VOLUME_ACTIONS = {
  create: () => ({
    label: "Create a volume",
    description: "The manager chooses the pool. No other volume can take reserved space.",
    fields: [renderNameField("Name", "name"), renderSizeField(),
      renderCheckbox("Reserve", "reserved")],
    async execute(values) {
      const volume = await sendRequest("POST", "/v1/volumes", {
        name: getText(values, "name"),
        size_bytes: getSizeBytes(values),
        reserved: values.has("reserved"),
      });
      return `Created ${volume.name} in ${volume.pool}.`;
    },
  }),
  resize: (name, sizeBytes = 0) => ({
    label: `Resize ${name}`,
    description: (sizeBytes > 0 ? `It has ${formatSize(sizeBytes)}. ` : "") +
      "A volume can only grow. Afterwards, grow its file system on the host.",
    fields: [renderSizeField()],
    async execute(values) {
      const volume = await sendRequest("PUT", `${getVolumePath(name)}/size`,
        { size_bytes: getSizeBytes(values) });
      return `${name} has ${formatSize(volume.size_bytes)}.`;
    },
  }),
  map: (name) => ({
    label: `Map ${name}`,
    description: "The host gets access to the volume's data. It must be registered.",
    fields: [renderNameField("Host", "host"), renderCheckbox("Read-only", "read_only"),
      renderCheckbox("Change an existing mapping", "is_change_confirmed")],
    async execute(values) {
      const host = getText(values, "host");
      const isReadOnly = values.has("read_only");
      /** @type {Volume} */
      const volume = await sendRequest("GET", getVolumePath(name));
      const existing = volume.hosts.find((mapping) => mapping.name === host);
      if (existing && existing.read_only !== isReadOnly && !values.has("is_change_confirmed")) {
        throw new Error(`${name} is mapped ${formatMode(existing.read_only)} to ${host}. To make ` +
          `it ${formatMode(isReadOnly)}, select "Change an existing mapping".`);
      }
      await sendRequest("PUT", `${getVolumePath(name)}/hosts/${encodeURIComponent(host)}`, {
        read_only: isReadOnly,
        allow_duplicate_writes: !isReadOnly && existing?.allow_duplicate_writes === true,
      });
      return `Mapped ${name} to ${host}, ${formatMode(isReadOnly)}.`;
    },
  }),
  snapshot: (name) => ({
    label: `Snapshot ${name}`,
    description: "The snapshot holds every acknowledged write, and takes space as data changes.",
    fields: [renderNameField("Name", "name")],
    async execute(values) {
      const snapshotName = getText(values, "name");
      await sendRequest("POST", "/v1/snapshots", { name: snapshotName, volumes: [name] });
      return `Created ${name}@${snapshotName}.`;
    },
  }),
};

export const PROTECTION_ACTIONS = {
  /** @type {(volumeName: string, name: string) => Action} */
  lock: (volumeName, name) => ({
    label: `Lock ${volumeName}@${name}`,
    description: "Nobody can delete the snapshot or shorten its lock, even if the pool fills up.",
    fields: [renderField("Days",
      createElement("input", { name: "days", type: "number", min: 1, max: 365, required: true }))],
    async execute(values) {
      const seconds = Number(values.get("days")) * SECONDS_PER_DAY;
      await sendRequest("POST", "/v1/snapshots/lock",
        { name, volumes: [volumeName], lock_seconds: seconds });
      return `Locked ${volumeName}@${name} for ${formatInterval(seconds)}.`;
    },
  }),
  /** @type {(deletionId: string, formerName: string) => Action} */
  undelete: (deletionId, formerName) => ({
    label: `Undelete ${formerName}`,
    description: "The volume returns with its data and mappings. Attach it again afterwards.",
    fields: [renderNameField("Name", "name", formerName)],
    async execute(values) {
      const volume = await sendRequest("POST",
        `/v1/deleted-volumes/${encodeURIComponent(deletionId)}/undelete`,
        { name: getText(values, "name") });
      return `Restored ${volume.name} in ${volume.pool}.`;
    },
  }),
};
