// The library page: search, upload and delete.
import { formatVideoPath, getJson, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createRow, createTable, setChildren, showNotice } from "./dom.js";
import { describeError } from "./errors.js";
import { formatBytes, formatDuration, formatNumber, formatTime } from "./format.js";
import { enqueueUploads, uploadList } from "./upload.js";

const pageSize = 50;

/** @param {string} id @returns {Promise<boolean>} whether the video was deleted */
export async function confirmAndDelete(id) {
  if (!(await askConfirmation(`Delete ${id}? Its running streams end, and it cannot be restored.`, "Delete"))) return false;
  await sendRequest(formatVideoPath(id), { method: "DELETE" });
  showNotice(`Deleted ${id}.`);
  return true;
}

/** @param {Api.Video} video */
function createVideoRow(video) {
  const row = createRow(create("a", { href: `#/videos/${video.id}` }, video.id), formatDuration(video.duration_seconds), formatBytes(video.size),
    formatNumber(video.segment_count), formatTime(video.created_at),
    createButton("Delete", async () => (await confirmAndDelete(video.id)) && row.remove(), "quiet"));
  return row;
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
  const search = create("input", { type: "search", placeholder: "Name starts with", ariaLabel: "Search", spellcheck: false });
  const results = create("section", "card library");
  let searchController = new AbortController();

  /** @param {HTMLTableRowElement[]} previousRows @param {string} after */
  async function loadPage(previousRows, after) {
    searchController.abort();
    const { signal: searchSignal } = (searchController = new AbortController());
    const prefix = search.value.trim();
    try {
      /** @type {{videos: Api.Video[]}} */
      const { videos } = await getJson(`/v1/videos?${new URLSearchParams({ search: prefix, after, limit: String(pageSize + 1) })}`, searchSignal);
      const rows = [...previousRows.filter((row) => row.isConnected), ...videos.slice(0, pageSize).map(createVideoRow)];
      setChildren(results,
        rows.length > 0 ? createTable(["ID", "Duration", "Size", "Segments", "Uploaded", ""], rows) :
          create("p", "empty", prefix ? `No ID starts with “${prefix}”.` : "No videos yet."),
        videos.length > pageSize && createButton("Show more", () => loadPage(rows, videos[pageSize - 1].id)));
    } catch (error) {
      if (!searchSignal.aborted) setChildren(results, create("p", "empty bad", describeError(error)));
    }
  }

  const reload = () => loadPage([], "");
  search.oninput = reload;
  addEventListener("videouploaded", reload, { signal });
  reload();
  return create("div", "stack", create("div", "title", create("h1", {}, "Library"), search), createDropZone(signal), uploadList, results);
}
