// The library page: search, upload and delete.
import { ApiError, formatIfMatch, formatVideoPath, getJsonUnless, hasStatus, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createFailure, createRow, createVideoLink, createWrappingTable, setChildren, showError, showNotice, sleep, updateChildren } from "./dom.js";
import { describeVersion, formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { VideoSearch } from "./search.js";
import { describeRestorability } from "./trash.js";
import { enqueueUploads, uploadList } from "./upload.js";

const typingDelayMs = 200;

/** Returns undefined for a video that does not exist. @param {string} id @returns {Promise<Api.VersionList | undefined>} */
function getVersions(id) {
  return getJsonUnless(`${formatVideoPath(id)}/versions?limit=50`, 404);
}

/** @param {Api.Video} video @returns {Promise<boolean>} whether the video no longer exists */
export async function confirmAndDelete(video) {
  const { id, version } = video;
  const listed = await getVersions(id);
  try {
    if (listed) {
      const retained = listed.retained_count > 0 ? ` and ${formatCount(listed.retained_count, "retained version")}` : "";
      if (!(await askConfirmation(`Delete ${id}, with ${describeVersion(video)}${retained}? Its running streams end, and ${await describeRestorability()}.`, "Delete"))) return false;
      // If-Match covers only the current version, which a replacement and a rollback leave as it was.
      const isUnseen = (/** @type {Api.Version} */ other) => !listed.versions.some((known) => known.version === other.version);
      if ((await getVersions(id))?.versions.some(isUnseen)) throw new ApiError(412, "");
      await sendRequest(formatVideoPath(id), { method: "DELETE", headers: formatIfMatch(version) });
      showNotice(`Deleted ${id}.`);
      return true;
    }
  } catch (error) {
    if (!(hasStatus(error, 412) || hasStatus(error, 404)) || (await getVersions(id))) throw error;
  }
  showNotice(`${id} had already been deleted.`);
  return true;
}

/** @param {Api.Video} video @param {() => void} onDelete */
function createVideoRow(video, onDelete) {
  return createRow(create("div", {}, createVideoLink(video.id), video.source_name && create("div", "muted", video.source_name)), formatDuration(video.duration_seconds), formatBytes(video.size), formatTime(video.created_at),
    createButton("Delete", async () => (await confirmAndDelete(video)) && onDelete(), "quiet"));
}

/** Says how far the search has got. @param {VideoSearch} search */
function describeProgress({ text, videos, isScanning, scanAfter, scannedCount }) {
  if (!text) return videos.size > 0 ? "" : "No videos yet.";
  const hint = videos.size === 0 && /(?!\p{ASCII})\p{Letter}/u.test(text) ? " If a video was uploaded without its name, search for the whole file name." : "";
  if (scanAfter === undefined) return `${videos.size > 0 ? `${formatCount(videos.size, "video")} found` : `No ID matches “${text}”`}. Searched the whole catalog of ${formatCount(scannedCount, "ID")}.${hint}`;
  if (!isScanning || scanAfter === "") return `Listed IDs that start with “${text}”.`;
  return `Listed all IDs that start with “${text}”, and searched within the first ${formatCount(scannedCount, "ID")}, up to ${scanAfter}.`;
}

/** Fills results with the first page. @param {HTMLElement} results @param {VideoSearch} search */
function showResults(results, search) {
  /** @param {boolean} isLoading */
  const render = (isLoading) => {
    if (search.signal.aborted) return;
    const rows = [...search.videos.values()].map((video) => createVideoRow(video, () => search.videos.delete(video.id) && render(false)));
    const progress = describeProgress(search), hasMore = search.listAfter !== undefined || search.isScanning;
    updateChildren(results, create("div", { hidden: rows.length === 0 }, createWrappingTable(["ID", "Duration", "Size", "Uploaded", ""], rows)),
      create("p", { className: rows.length > 0 ? "muted" : "empty", role: "status", hidden: !progress }, progress, isLoading && " Searching…"),
      hasMore && createButton(search.isScanning ? "Search further" : "Show more", loadMore));
  };
  /** @type {Promise<void> | undefined} */
  let loading;
  const loadMore = () => (loading ??= search.loadMore(() => render(true)).finally(() => {
    loading = undefined;
    render(false);
  }));
  loadMore().catch((error) => search.signal.aborted || setChildren(results, createFailure(error, () => showResults(results, search))));
}

/** @param {AbortSignal} signal */
function createDropZone(signal) {
  const input = create("input", { type: "file", multiple: true, className: "visually-hidden" });
  input.onchange = () => {
    enqueueUploads([...(input.files ?? [])]);
    input.value = "";
  };
  const zone = create("label", "drop-zone", input, create("strong", {}, "Drop videos here, or click to choose"),
    create("span", "muted", "MP4, MOV, Matroska, WebM, MPEG-TS or a tar of packaged HLS. The file name becomes the ID."));
  for (const type of /** @type {const} */ (["dragover", "dragleave", "drop"])) {
    addEventListener(type, (event) => {
      event.preventDefault();
      zone.classList.toggle("active", type === "dragover");
      if (type === "drop") enqueueUploads([...(event.dataTransfer?.files ?? [])]);
    }, { signal });
  }
  return zone;
}

/** @param {AbortSignal} signal */
export function createLibraryPage(signal) {
  const input = create("input", { type: "search", placeholder: "Search IDs", ariaLabel: "Search", maxLength: 256, spellcheck: false });
  const results = create("section", "card library", create("p", "empty", "Loading…"));
  let controller = new AbortController();
  /** @param {number} delayMs */
  const reload = (delayMs) => {
    controller.abort();
    controller = new AbortController();
    const searchSignal = AbortSignal.any([signal, controller.signal]);
    sleep(delayMs, searchSignal).then(() => showResults(results, new VideoSearch(input.value.trim(), searchSignal)), showError);
  };
  input.oninput = () => reload(typingDelayMs);
  addEventListener("videouploaded", () => reload(0), { signal });
  reload(0);
  return create("div", "stack", create("div", "title", create("h1", {}, "Library"), input), createDropZone(signal), uploadList, results);
}
