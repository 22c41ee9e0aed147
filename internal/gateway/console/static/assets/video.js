// The video page: player, record, read schedule, availability and premiere form.
import { formatVideoPath, getJsonUnless, hasStatus, sendRequest } from "./api.js";
import { createAvailabilityViews } from "./availability.js";
import { create, createButton, createCard, createDefinitions, createFailure, setChildren, showNotice, updateChildren } from "./dom.js";
import { loadFilesCard } from "./files.js";
import { formatBytes, formatCount, formatDuration, formatTime } from "./format.js";
import { health } from "./health.js";
import { confirmAndDelete } from "./library.js";
import { startPolling } from "./polling.js";
import { createPremiereCard } from "./premieres.js";
import { createScheduleContent } from "./schedule.js";
import { loadVersionsCard } from "./versions.js";

/** @param {string} id @param {AbortSignal} signal */
export function createVideoPage(id, signal) {
  const page = create("div", "stack");
  const showMessage = (/** @type {HTMLElement} */ message) => setChildren(page, create("div", "title", create("h1", {}, id)), create("div", "card", message));
  let controller = new AbortController();
  const reload = () => {
    controller.abort();
    controller = new AbortController();
    const loadSignal = AbortSignal.any([signal, controller.signal]);
    getJsonUnless(formatVideoPath(id), 404, loadSignal).then(
      (/** @type {Api.Video | undefined} */ video) => (video ? setChildren(page, ...createContent(video, reload, loadSignal)) :
        showMessage(create("p", "empty", "This video has been removed, or it never existed."))),
      (error) => loadSignal.aborted || showMessage(createFailure(error, reload)));
  };
  showMessage(create("p", "empty", "Loading…"));
  reload();
  return page;
}

/** @param {Api.Video} video @param {() => void} reload @param {AbortSignal} signal */
function createContent(video, reload, signal) {
  const { id } = video;
  const actions = create("div", "actions",
    video.playback_path && create("a", { className: "button", href: `/watch#${video.playback_path}`, target: "_blank" }, "Public player page"),
    createButton("Verify", () => verifyVideo(id)),
    createButton("Delete", async () => (await confirmAndDelete(video)) && location.assign("#/videos"), "danger"));
  const { player, card: availabilityCard, showAvailability } = createAvailabilityViews(video, reload, signal);
  const details = create("div", "stack", player, createRecordCard(video));
  for (const loadCard of [loadVersionsCard, loadFilesCard]) {
    const placeholder = details.appendChild(new Comment());
    // A notice would replace that of the action which has caused the reload.
    const createFailureCard = (/** @type {unknown} */ error) => (hasStatus(error, 403) ? null : create("div", "card", createFailure(error, reload)));
    loadCard(video, reload, signal).catch(createFailureCard).then((card) => card && placeholder.replaceWith(card));
  }
  // The page does not follow by itself, so that its buttons never act on a version that the user has not seen.
  const outdated = create("div", { className: "notice warning", role: "status", hidden: true }, "This version is no longer current. ", create("button", { onclick: reload }, "Show the current version"));
  const onPoll = (/** @type {Api.Video | undefined} */ current) => {
    if (!current) return reload();
    outdated.hidden = current.version === video.version;
    showAvailability(current.availability);
  };
  return [create("div", "title", create("h1", {}, id), actions), outdated,
    create("div", "columns", details, create("div", "stack", createScheduleCard(id, onPoll, signal), availabilityCard, createPremiereCard(id, signal)))];
}

/** @param {string} id */
async function verifyVideo(id) {
  /** @type {Api.Verification} */
  const verification = await (await sendRequest(`${formatVideoPath(id)}/verify`, { method: "POST" })).json();
  const faults = verification.copies.filter((copy) => copy.state !== "healthy").map((copy) => ` ${copy.replica ? "Read replica" : `Fragment ${copy.fragment}`} on ${copy.node}: ${copy.state}.`);
  showNotice(`${verification.healthy_fragments} of 12 fragments are healthy.${faults.join("")}`, faults.length > 0 ? "bad" : "good");
}

/** @param {Api.Video} video */
function createRecordCard(video) {
  const expiry = formatTime(video.playback_expires_at);
  /** @param {string} label @param {string} path @returns {[string, HTMLElement]} */
  const createLink = (label, path) => {
    const input = create("input", { readOnly: true, value: location.origin + path, ariaLabel: label, onfocus: () => input.select() });
    // Browsers offer the clipboard to HTTPS and localhost only.
    const copy = isSecureContext && createButton("Copy", () => navigator.clipboard.writeText(input.value).then(() => showNotice(`Copied. The link expires on ${expiry}.`)), "quiet");
    return [label, create("div", "copyable", input, copy)];
  };
  /** @type {[string, string][]} */
  const names = video.source_name ? [["Original name", video.source_name]] : [];
  /** @type {[string, string | HTMLElement][]} */
  const links = video.playback_path ? [createLink("Watch link", `/watch#${video.playback_path}`), createLink("HLS URL", video.playback_path), ["Links expire", expiry]] : [];
  return createCard("Record", createDefinitions([
    ...names,
    ["Duration", `${formatDuration(video.duration_seconds)} in ${formatCount(video.segment_count, "segment")}`],
    ["Size", formatBytes(video.size)],
    ["Uploaded", formatTime(video.created_at)],
    ["Version", create("code", {}, video.version)],
    ["SHA-256", create("code", {}, video.sha256)],
    ...links,
  ]), ...(video.warnings ?? []).map((warning) => create("p", "warning", warning)));
}

/** @param {string} id @param {(current: Api.Video | undefined) => void} onPoll @param {AbortSignal} signal */
function createScheduleCard(id, onPoll, signal) {
  const content = create("div", "stack"), path = formatVideoPath(id);
  startPolling(content, async () => {
    if (health.catalog_unavailable) throw new Error("The catalog is unavailable.");
    /** @type {Api.Video | undefined} */
    const video = await getJsonUnless(path, 404, signal);
    onPoll(video);
    if (!video) return;
    /** @type {Api.Schedule | undefined} */
    const schedule = health.leaderless ? undefined : await getJsonUnless(`${path}/schedule`, 503, signal);
    updateChildren(content, ...createScheduleContent(video, schedule));
  }, 2000, signal);
  return createCard("Fragments and reads", content);
}
