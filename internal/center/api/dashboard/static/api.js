// Requests to the totals API. The token stays in this tab's session storage.

const TOKEN_KEY = "fogsum-token";
const REQUEST_TIMEOUT_MS = 20_000;

/** The API did not accept the token. */
export class TokenError extends Error {}

/** @returns {string} */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

/** @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
}

/** Moves a token from the URL's fragment, which no server sees, out of the address bar. */
export function takeTokenFromFragment() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    setToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

/**
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<Response>}
 */
export async function sendRequest(path, parameters) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(parameters)}`, {
    headers: { Authorization: `Bearer ${encodeURI(getToken())}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response;
  const { message } = await response.json();
  throw response.status === 401 || response.status === 403 ? new TokenError(message) : new Error(message);
}

/**
 * Returns the rows of all pages.
 * @template Row
 * @param {string} path
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<Row[]>}
 */
export async function fetchRows(path, parameters) {
  const page = await (await sendRequest(path, parameters)).json();
  if (!page.next_cursor) return page.rows;
  return page.rows.concat(await fetchRows(path, { ...parameters, cursor: page.next_cursor }));
}

/**
 * Returns the parameters that select intervalCount intervals, up to and including lastInterval.
 * @param {Info} info
 * @param {number} lastInterval
 * @param {number} intervalCount
 * @returns {Record<string, string>}
 */
export function encodeRange(info, lastInterval, intervalCount) {
  // Midpoints stay inside their intervals when they are rounded to milliseconds.
  const formatMidpoint = (/** @type {number} */ interval) =>
    new Date((interval + 0.5) * info.interval_ms).toISOString();
  const to = formatMidpoint(lastInterval);
  return intervalCount > 1 ? { from: formatMidpoint(lastInterval - intervalCount + 1), to } : { to };
}
