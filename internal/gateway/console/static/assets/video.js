// The video page: player, record, read schedule and premiere form.
import { formatVideoPath, getJson, sendRequest } from "./api.js";
import { create, createBadge, createButton, createCard, createDefinitions, createRow, createStatistic, createTable, setChildren, showError, showNotice, updateChildren } from "./dom.js";
import { describeError } from "./errors.js";
import { loadFilesCard } from "./files.js";
import { formatBytes, formatDuration, formatLatency, formatNumber, formatPercent, formatTime } from "./format.js";
import { confirmAndDelete } from "./library.js";
import { createPlayer } from "./player.js";
import { startPolling } from "./polling.js";
import { createPremiereCard } from "./premieres.js";
import { loadVersionsCard } from "./versions.js";

/** @param {string} id @param {AbortSignal} signal */
export function createVideoPage(id, signal) {
  const page = create("div", "stack");
  let controller = new AbortController();
  const reload = () => {
    controller.abort();
    controller = new AbortController();
    const loadSignal = AbortSignal.any([signal, controller.signal]);
    getJson(formatVideoPath(id), loadSignal).then(
      (/** @type {Api.Video} */ video) => setChildren(page, ...createContent(video, reload, loadSignal)),
      (error) => loadSignal.aborted || setChildren(page, create("p", "card empty bad", describeError(error))));
  };
  reload();
  return page;
}

/** @param {Api.Video} video @param {() => void} reload @param {AbortSignal} signal */
function createContent(video, reload, signal) {
  const { id } = video;
  const actions = create("div", "actions",
    create("a", { className: "button", href: `/watch#${video.playback_path}`, target: "_blank" }, "Public player page"),
    createButton("Verify", () => verifyVideo(id)),
    createButton("Delete", async () => (await confirmAndDelete(id)) && location.assign("#/videos"), "danger"));
  const details = create("div", "stack", createPlayer(video.playback_path, signal), createRecordCard(video));
  for (const loadCard of [loadVersionsCard, loadFilesCard]) {
    const placeholder = details.appendChild(new Comment());
    loadCard(video, reload, signal).then((card) => card && placeholder.replaceWith(card), showError);
  }
  return [create("div", "title", create("h1", {}, id), actions),
    create("div", "columns", details, create("div", "stack", createScheduleCard(id, signal), createPremiereCard(id, signal)))];
}

/** @param {string} id */
async function verifyVideo(id) {
  /** @type {Api.Verification} */
  const verification = await (await sendRequest(`${formatVideoPath(id)}/verify`, { method: "POST" })).json();
  const faults = verification.copies.filter((copy) => copy.state !== "healthy").map((copy) => ` Fragment ${copy.fragment} on ${copy.node}: ${copy.state}.`);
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
  return createCard("Record", createDefinitions([
    ["Duration", `${formatDuration(video.duration_seconds)} in ${formatNumber(video.segment_count)} segments`],
    ["Size", formatBytes(video.size)],
    ["Uploaded", formatTime(video.created_at)],
    ["Version", create("code", {}, video.version)],
    ["SHA-256", create("code", {}, video.sha256)],
    createLink("Watch link", `/watch#${video.playback_path}`),
    createLink("HLS URL", video.playback_path),
    ["Links expire", expiry],
  ]), ...(video.warnings ?? []).map((warning) => create("p", "warning", warning)));
}

/** @param {string} id @param {AbortSignal} signal */
function createScheduleCard(id, signal) {
  const content = create("div", "stack");
  startPolling(async () => {
    /** @type {Api.Schedule} */
    const { bounds, copies, reads_per_second } = await getJson(`${formatVideoPath(id)}/schedule`, signal);
    const rows = copies.map((copy) => createRow(`${copy.fragment}${copy.extra ? " (extra)" : ""}`,
      create("a", { href: `#/fleet/${copy.node}` }, copy.node),
      create("div", "meter", create("progress", { value: copy.probability }), copy.probability.toFixed(2)),
      copy.up ? formatPercent(copy.utilization) : createBadge("down")));
    const formatProbability = (/** @type {number} */ value) => (value < 1e-6 ? "< 10⁻⁶" : `≤ ${value < 1e-3 ? value.toExponential(1) : formatNumber(value)}`);
    const formatTimeBound = (/** @type {number} */ seconds) => (seconds < 1e-3 ? "< 1 ms" : `≤ ${formatLatency(seconds)}`);
    updateChildren(content, create("div", "statistics compact",
      createStatistic("Demand", formatNumber(Number(reads_per_second.toFixed(2))), "segments/s"),
      createStatistic("Startup", bounds ? formatTimeBound(bounds.p99_startup_seconds) : "–", "p99 bound"),
      createStatistic("Stall time", bounds ? formatTimeBound(bounds.mean_stall_seconds) : "–", "mean bound"),
      createStatistic("Any stall", bounds ? formatProbability(bounds.stall_tail_probability) : "–", "probability")),
    create("div", "schedule", createTable(["Fragment", "Server", "Read probability", "Load"], rows)));
  }, 2000, signal);
  return createCard("Read schedule", content);
}
