// The video page's card of retained versions.
import { formatIfMatch, formatVideoPath, getJson, hasStatus, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createCard, createRow, createWrappingTable, showNotice } from "./dom.js";
import { describeError } from "./errors.js";
import { describeVersion, formatBytes, formatCount, formatDuration, formatNumber, formatTime } from "./format.js";

/** Names each version, because a purge of all would include those that the page does not show.
 * @param {string} path @param {Api.Version[]} versions */
async function purgeVersions(path, versions) {
  for (const [index, version] of versions.entries()) {
    await sendRequest(`${path}/${version.version}`, { method: "DELETE" }).catch((error) => {
      if (hasStatus(error, 404)) return;
      const cause = hasStatus(error, 409) && error.message.includes("is the current version") ? ", which has become current." : `. ${describeError(error)}`;
      throw new Error(`Purged ${index} of ${formatCount(versions.length, "version")}. The purge stopped at ${describeVersion(version)}${cause}`);
    });
  }
}

/** Returns null if the video has no retained version.
 * @param {Api.Video} video @param {() => void} onChange @param {AbortSignal} signal */
export async function loadVersionsCard(video, onChange, signal) {
  const path = `${formatVideoPath(video.id)}/versions`;
  /** @type {Api.VersionList} */
  const list = await getJson(`${path}?limit=50`, signal);
  if (list.retained_count === 0) return null;
  /** @param {string} label @param {string} question @param {string} notice @param {() => Promise<unknown>} send */
  const createAction = (label, question, notice, send) => createButton(label, async () => {
    if (!(await askConfirmation(question, label))) return;
    await send().finally(onChange);
    showNotice(notice);
  }, "quiet");
  const headers = formatIfMatch(video.version);
  const retained = list.versions.filter((version) => !version.current);
  // A converted version is listed once for each of its layouts.
  const distinct = [...new Map(retained.map((version) => [version.version, version])).values()];
  const rows = retained.map((version) => {
    const name = describeVersion(version);
    return createRow(create("code", { title: version.version }, version.version.slice(0, 8)), formatTime(version.created_at), formatDuration(version.duration_seconds), formatBytes(version.stored_bytes), formatTime(version.expires_at ?? ""),
      create("div", "actions",
        createAction("Roll back", `Make ${name} current?`, `Rolled back ${video.id}.`, () => sendRequest(`${path}/${version.version}/rollback`, { method: "POST", headers })),
        createAction("Purge", `Purge ${name}? Its running streams end.`, "Purged the version.", () => purgeVersions(path, [version]))));
  });
  return createCard("Retained versions", createWrappingTable(["Version", "Uploaded", "Duration", "Space", "Kept until", ""], rows),
    create("div", "title", create("span", "muted", `${formatNumber(list.retained_count)} retained, holding ${formatBytes(list.retained_bytes)}`),
      createAction(retained.length < list.retained_count ? "Purge listed" : "Purge all", `Purge the listed versions of ${video.id}? Their running streams end.`,
        "Purged the retained versions that were listed.", () => purgeVersions(path, distinct))));
}
