// Resumable uploads (tus 1.0). They continue while the user visits other pages of the console.
import { ApiError, formatVideoPath, getJson, getToken, hasStatus, formatIfMatch, sendRequest } from "./api.js";
import { askConfirmation, create, describeError, setChildren, sleep } from "./dom.js";
import { formatBytes, formatTime } from "./format.js";

const maxAttempts = 6;
const tusHeader = { "Tus-Resumable": "1.0.0" };

export const uploadList = create("div", "uploads");
let queue = Promise.resolve();
let pendingCount = 0;
addEventListener("beforeunload", (event) => pendingCount > 0 && event.preventDefault());

/** @param {File[]} files */
export function enqueueUploads(files) {
  for (const file of files) {
    const bar = create("progress", { max: file.size || 1, value: 0 });
    const message = create("div", "muted", "Waiting");
    const entry = create("div", "card upload", create("strong", {}, file.name), bar, message);
    uploadList.append(entry);
    const reportProgress = (/** @type {number} */ sentBytes) => {
      bar.value = sentBytes;
      message.textContent = sentBytes < file.size ? `${formatBytes(sentBytes)} of ${formatBytes(file.size)}` : "Storing fragments";
    };
    pendingCount++;
    queue = queue.then(async () => {
      try {
        const video = await uploadFile(file, reportProgress);
        setChildren(message, "Stored as ", create("a", { href: `#/videos/${video.id}` }, video.id),
          video.replaced && create("p", "warning", `It replaced the version of ${formatTime(video.replaced.created_at)}, to which the video's page can roll back.`),
          ...(video.warnings ?? []).map((warning) => create("p", "warning", warning)));
        dispatchEvent(new Event("videouploaded"));
      } catch (error) {
        setChildren(message, create("span", "bad", describeError(error)));
      }
      pendingCount--;
      bar.replaceWith(create("button", { className: "quiet", onclick: () => entry.remove() }, "Dismiss"));
    });
  }
}

/** Returns the header that limits an upload to what the user has agreed to replace.
 * @param {string} id @param {File} file @returns {Promise<Record<string, string>>} */
async function choosePrecondition(id, file) {
  /** @type {Api.Video | null} */
  const existing = await getJson(formatVideoPath(id)).catch((error) => (hasStatus(error, 404) ? null : Promise.reject(error)));
  if (!existing) return { "If-None-Match": "*" };
  if (!(await askConfirmation(`${id} exists. Replace it with ${file.name}?`, "Replace"))) throw new Error("Cancelled.");
  return formatIfMatch(existing.version);
}

/** @param {File} file @param {(sentBytes: number) => void} onProgress @returns {Promise<Api.Video>} */
async function uploadFile(file, onProgress) {
  /** @type {{id: string}} */
  const { id } = await getJson(`/v1/derived-id?${new URLSearchParams({ name: file.name })}`);
  const precondition = await choosePrecondition(id, file);
  const resumeKey = `vodstore.upload.${JSON.stringify([file.name, file.size, file.lastModified, precondition])}`;
  for (let attempt = 1; ; attempt++) {
    try {
      const { path, offset } = await findOrCreateUpload(id, file, precondition, resumeKey, attempt > 1);
      if (offset < file.size) await sendRemainder(path, file, offset, onProgress);
      /** @type {Api.Video} */
      const video = await getJson(path);
      localStorage.removeItem(resumeKey);
      return video;
    } catch (error) {
      if (attempt === maxAttempts || (error instanceof ApiError && error.status < 500)) throw error;
      await sleep(1000 * attempt);
    }
  }
}

/** @param {string} id @param {File} file @param {Record<string, string>} precondition @param {string} resumeKey @param {boolean} isRetry */
async function findOrCreateUpload(id, file, precondition, resumeKey, isRetry) {
  const previousPath = localStorage.getItem(resumeKey);
  try {
    if (previousPath) {
      const response = await sendRequest(previousPath, { method: "HEAD", headers: tusHeader });
      const offset = Number(response.headers.get("Upload-Offset"));
      // The video of an upload that finished in an earlier visit may have been replaced since.
      if (offset < file.size || isRetry) return { path: previousPath, offset };
    }
  } catch (error) {
    if (!hasStatus(error, 404)) throw error;
  }
  const headers = { ...tusHeader, ...precondition, "Upload-Length": String(file.size), "Upload-Metadata": `id ${btoa(id)}` };
  const path = (await sendRequest("/v1/uploads/", { method: "POST", headers })).headers.get("Location") ?? "";
  localStorage.setItem(resumeKey, path);
  return { path, offset: 0 };
}

/** Uses XMLHttpRequest because fetch reports no upload progress.
 * @param {string} path @param {File} file @param {number} offset @param {(sentBytes: number) => void} onProgress @returns {Promise<void>} */
function sendRemainder(path, file, offset, onProgress) {
  return new Promise((resolve, reject) => {
    const request = new XMLHttpRequest();
    request.open("PATCH", path);
    const headers = { ...tusHeader, Authorization: `Bearer ${getToken()}`, "Content-Type": "application/offset+octet-stream", "Upload-Offset": String(offset) };
    for (const [name, value] of Object.entries(headers)) request.setRequestHeader(name, value);
    request.upload.onprogress = (event) => onProgress(offset + event.loaded);
    request.onload = () => (request.status === 204 ? resolve() : reject(new ApiError(request.status, request.responseText)));
    request.onerror = () => reject(new Error("The connection failed. Add the file again to resume."));
    request.send(file.slice(offset));
  });
}
