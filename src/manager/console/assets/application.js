// The console after sign-in: routing, periodic refresh and the indication of stale data.
import { closeDialog, setDialogObstacle } from "./action_dialog.js";
import { AuthenticationError, getErrorMessage, sendRequest } from "./api.js";
import { createCapacityPage } from "./capacity_page.js";
import { renderMutedText } from "./components.js";
import { findElement, setText, updateChildren } from "./dom.js";
import { createEventsPage, createTakeoversPage } from "./event_pages.js";
import { formatClockTime } from "./format.js";
import { groupByPair } from "./health.js";
import { createHostsPage } from "./hosts_page.js";
import { LoadHistory } from "./load_history.js";
import { createLoadPage } from "./load_page.js";
import { createOverviewPage } from "./overview_page.js";
import { createPairPage } from "./pair_page.js";
import {
  createDeletedVolumesPage, createReplicationsPage, createSchedulesPage, createSnapshotsPage,
} from "./protection_pages.js";
import { createVolumesPage } from "./volumes_page.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_DATA_AGE_MS = 8000;
const AGE_CHECK_INTERVAL_MS = 1000;

const PAGE_FACTORIES = new Map([
  ["takeovers", createTakeoversPage],
  ["events", createEventsPage],
  ["volumes", createVolumesPage],
  ["deleted", createDeletedVolumesPage],
  ["schedules", createSchedulesPage],
  ["replications", createReplicationsPage],
  ["hosts", createHostsPage],
  ["load", createLoadPage],
  ["capacity", createCapacityPage],
]);

const content = findElement("main", HTMLElement);

function parseLocation() {
  const [, section, name] = location.hash.split("?")[0].split("/");
  return { section: section || "pairs", name };
}

/** @returns {Page} */
function createCurrentPage() {
  const { section, name } = parseLocation();
  if (section === "volumes" && name) return createSnapshotsPage(name);
  const createPage = PAGE_FACTORIES.get(section);
  if (createPage) return createPage();
  return name ? createPairPage(name) : createOverviewPage();
}

export class Application {
  /** @param {Session} session */
  constructor(session) {
    this.session = session;
    this.page = createCurrentPage();
    /** @type {Pair[]} */
    this.pairs = [];
    this.history = new LoadHistory();
    // By the wall clock, which also advances while the computer is suspended.
    this.statusTimeMs = Date.now();
    this.refreshError = "";
    /** @type {HTMLButtonElement | undefined} */
    this.focusedButton = undefined;
  }

  /** Returns once the manager refuses the token. */
  async runUntilUnauthorized() {
    addEventListener("hashchange", () => this.openCurrentPage());
    content.addEventListener("click", (event) => this.handleControl(event, HTMLButtonElement));
    content.addEventListener("input", (event) => this.handleControl(event, HTMLInputElement));
    content.addEventListener("focusin", ({ target }) => {
      if (target instanceof HTMLButtonElement) this.focusedButton = target;
    });
    setInterval(() => this.getStaleReason() && this.renderPage(), AGE_CHECK_INTERVAL_MS);
    setText("#principal", `${this.session.name} (${this.session.role})`);
    this.renderPage();
    for (;;) {
      const interval = new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
      try {
        await this.refreshData();
        this.refreshError = "";
      } catch (error) {
        if (error instanceof AuthenticationError) return;
        this.refreshError = getErrorMessage(error);
      }
      this.renderPage();
      await interval;
    }
  }

  async refreshData() {
    // A silent controller delays the response, but not the other controllers' counters.
    const sampleTimeMs = performance.now();
    const status = await sendRequest("GET", "/v1/status");
    this.pairs = groupByPair(status);
    this.history.addStatus(status, sampleTimeMs);
    this.statusTimeMs = Date.now();
    this.renderPage();
    await this.fetchPageData();
  }

  async fetchPageData() {
    if (this.page.fetchData) await this.page.fetchData(this.pairs);
  }

  async openCurrentPage() {
    closeDialog();
    this.page = createCurrentPage();
    content.replaceChildren();
    this.renderPage();
    content.focus({ preventScroll: true });
    scrollTo(0, 0);
    await this.fetchPageData().catch((error) => {
      this.refreshError = getErrorMessage(error);
    });
    this.renderPage();
  }

  /**
   * @param {Event} event
   * @param {typeof HTMLButtonElement | typeof HTMLInputElement} controlType
   */
  handleControl({ target }, controlType) {
    if (target instanceof controlType && target.dataset.control && this.page.handleControl) {
      this.page.handleControl(target.dataset.control, target.value);
      this.renderPage();
    }
  }

  /** Returns an empty string if the data is current. */
  getStaleReason() {
    const isExpired = Date.now() - this.statusTimeMs > MAX_DATA_AGE_MS;
    return this.refreshError || (isExpired ? "the manager has not answered yet" : "");
  }

  getActionObstacle() {
    if (this.session.role === "backup") return "This token is only for backups";
    if (this.session.role === "read-only") return "This token is read-only";
    return this.getStaleReason() && "The data is stale";
  }

  renderPage() {
    const { pairs, history, page } = this;
    document.title = `${page.title} · pairstore`;
    for (const link of findElement("nav", HTMLElement).querySelectorAll("a")) {
      link.setAttribute("aria-current", String(link.hash === `#/${parseLocation().section}`));
    }
    this.renderFreshness();
    updateChildren(content, pairs.length === 0
      ? [renderMutedText("Loading…")]
      : page.renderContent({ pairs, history, actionObstacle: this.getActionObstacle() }));
    setDialogObstacle(this.getActionObstacle());
    this.restoreFocus();
  }

  /** A disabled button cannot have the focus, so its container holds it until it is enabled. */
  restoreFocus() {
    const button = this.focusedButton;
    if (!button || !button.parentElement) return;
    const { activeElement, body } = document;
    if (button.disabled && (activeElement === button || activeElement === body)) {
      button.parentElement.focus({ preventScroll: true });
    } else if (!button.disabled && activeElement === button.parentElement) {
      button.focus({ preventScroll: true });
    }
  }

  renderFreshness() {
    const reason = this.getStaleReason();
    const time = this.pairs.length === 0 ? "none" : formatClockTime(this.statusTimeMs);
    document.body.classList.toggle("stale", reason !== "");
    setText("#freshness", this.pairs.length === 0 ? "" : `● ${reason ? "Stale" : "Live"} ${time}`);
    setText("#stale-banner",
      reason && `This data is stale: ${reason}. Last update: ${time}. Retrying.`);
  }
}
