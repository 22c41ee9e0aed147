// The video page's card of a package's unreferenced files.
import { formatIfMatch, formatVideoPath, getJson, sendJson } from "./api.js";
import { create, createButton, createCard, createRow, createWrappingTable, showNotice } from "./dom.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { parsePatternLine } from "./patterns.js";

const maxRowCount = 100;

/** Returns null if the video has no unreferenced file.
 * @param {Api.Video} video @param {() => void} onChange @param {AbortSignal} signal */
export async function loadFilesCard(video, onChange, signal) {
  const path = `${formatVideoPath(video.id)}/public-files`;
  /** @type {Api.PublicFiles} */
  const { version, revision, patterns, unreferenced } = await getJson(path, signal);
  if (unreferenced.length === 0) return null;
  const rows = unreferenced.slice(0, maxRowCount).map((file) => createRow(file.path, formatBytes(file.size), file.public ? "Public" : "Hidden"));
  const input = create("textarea", { value: patterns.join("\n"), rows: 3, spellcheck: false, placeholder: "poster.jpg\nthumbnails/*.jpg" });
  const save = createButton("Save", async () => {
    const paths = unreferenced.map((file) => file.path), stored = new Set(patterns);
    const next = input.value.split("\n").filter((line) => line.trim()).map((line) => (stored.has(line) ? line : parsePatternLine(line, paths)));
    await sendJson("PUT", path, { patterns: next, if_revision: revision }, formatIfMatch(version));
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

/** Returns the warning for a replacement of the video, or "" if it has no public file. @param {string} id @param {AbortSignal} signal */
export function describeLostPublicFiles(id, signal) {
  return getJson(`${formatVideoPath(id)}/public-files`, signal).then((/** @type {Api.PublicFiles} */ { unreferenced }) => {
    const files = unreferenced.filter((file) => file.public);
    return files.length > 0 ? `The links to ${formatCount(files.length, "public file")}, such as ${files[0].path}, stop working until you publish the files of the new version.` : "";
  }, () => "The links to any public files stop working until you publish the files of the new version.");
}
