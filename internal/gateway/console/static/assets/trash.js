// The page of the deletes that can be undone, and of the latest writes.
import { formatVideoPath, getJson, getJsonUnless, hasStatus, sendRequest } from "./api.js";
import { askConfirmation, create, createButton, createCard, createFailure, createRow, createVideoLink, createWrappingTable, showNotice, updateChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { formatBytes, formatCount, formatTime } from "./format.js";

/** @typedef {{id: string, version: string, size: number, deleted_at: string, deleted_by?: string, address?: string, expires_at: string}} DeletedVideo */
/** @typedef {{id: string, operation: string, time: string, token?: string, address?: string}} Change */

const pageSize = 100, maxChangeCount = 50;

/** Says whether a delete can be undone, for its confirmation. */
export async function describeRestorability() {
  const list = await getJson("/v1/trash?id=0&limit=1").catch(() => undefined);
  if (list?.retention_seconds > 0) return `it can be restored from the trash until ${formatTime(new Date(Date.now() + 1000 * list.retention_seconds).toISOString())}`;
  return list ? "it cannot be restored" : "it may not be possible to restore it";
}

/** @param {Record<string, string>} values */
function formatQuery(values) {
  return new URLSearchParams(Object.entries(values).filter(([, value]) => value !== ""));
}

/** @param {DeletedVideo} video */
function undeleteVideo({ id, version }) {
  return sendRequest(`${formatVideoPath(id)}/undelete?version=${version}`, { method: "POST" }).catch(async (error) => {
    /** @type {Api.Video | undefined} */
    const current = hasStatus(error, 409) ? await getJsonUnless(formatVideoPath(id), 404) : undefined;
    if (current?.version === version) throw new Error(`${id} has already been restored.`);
    throw current && error.message.includes("the ID is in use") ? new Error(`Another video has the ID ${id}. Delete that first.`) : error;
  });
}

/** An erasure destroys all deleted videos of an ID, so it requires that these are exactly entries. @param {DeletedVideo[]} entries */
async function eraseEntries(entries) {
  const [{ id }] = entries, subject = entries.length > 1 ? `all ${entries.length} deleted videos with the ID ${id}` : `the deleted video ${id}`;
  if (!(await askConfirmation(`Erase ${subject}, with all versions? That cannot be undone.`, "Erase"))) return;
  const query = new URLSearchParams(entries.map(({ version }) => ["if_entry", version]));
  await sendRequest(`/v1/trash/${id}?${query}`, { method: "DELETE" }).catch((error) => {
    throw hasStatus(error, 412) ? new Error(`Nothing was erased: the trash has changed, or the filter omits an entry of ${id}. Check the list, and try again.`) : error;
  });
  showNotice(`Erased ${id}.`);
}

/** Of several deletes of one ID it undoes the first, which restores the state before them. @param {DeletedVideo[]} videos */
async function undeleteVideos(videos) {
  const firstDeletes = new Map(videos.toSorted((a, b) => Date.parse(b.deleted_at) - Date.parse(a.deleted_at)).map((video) => [video.id, video]));
  const choice = firstDeletes.size < videos.length ? " Of several deletes of one ID, the earliest is undone." : "";
  const question = `Restore ${formatCount(firstDeletes.size, "video")}? Viewers can play them again, unless they are withdrawn or outside their period.${choice}`;
  if (!(await askConfirmation(question, "Restore", { className: "primary" }))) return;
  /** @type {string[]} */
  const failures = [];
  for (const video of firstDeletes.values()) await undeleteVideo(video).catch((error) => failures.push(describeError(error)));
  showNotice(`Restored ${firstDeletes.size - failures.length} of ${formatCount(firstDeletes.size, "video")}. ${failures[0] ?? ""}`, failures.length > 0 ? "bad" : "good");
}

/** @param {DeletedVideo} video @param {DeletedVideo[]} listed @param {() => Promise<unknown>} reload */
function createTrashRow(video, listed, reload) {
  return createRow(create("span", { title: video.version }, video.id), formatBytes(video.size), formatTime(video.deleted_at),
    create("span", { title: video.address ?? "" }, video.deleted_by ?? "–"), formatTime(video.expires_at),
    create("div", "actions",
      createButton("Restore", async () => {
        await undeleteVideo(video).finally(reload);
        showNotice(`Restored ${video.id}.`);
      }, "quiet"),
      createButton("Erase", () => eraseEntries(listed.filter(({ id }) => id === video.id)).finally(reload), "quiet")));
}

/** @param {Record<string, string>} filter @param {() => Promise<unknown>} reload @param {AbortSignal} signal */
async function loadTrash({ id, token, since }, reload, signal) {
  /** @type {{videos: DeletedVideo[], cursor?: string, retention_seconds: number}} */
  const { videos, cursor, retention_seconds: retention } = await getJson(`/v1/trash?${formatQuery({ id, deleted_by: token, since, limit: String(pageSize) })}`, signal);
  if (videos.length === 0) return [create("p", "empty", retention > 0 ? `No deleted video matches.${id ? " The filter needs the whole ID." : ""}` : "The trash is off: --trash-retention is 0.")];
  return [createWrappingTable(["ID", "Size", "Deleted", "Token", "Kept until", ""], videos.map((video) => createTrashRow(video, videos, reload))),
    create("div", "title", create("span", "muted", cursor ? "There may be more; “vodstore undelete” restores them all." : formatCount(videos.length, "delete")),
      createButton("Restore listed", () => undeleteVideos(videos).finally(reload), "quiet"))];
}

/** @param {Record<string, string>} filter @param {AbortSignal} signal */
async function loadChanges(filter, signal) {
  const since = filter.since || (filter.id ? "" : new Date(Date.now() - 24 * 3600e3).toISOString());
  /** @type {Change[]} */
  let changes = [], matchCount = 0;
  for (let page = { cursor: "", has_more: true, changes }; page.has_more; changes = [...changes, ...page.changes].slice(-maxChangeCount)) {
    page = await getJson(`/v1/changes?${formatQuery({ ...filter, since, after: page.cursor, limit: "10000" })}`, signal);
    matchCount += page.changes.length;
  }
  if (changes.length === 0) return [create("p", "empty", since ? `No write since ${formatTime(since)} matches.` : "No write matches.")];
  return [createWrappingTable(["Time", "Operation", "ID", "Token", "Address"], changes.toReversed().map((change) =>
    createRow(formatTime(change.time), change.operation.replace("_", " "), createVideoLink(change.id), change.token ?? "–", change.address ?? "–"))),
  create("span", { className: "muted", hidden: matchCount === changes.length }, `The newest ${changes.length} of ${formatCount(matchCount, "write")}; “vodstore changes” prints all.`)];
}

/** @param {AbortSignal} signal */
export function createTrashPage(signal) {
  const id = create("input", { name: "id" }), token = create("input", { name: "token-name" }), since = create("input", { type: "datetime-local", name: "since" });
  const trash = create("div", "stack"), changes = create("div", "stack");
  let request = new AbortController();
  async function reload() {
    request.abort();
    request = new AbortController();
    const current = AbortSignal.any([signal, request.signal]);
    const filter = { id: id.value.trim(), token: token.value.trim(), since: since.value && new Date(since.value).toISOString() };
    /** @param {HTMLElement} element @param {Promise<HTMLElement[]>} loading */
    const showResult = (element, loading) => loading.catch((error) => [createFailure(error, reload)]).then((children) => current.aborted || updateChildren(element, ...children));
    await Promise.all([showResult(trash, loadTrash(filter, reload, current)), showResult(changes, loadChanges(filter, current))]);
  }
  const form = create("form", "premiere", create("label", {}, "Video ID", id), create("label", {}, "Token name", token), create("label", {}, "Since", since), create("button", "primary", "Filter"));
  form.onsubmit = (event) => {
    event.preventDefault();
    reload();
  };
  reload();
  return create("div", "stack", create("div", "title", create("h1", {}, "Trash")), create("section", "card", form),
    createCard("Deleted videos", trash), createCard("Latest writes", changes));
}
