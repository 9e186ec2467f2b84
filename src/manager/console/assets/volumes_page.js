// Searches and sorts all volumes in memory, and renders one page of them.
import { getErrorMessage, sendRequest } from "./api.js";
import {
  renderGauge, renderHeading, renderMutedText, renderNotices, renderPairLink, renderState,
  renderTable,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatCount, formatSize } from "./format.js";

const ROWS_PER_PAGE = 50;
const LISTING_INTERVAL_MS = 15000;
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

/** @type {Record<string, (first: Volume, second: Volume) => number>} By column heading. */
const COMPARATORS = {
  Volume: (first, second) => NAME_COLLATOR.compare(first.name, second.name),
  Size: (first, second) => first.size_bytes - second.size_bytes,
  Used: (first, second) => first.used_bytes - second.used_bytes,
  Pool: (first, second) => NAME_COLLATOR.compare(first.pool, second.pool),
};

/**
 * @param {Volume} volume
 * @param {Pool | undefined} pool
 */
function renderVolumeCells(volume, pool) {
  return [
    createElement("bdi", {}, volume.name),
    formatSize(volume.size_bytes),
    createElement("span", {},
      renderGauge(volume.used_bytes / volume.size_bytes, false), formatSize(volume.used_bytes)),
    ...pool
      ? [renderPairLink(pool.pair, pool.name), pool.current_owner, renderState(pool.state)]
      : [volume.pool, "–", "–"],
  ];
}

/** @implements {Page} */
export class VolumesPage {
  constructor() {
    this.title = "Volumes";
    /** @type {{volumes: Volume[], errors: string[]} | undefined} */
    this.listing = undefined;
    this.listingTimeMs = -Infinity;
    this.query = "";
    this.sortColumn = "Volume";
    this.isDescending = false;
    this.pageIndex = 0;
  }

  async fetchData() {
    if (performance.now() - this.listingTimeMs < LISTING_INTERVAL_MS) return;
    try {
      this.listing = await sendRequest("GET", "/v1/volumes");
      this.listingTimeMs = performance.now();
    } catch (error) {
      // The listing needs etcd, and the cluster's status does not.
      this.listing = { volumes: [], ...this.listing, errors: [getErrorMessage(error)] };
    }
    this.sortVolumes();
  }

  sortVolumes() {
    if (!this.listing) return;
    this.listing.volumes.sort(COMPARATORS[this.sortColumn]);
    if (this.isDescending) this.listing.volumes.reverse();
  }

  /**
   * @param {string} name
   * @param {string} value
   */
  handleControl(name, value) {
    this.pageIndex = name === "page" ? Number(value) : 0;
    if (name === "search") this.query = value;
    if (name === "sort") {
      this.isDescending = value === this.sortColumn && !this.isDescending;
      this.sortColumn = value;
      this.sortVolumes();
    }
  }

  /** @param {ClusterState} cluster */
  renderContent({ pairs }) {
    const heading = renderHeading(this.title, createElement("input", {
      "type": "search",
      "class": "trailing",
      "data-control": "search",
      "placeholder": "Search by volume or pool",
      "aria-label": "Search by volume or pool",
    }));
    if (!this.listing) return [heading, renderMutedText("Loading…")];
    const { volumes, errors } = this.listing;
    const terms = this.query.toLowerCase().split(" ");
    const matches = volumes.filter(({ name, pool }) =>
      terms.every((term) => `${name} ${pool}`.toLowerCase().includes(term)));
    const pageCount = Math.max(1, Math.ceil(matches.length / ROWS_PER_PAGE));
    const pageIndex = Math.min(this.pageIndex, pageCount - 1);
    const pools = new Map(pairs.flatMap((pair) => pair.pools).map((pool) => [pool.name, pool]));
    return [
      heading,
      renderNotices(errors.map((reason) => ({ severity: "warning", label: "Incomplete", reason }))),
      renderTable(`${formatCount(matches.length)} of ${formatCount(volumes.length)} volumes`,
        [...this.renderSortButtons(), "Current owner", "State"],
        matches.slice(pageIndex * ROWS_PER_PAGE, (pageIndex + 1) * ROWS_PER_PAGE)
          .map((volume) => renderVolumeCells(volume, pools.get(volume.pool)))),
      renderPagination(pageIndex, pageCount),
    ];
  }

  renderSortButtons() {
    const arrow = this.isDescending ? " ↓" : " ↑";
    return Object.keys(COMPARATORS).map((column) =>
      createElement("button", { "data-control": "sort", "value": column },
        column, column === this.sortColumn && arrow));
  }
}

/**
 * @param {number} pageIndex
 * @param {number} pageCount
 */
function renderPagination(pageIndex, pageCount) {
  /** @type {(label: string, index: number) => Element} */
  const renderButton = (label, index) => createElement("button",
    { "data-control": "page", "value": index, "disabled": index < 0 || index >= pageCount }, label);
  return createElement("div", { class: "toolbar" },
    createElement("span", { class: "muted trailing" }, `Page ${pageIndex + 1} of ${pageCount}`),
    renderButton("Previous", pageIndex - 1),
    renderButton("Next", pageIndex + 1));
}
