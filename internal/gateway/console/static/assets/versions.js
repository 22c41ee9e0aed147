// The video page's card of retained versions.
import { formatIfMatch, formatVideoPath, getJson, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createCard, createRow, createWrappingTable, showNotice } from "./dom.js";
import { formatBytes, formatDuration, formatNumber, formatTime } from "./format.js";

/** Returns null if the video has no retained version.
 * @param {Api.Video} video @param {() => void} onChange @param {AbortSignal} signal */
export async function loadVersionsCard(video, onChange, signal) {
  const path = `${formatVideoPath(video.id)}/versions`;
  /** @type {Api.VersionList} */
  const list = await getJson(`${path}?limit=50`, signal);
  if (list.retained_count === 0) return null;
  /** @param {string} label @param {string} question @param {string} notice @param {string} target @param {RequestInit} options */
  const createAction = (label, question, notice, target, options) => createButton(label, async () => {
    if (!(await askConfirmation(question, label))) return;
    await sendRequest(target, options).finally(onChange);
    showNotice(notice);
  }, "quiet");
  const headers = formatIfMatch(video.version);
  const rows = list.versions.filter((version) => !version.current).map((version) => {
    const name = `the version of ${formatTime(version.created_at)}`;
    return createRow(formatTime(version.created_at), formatDuration(version.duration_seconds), formatBytes(version.stored_bytes), formatTime(version.expires_at ?? ""),
      create("div", "actions",
        createAction("Roll back", `Make ${name} current?`, `Rolled back ${video.id}.`, `${path}/${version.version}/rollback`, { method: "POST", headers }),
        createAction("Purge", `Purge ${name}? Its running streams end.`, "Purged the version.", `${path}/${version.version}`, { method: "DELETE" })));
  });
  return createCard("Retained versions", createWrappingTable(["Uploaded", "Duration", "Space", "Kept until", ""], rows),
    create("div", "title", create("span", "muted", `${formatNumber(list.retained_count)} retained, holding ${formatBytes(list.retained_bytes)}`),
      createAction("Purge all", `Purge all retained versions of ${video.id}? Their running streams end.`, "Purged the retained versions.", path, { method: "DELETE", headers })));
}
