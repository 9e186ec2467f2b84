// Searches and sorts a list in memory, and renders one page of it. The view is stored in the URL,
// so it survives a reload and the Back button.
import { renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatCount } from "./format.js";

const ROWS_PER_PAGE = 50;

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} heading
 * @property {(row: Row) => Content} renderCell
 * @property {(first: Row, second: Row) => number} [compare] The first column's breaks ties.
 */

export function readView() {
  const parameters = new URLSearchParams(location.hash.split("?")[1]);
  return {
    search: parameters.get("search") || "",
    sort: parameters.get("sort") || "", // A heading, with the prefix "-" for descending order.
    page: parameters.get("page") || "",
  };
}

/**
 * @param {string} name "search", "sort" or "page".
 * @param {string} value
 */
export function handleListControl(name, value) {
  const entries = Object.entries({ ...readView(), page: "", [name]: value });
  const parameters = new URLSearchParams(entries.filter(([, text]) => text !== ""));
  history.replaceState(null, "", `${location.hash.split("?")[0]}?${parameters}`);
}

/** @param {string} label */
export function renderSearchInput(label) {
  return createElement("input", {
    "type": "search",
    "class": "trailing",
    "data-control": "search",
    "value": readView().search,
    "placeholder": label,
    "aria-label": label,
  });
}

/**
 * @param {number} pageNumber
 * @param {number} pageCount
 */
function renderPagination(pageNumber, pageCount) {
  /** @type {(label: string, value: number) => Element} */
  const renderButton = (label, value) => createElement("button",
    { "data-control": "page", value, "disabled": value < 1 || value > pageCount }, label);
  return createElement("div", { class: "toolbar", tabindex: -1 },
    createElement("span", { class: "muted trailing" }, `Page ${pageNumber} of ${pageCount}`),
    renderButton("Previous", pageNumber - 1),
    renderButton("Next", pageNumber + 1));
}

/**
 * @template Row
 * @param {string} pluralNoun
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 * @param {(row: Row) => string} getSearchText
 */
export function renderList(pluralNoun, rows, columns, getSearchText) {
  const view = readView();
  const sign = view.sort.startsWith("-") ? -1 : 1;
  const sortColumn =
    columns.find(({ heading }) => heading === view.sort.replace(/^-/, "")) || columns[0];
  /** @type {(column: Column<Row>, first: Row, second: Row) => number} */
  const compareCells = ({ compare }, first, second) => (compare ? compare(first, second) : 0);
  const terms = view.search.toLowerCase().split(" ");
  const matches = rows
    .filter((row) => terms.every((term) => getSearchText(row).toLowerCase().includes(term)))
    .sort((first, second) => sign * compareCells(sortColumn, first, second) ||
      compareCells(columns[0], first, second));
  const pageCount = Math.max(1, Math.ceil(matches.length / ROWS_PER_PAGE));
  const pageNumber = Math.min(Math.max(parseInt(view.page, 10) || 1, 1), pageCount);
  const headings = columns.map((column) => {
    if (!column.compare) return column.heading;
    const isSorted = column === sortColumn;
    const value = (isSorted && sign > 0 ? "-" : "") + column.heading;
    return createElement("button", { "data-control": "sort", value },
      column.heading, isSorted && (sign > 0 ? " ↑" : " ↓"));
  });
  return [
    renderTable(`${formatCount(matches.length)} of ${formatCount(rows.length)} ${pluralNoun}`,
      headings,
      matches.slice((pageNumber - 1) * ROWS_PER_PAGE, pageNumber * ROWS_PER_PAGE)
        .map((row) => columns.map(({ renderCell }) => renderCell(row)))),
    renderPagination(pageNumber, pageCount),
  ];
}
