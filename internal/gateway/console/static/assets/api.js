// Calls of the HTTP API. The token lives in sessionStorage, so it ends with the tab.

const tokenKey = "vodstore.token";
/** Stands for every redirect, because browsers hide the actual status. */
export const redirectStatus = 302;

export class ApiError extends Error {
  /** @param {number} status @param {string} body an RFC 9457 document, or anything from a proxy @param {Headers} headers */
  constructor(status, body, headers = new Headers()) {
    super(`HTTP ${status}`);
    this.status = status;
    this.headers = headers;
    this.isOutcomeUnknown = false;
    this.isDigestMismatch = false;
    try {
      const problem = JSON.parse(body);
      this.message = problem.detail ?? this.message;
      this.isOutcomeUnknown = problem.outcome_unknown === true;
      this.isDigestMismatch = problem.digest_mismatch === true;
    } catch {
      // The status is the message.
    }
  }
}

/** @param {unknown} error @param {number} status */
export function hasStatus(error, status) {
  return error instanceof ApiError && error.status === status;
}

export function getToken() {
  return sessionStorage.getItem(tokenKey) ?? "";
}

/** Stores token and tells the router. An empty token signs out. @param {string} token */
export function setToken(token) {
  sessionStorage.setItem(tokenKey, token);
  dispatchEvent(new Event("tokenchange"));
}

/** Returns the header that all attempts of one write share. crypto.randomUUID would need HTTPS. */
export function createIdempotencyHeader() {
  return { "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") };
}

/** A write gets an idempotency key, because the browser repeats a request whose connection closes.
 * @param {string} path @param {RequestInit} options @param {string} token */
export async function sendRequest(path, options = {}, token = getToken()) {
  const keyHeader = ["GET", "HEAD"].includes(options.method ?? "GET") ? {} : createIdempotencyHeader();
  const response = await fetch(path, { ...options, redirect: "manual", headers: { ...keyHeader, ...options.headers, Authorization: `Bearer ${token}` } });
  if (response.type === "opaqueredirect") throw new ApiError(redirectStatus, ""); // A login page would answer with 200.
  if (response.status === 401 && token && token === getToken()) setToken("");
  if (!response.ok) throw new ApiError(response.status, await response.text(), response.headers);
  return response;
}

/** @template Document @param {string} path @param {AbortSignal} [signal] @returns {Promise<Document>} */
export async function getJson(path, signal) {
  const timeout = AbortSignal.timeout(15000);
  return (await sendRequest(path, { signal: signal ? AbortSignal.any([signal, timeout]) : timeout })).json();
}

/** Is getJson, but resolves with undefined if the response has status.
 * @template Document @param {string} path @param {number} status @param {AbortSignal} [signal] @returns {Promise<Document | undefined>} */
export function getJsonUnless(path, status, signal) {
  return getJson(path, signal).catch((error) => (hasStatus(error, status) ? undefined : Promise.reject(error)));
}

/** @param {string} method @param {string} path @param {unknown} body @param {Record<string, string>} headers */
export function sendJson(method, path, body, headers = {}) {
  return sendRequest(path, { method, headers: { "Content-Type": "application/json", ...headers }, body: JSON.stringify(body) });
}

/** @param {string} id */
export function formatVideoPath(id) {
  return `/v1/videos/${encodeURIComponent(id)}`;
}

/** Returns the header that makes a write conditional on the current version. @param {string} version */
export function formatIfMatch(version) {
  return { "If-Match": `"${version}"` };
}
