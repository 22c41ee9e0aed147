// The video page's card of a package's unreferenced files.
import { ApiError, formatIfMatch, formatVideoPath, getJson, hasStatus, sendJson } from "./api.js";
import { create, createButton, createCard, createRow, createWrappingTable, showNotice } from "./dom.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { createPathMatcher, escapePattern, parsePatternLine } from "./patterns.js";

const maxRowCount = 100;
/** The number of paths that always fit one request to hide files. */
const maxHiddenPathCount = 1000;

/** Sends only the differences between the listed patterns and next, so that the other files of retained versions keep their access.
 * @param {string} id @param {Api.PublicFiles} listed @param {string[]} next */
async function saveChanges(id, { version, revision, patterns, unreferenced }, next) {
  const path = formatVideoPath(id), ifMatch = formatIfMatch(version), previous = new Set(patterns), kept = new Set(next);
  const isSelected = createPathMatcher(next), paths = unreferenced.map((file) => file.path);
  const withdrawn = unreferenced.filter((file) => file.public && !isSelected(file.path)).map((file) => escapePattern(file.path));
  if (withdrawn.length > maxHiddenPathCount) {
    await sendJson("PUT", `${path}/public-files`, { patterns: next, if_revision: revision }, ifMatch);
    return;
  }
  const added = next.filter((pattern) => !previous.has(pattern));
  if (added.length > 0) await sendJson("PUT", `${path}/public-files`, { patterns: added, additive: true, if_revision: revision }, ifMatch);
  if (withdrawn.length > 0) await sendJson("POST", `${path}/hidden-files`, { patterns: withdrawn }, ifMatch);
  // A removed line that selects no listed file may be the path of a referenced one, such as a key. The status 422 means that it is not.
  for (const pattern of patterns.filter((line) => !kept.has(line) && !paths.some(createPathMatcher([line])))) {
    await sendJson("POST", `${path}/hidden-files`, { patterns: [pattern] }, ifMatch).catch((error) => hasStatus(error, 422) || Promise.reject(error));
  }
}

/** Rejects with 412 after a change by someone else that saveChanges has neither noticed nor replaced.
 * @param {string} id @param {Api.PublicFiles} shown @param {string[]} patterns @param {boolean} isUnchanged */
async function checkSavedList(id, shown, patterns, isUnchanged) {
  /** @type {Api.PublicFiles} */
  const listed = await getJson(`${formatVideoPath(id)}/public-files`), isSelected = createPathMatcher(patterns);
  const hasChanged = listed.version !== shown.version || (isUnchanged && listed.revision !== shown.revision);
  if (hasChanged || listed.unreferenced.some((file) => file.public && !isSelected(file.path))) throw new ApiError(412, "");
}

/** Returns null if the video has no unreferenced file.
 * @param {Api.Video} video @param {() => void} onChange @param {AbortSignal} signal */
export async function loadFilesCard(video, onChange, signal) {
  /** @type {Api.PublicFiles} */
  const listed = await getJson(`${formatVideoPath(video.id)}/public-files`, signal);
  const { patterns, unreferenced, hidden_patterns: hiddenPatterns = [] } = listed;
  if (unreferenced.length === 0) return null;
  const isHidden = createPathMatcher(hiddenPatterns);
  const describeAccess = (/** @type {{path: string, public?: boolean}} */ file) => (file.public ? "Public" : isHidden(file.path) ? "Hidden" : "Not public in this version");
  const rows = unreferenced.slice(0, maxRowCount).map((file) => createRow(file.path, formatBytes(file.size), describeAccess(file)));
  const input = create("textarea", { value: patterns.join("\n"), rows: 3, spellcheck: false, placeholder: "poster.jpg\nthumbnails/*.jpg" });
  const save = createButton("Save", async () => {
    const paths = unreferenced.map((file) => file.path), stored = new Set(patterns);
    const next = input.value.split("\n").filter((line) => line.trim()).map((line) => (stored.has(line) ? line : parsePatternLine(line, paths)));
    try {
      await saveChanges(video.id, listed, next);
      const isUnchanged = next.length === stored.size && next.every((line) => stored.has(line));
      await checkSavedList(video.id, listed, next, isUnchanged);
      showNotice(isUnchanged ? "The list is unchanged. To end the access to a retained version's file, run “vodstore files hide”." : "Saved the public files.");
    } catch (error) {
      if (!hasStatus(error, 412)) throw error;
      showNotice("Someone else has changed this video or its public files. The page shows them now: check them, and save again.", "bad");
    }
    onChange();
  });
  const publicCount = unreferenced.filter((file) => file.public).length;
  return createCard("Unreferenced files", create("div", "stack",
    create("span", "muted", `Viewers can fetch ${formatNumber(publicCount)} of ${formatNumber(unreferenced.length)} files that no playlist references.`),
    createWrappingTable(["Path", "Size", "Access"], rows),
    unreferenced.length > maxRowCount && create("span", "muted", `These are the first ${maxRowCount}; “vodstore files list” prints all.`),
    hiddenPatterns.length > 0 && create("span", "muted", `Hidden in every version and in later uploads, until published: ${hiddenPatterns.slice(0, maxRowCount).join(", ")}${hiddenPatterns.length > maxRowCount ? ", …" : ""}`),
    create("label", "stack", "Public files and directories, one per line", input), create("div", "actions", save)));
}

/** Returns the warning for a replacement of the video, or "" if it has no public file. @param {string} id @param {AbortSignal} signal */
export function describeLostPublicFiles(id, signal) {
  return getJson(`${formatVideoPath(id)}/public-files`, signal).then((/** @type {Api.PublicFiles} */ { unreferenced }) => {
    const files = unreferenced.filter((file) => file.public);
    return files.length > 0 ? `The links to ${formatCount(files.length, "public file")}, such as ${files[0].path}, stop working until you publish the files of the new version.` : "";
  }, () => "The links to any public files stop working until you publish the files of the new version.");
}
