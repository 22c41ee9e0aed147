// The client of resumable uploads (tus 1.0).
import { ApiError, createIdempotencyHeader, getJson, getToken, hasStatus, redirectStatus, sendRequest } from "./api.js";
import { computeDigest, formatDigestField } from "./digest.js";
import { sleep } from "./dom.js";
import { describeError, isTemporary } from "./errors.js";

export const maxAttempts = 10;
const tusHeader = { "Tus-Resumable": "1.0.0" };
/** The signal of the latest transfer of each upload, which alone may discard it. @type {Map<string, AbortSignal>} */
const signalByResumeKey = new Map();

/** @typedef {object} Transfer
 * @property {File} file
 * @property {string} id
 * @property {Record<string, string>} precondition
 * @property {AbortSignal} signal cancels the upload and discards what the gateway has received
 * @property {(sentBytes: number) => void} onProgress
 * @property {(error: unknown, nextAttempt: number) => void} onRetry */

/** Identifies the attempts of one upload, so that it is committed at most once, also by different gateways. */
class UploadAttempts {
  keyHeader = createIdempotencyHeader();
  /** The time at which the last byte was first sent. @type {number | undefined} */
  firstSentAt;
  /** The upload to which an attempt has sent bytes. */
  path = "";

  /** @returns {Record<string, string>} */
  formatHeaders() {
    if (this.firstSentAt === undefined) return this.keyHeader;
    return { ...this.keyHeader, "Idempotency-Age": String(Math.max(0, Math.ceil((Date.now() - this.firstSentAt) / 1000))) };
  }
}

/** @param {Transfer} transfer @returns {Promise<Api.Video>} */
export async function sendFile(transfer) {
  const { file, id, precondition, signal } = transfer;
  const digest = await computeDigest(file, signal);
  const resumeKey = `vodstore.upload.${JSON.stringify([id, file.size, digest, precondition])}`;
  signalByResumeKey.set(resumeKey, signal);
  signal.addEventListener("abort", () => signalByResumeKey.get(resumeKey) === signal && discardUpload(resumeKey));
  const attempts = new UploadAttempts();
  for (let attempt = 1; ; attempt++) {
    try {
      const { path, offset } = await findOrCreateUpload(transfer, attempts, resumeKey, digest);
      if (offset < file.size) await sendRemainder(transfer, attempts, path, offset);
      /** @type {Api.Video} */
      const video = await getJson(path);
      localStorage.removeItem(resumeKey);
      return video;
    } catch (error) {
      if (attempt === maxAttempts || !isTemporary(error)) {
        const mayBeStored = attempts.firstSentAt !== undefined && (isTemporary(error) || [redirectStatus, 401, 403].some((status) => hasStatus(error, status)));
        throw mayBeStored ? new Error(`${describeError(error)} The whole file was sent and may have been stored. Check the video before you try again.`) : error;
      }
      transfer.onRetry(error, attempt + 1);
      await sleep(1000 * attempt, signal);
    }
  }
}

/** Waits for as long as the gateway is storing the upload, which it does only while it is polled.
 * @param {string} path @param {AbortSignal} signal */
async function requestOffset(path, signal) {
  for (; ; await sleep(500, signal)) {
    try {
      return await sendRequest(path, { method: "HEAD", headers: tusHeader, signal });
    } catch (error) {
      if (!(error instanceof ApiError && error.headers.has("Upload-Storing"))) throw error;
    }
  }
}

/** @param {string} resumeKey */
function discardUpload(resumeKey) {
  const path = localStorage.getItem(resumeKey);
  localStorage.removeItem(resumeKey);
  if (path) sendRequest(path, { method: "DELETE", headers: tusHeader }).catch(() => {}); // Otherwise it expires.
}

/** @param {Transfer} transfer @param {UploadAttempts} attempts @param {string} resumeKey @param {string} digest */
async function findOrCreateUpload({ file, id, precondition, signal }, attempts, resumeKey, digest) {
  const previousPath = localStorage.getItem(resumeKey);
  try {
    if (previousPath) {
      const response = await requestOffset(previousPath, signal);
      const offset = Number(response.headers.get("Upload-Offset"));
      // The video of an upload that finished in an earlier visit may have been replaced since.
      if (offset < file.size || previousPath === attempts.path) return { path: previousPath, offset };
    }
  } catch (error) {
    if (!hasStatus(error, 404)) throw error;
  }
  const metadata = `id ${btoa(id)},repr_digest ${btoa(formatDigestField(digest))},source_name ${btoa(String.fromCharCode(...new TextEncoder().encode(file.name)))}`;
  const headers = { ...tusHeader, ...attempts.formatHeaders(), ...precondition, "Upload-Length": String(file.size), "Upload-Metadata": metadata };
  const path = (await sendRequest("/v1/uploads/", { method: "POST", headers, signal })).headers.get("Location") ?? "";
  localStorage.setItem(resumeKey, path);
  return { path, offset: 0 };
}

/** Uses XMLHttpRequest because fetch reports no upload progress. It fails as fetch would.
 * @param {Transfer} transfer @param {UploadAttempts} attempts @param {string} path @param {number} offset @returns {Promise<void>} */
function sendRemainder({ file, signal, onProgress }, attempts, path, offset) {
  attempts.path = path;
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("PATCH", path);
    const headers = { ...tusHeader, ...attempts.formatHeaders(), Authorization: `Bearer ${getToken()}`, "Content-Type": "application/offset+octet-stream", "Upload-Offset": String(offset) };
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.upload.onprogress = (event) => onProgress(offset + event.loaded);
    request.upload.onload = () => (attempts.firstSentAt ??= Date.now());
    request.onload = () => {
      const status = new URL(request.responseURL).pathname === new URL(path, location.origin).pathname ? request.status : redirectStatus;
      return status === 204 ? resolve() : reject(new ApiError(status, request.responseText));
    };
    request.onerror = () => reject(new TypeError("The connection failed."));
    request.onabort = () => reject(signal.reason);
    signal.addEventListener("abort", () => request.abort());
    request.send(file.slice(offset));
  });
}
