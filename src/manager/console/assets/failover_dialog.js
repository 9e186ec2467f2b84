// Asks for confirmation of a takeover or a giveback, and then shows its progress and result.
import { getErrorMessage, sendRequest } from "./api.js";
import { findElement, setText } from "./dom.js";

const FAILOVER_TIMEOUT_MS = 90000;

const dialog = findElement("dialog", HTMLDialogElement);
const confirmButton = findElement("#dialog-confirm", HTMLButtonElement);
const closeButton = findElement("#dialog-close", HTMLButtonElement);
let isRequestPending = false;

/**
 * @param {Severity | "neutral"} severity
 * @param {string} text
 */
function showResult(severity, text) {
  findElement("#dialog-result", HTMLElement).className = `notice ${severity}`;
  setText("#dialog-result", text);
}

/** @param {string} path */
async function executeFailover(path) {
  isRequestPending = true;
  confirmButton.hidden = true;
  closeButton.textContent = "Close";
  closeButton.focus();
  showResult("neutral", "Moving the pools… Closing this dialog does not cancel the move.");
  try {
    const { results } = await sendRequest("POST", path, FAILOVER_TIMEOUT_MS);
    showResult("ok", results.join("\n"));
  } catch (error) {
    showResult("critical", getErrorMessage(error));
    showDialog();
  }
  isRequestPending = false;
}

function showDialog() {
  if (!dialog.open) dialog.showModal();
}

/**
 * While an earlier request is pending, this shows that request instead.
 * @param {string} operation "takeover" or "giveback".
 * @param {string} controllerName
 */
export function confirmFailover(operation, controllerName) {
  if (!isRequestPending) {
    const [action, effect] = operation === "takeover"
      ? ["Take over", `Every pool that ${controllerName} owns moves to its partner.`]
      : ["Give back to", `The home pools of ${controllerName} return to it.`];
    setText("#dialog-title", `${action} ${controllerName}?`);
    setText("#dialog-description", `${effect} Hosts see a short pause and no error. The ` +
      "controllers refuse a move that would lose an acknowledged write.");
    showResult("neutral", "");
    closeButton.textContent = "Cancel";
    confirmButton.textContent = `${action} ${controllerName}`;
    confirmButton.hidden = false;
    confirmButton.onclick = () =>
      executeFailover(`/v1/controllers/${encodeURIComponent(controllerName)}/${operation}`);
  }
  showDialog();
}
