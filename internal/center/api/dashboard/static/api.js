// Requests to the totals API. The token stays in this tab's session storage.

const TOKEN_KEY = "fogsum-token";
const REQUEST_TIMEOUT_MS = 20_000;

/** @type {Record<number, string>} */
const MESSAGE_BY_STATUS = {
  401: "Sign-in failed: the token is unknown, expired or revoked. An operator creates one with fogsum token create.",
  403: "Sign-in failed: the token lacks the scope “totals”. An operator creates one with fogsum token create.",
  410: "The retention has deleted these totals.",
  429: "The center is busy with other requests.",
  503: "The center is unavailable: too few of its nodes are running or connected. Run fogsum status.",
};

/** A response with a status other than 200. */
class RequestError extends Error {
  /** @param {number} status */
  constructor(status) {
    super(MESSAGE_BY_STATUS[status] ?? `The center could not answer (HTTP status ${status}). Its log has the cause.`);
    this.status = status;
  }
}

/**
 * @param {unknown} error the failure of a request
 * @returns {string} its cause and remedy, for the user
 */
export function describeFailure(error) {
  if (error instanceof RequestError) return error.message;
  return "The center cannot be reached. Check the network connection.";
}

/**
 * @param {unknown} error the failure of a request
 * @returns {error is RequestError}
 */
export function isTokenRefusal(error) {
  return error instanceof RequestError && (error.status === 401 || error.status === 403);
}

/**
 * @param {unknown} error the failure of a request, which is thrown again unless its status is 404
 * @returns {null}
 */
export function ignoreNotFound(error) {
  if (error instanceof RequestError && error.status === 404) return null;
  throw error;
}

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
    history.replaceState(null, "", location.pathname + location.search);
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
  throw new RequestError(response.status);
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
