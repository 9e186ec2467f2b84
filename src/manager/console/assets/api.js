// The manager's REST API. The token is sent in a header, never in a cookie, so another site cannot
// make the browser act with it.

const TOKEN_KEY = "pairstore-token";
const READ_TIMEOUTS = { totalMs: 10000, perPool: "2s" };
const CHANGE_TIMEOUTS = { totalMs: 90000, perPool: "15s" };
const UNAUTHORIZED_STATUS = 401;
const FIRST_SERVER_ERROR_STATUS = 500;

export class AuthenticationError extends Error {}
/** A change may have been applied, or may still be. */
export class UnknownOutcomeError extends Error {}

/** Returns an empty string if the user has not signed in. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) || "";
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [requestBody]
 * @returns {Promise<any>} The parsed body.
 */
export async function sendRequest(method, path, requestBody) {
  const { totalMs, perPool } = method === "GET" ? READ_TIMEOUTS : CHANGE_TIMEOUTS;
  const reportSilence = () => {
    throw new UnknownOutcomeError("the manager does not answer");
  };
  const cancellation = new AbortController();
  setTimeout(() => cancellation.abort(), totalMs);
  const response = await fetch(path, {
    method,
    headers: {
      "Authorization": `Bearer ${encodeURIComponent(getToken())}`,
      "Request-Timeout": perPool,
    },
    body: JSON.stringify(requestBody),
    signal: cancellation.signal,
  }).catch(reportSilence);
  const body = await response.json().catch(reportSilence);
  if (response.ok) return body;
  if (response.status === UNAUTHORIZED_STATUS) {
    throw new AuthenticationError("The token is wrong or has been revoked, or has expired.");
  }
  if (response.status >= FIRST_SERVER_ERROR_STATUS) throw new UnknownOutcomeError(body.message);
  throw new Error(method === "GET" ? body.message : `Refused: ${body.message}`);
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}
