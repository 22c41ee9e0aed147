// The video page's card of a package's unreferenced files.
import { formatIfMatch, formatVideoPath, getJson, sendJson } from "./api.js";
import { create, createButton, createCard, createRow, createWrappingTable, showNotice } from "./dom.js";
import { formatBytes, formatNumber } from "./format.js";

const maxRowCount = 100;

/** Returns null if the video has no unreferenced file.
 * @param {Api.Video} video @param {() => void} onChange @param {AbortSignal} signal */
export async function loadFilesCard(video, onChange, signal) {
  const path = `${formatVideoPath(video.id)}/public-files`;
  /** @type {Api.PublicFiles} */
  const { version, patterns, unreferenced } = await getJson(path, signal);
  if (unreferenced.length === 0) return null;
  const rows = unreferenced.slice(0, maxRowCount).map((file) => createRow(file.path, formatBytes(file.size), file.public ? "Public" : "Hidden"));
  const input = create("textarea", { value: patterns.join("\n"), rows: 3, spellcheck: false, placeholder: "poster.jpg\nthumbnails/*.jpg" });
  const save = createButton("Save", async () => {
    await sendJson("PUT", path, { patterns: input.value.split("\n").filter((line) => line.trim()) }, formatIfMatch(version));
    showNotice("Saved the public files.");
    onChange();
  });
  const publicCount = unreferenced.filter((file) => file.public).length;
  return createCard("Unreferenced files", create("div", "stack",
    create("span", "muted", `Viewers can fetch ${formatNumber(publicCount)} of ${formatNumber(unreferenced.length)} files that no playlist references.`),
    createWrappingTable(["Path", "Size", "Access"], rows),
    unreferenced.length > maxRowCount && create("span", "muted", `These are the first ${maxRowCount}; “vodstore files list” prints all.`),
    create("label", "stack", "Public files and directories, one per line", input), create("div", "actions", save)));
}
