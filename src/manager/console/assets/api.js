// The manager's REST API. The token is sent in a header, never in a cookie, so another site cannot
// make the browser act with it.

const TOKEN_KEY = "pairstore-token";
const DEFAULT_TIMEOUT_MS = 10000;
const POOL_TIMEOUT = "2s";
const UNAUTHORIZED_STATUS = 401;

export class AuthenticationError extends Error {}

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
 * @returns {Promise<any>} The parsed body.
 */
export async function sendRequest(method, path, timeoutMs = DEFAULT_TIMEOUT_MS) {
  const cancellation = new AbortController();
  setTimeout(() => cancellation.abort(), timeoutMs);
  const response = await fetch(path, {
    method,
    headers: {
      "Authorization": `Bearer ${encodeURIComponent(getToken())}`,
      "Request-Timeout": POOL_TIMEOUT,
    },
    signal: cancellation.signal,
  }).catch(() => {
    throw new Error("the manager does not answer");
  });
  const body = await response.json();
  if (response.ok) return body;
  if (response.status === UNAUTHORIZED_STATUS) {
    throw new AuthenticationError("The token is wrong or has been revoked.");
  }
  throw new Error(body.message);
}

/** @param {unknown} error */
export function getErrorMessage(error) {
  return error instanceof Error ? error.message : String(error);
}
