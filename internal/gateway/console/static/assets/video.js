// The video page: player, record, read schedule and premiere form.
import { formatVideoPath, getJson, sendRequest } from "./api.js";
import { create, createBadge, createButton, createCard, createDefinitions, createRow, createStatistic, createTable, describeError, setChildren, showError, showNotice, startPolling } from "./dom.js";
import { loadFilesCard } from "./files.js";
import { formatBytes, formatDuration, formatLatency, formatNumber, formatPercent, formatTime } from "./format.js";
import { confirmAndDelete } from "./library.js";
import { createPlayer } from "./player.js";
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
    create("div", "columns", details, create("div", "stack", createScheduleCard(id, signal), createPremiereCard(id)))];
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
  const playlist = create("input", { readOnly: true, value: location.origin + video.playback_path, ariaLabel: "HLS playlist URL", onfocus: () => playlist.select() });
  return createCard("Record", createDefinitions([
    ["Duration", `${formatDuration(video.duration_seconds)} in ${formatNumber(video.segment_count)} segments`],
    ["Size", formatBytes(video.size)],
    ["Uploaded", formatTime(video.created_at)],
    ["Version", create("code", {}, video.version)],
    ["SHA-256", create("code", {}, video.sha256)],
    ["HLS URL", playlist],
  ]), ...(video.warnings ?? []).map((warning) => create("p", "warning", warning)));
}

/** @param {string} id @param {AbortSignal} signal */
function createScheduleCard(id, signal) {
  const content = create("div", "stack");
  const notice = startPolling(async () => {
    /** @type {Api.Schedule} */
    const { bounds, copies, reads_per_second } = await getJson(`${formatVideoPath(id)}/schedule`, signal);
    const rows = copies.map((copy) => createRow(`${copy.fragment}${copy.extra ? " (extra)" : ""}`,
      create("a", { href: `#/fleet/${copy.node}` }, copy.node),
      create("div", "meter", create("progress", { value: copy.probability }), copy.probability.toFixed(2)),
      copy.up ? formatPercent(copy.utilization) : createBadge("down")));
    const formatProbability = (/** @type {number} */ value) => (value < 1e-6 ? "< 10⁻⁶" : `≤ ${value < 1e-3 ? value.toExponential(1) : formatNumber(value)}`);
    const formatTimeBound = (/** @type {number} */ seconds) => (seconds < 1e-3 ? "< 1 ms" : `≤ ${formatLatency(seconds)}`);
    setChildren(content, create("div", "statistics compact",
      createStatistic("Demand", formatNumber(Number(reads_per_second.toFixed(2))), "segments/s"),
      createStatistic("Startup", bounds ? formatTimeBound(bounds.p99_startup_seconds) : "–", "p99 bound"),
      createStatistic("Stall time", bounds ? formatTimeBound(bounds.mean_stall_seconds) : "–", "mean bound"),
      createStatistic("Any stall", bounds ? formatProbability(bounds.stall_tail_probability) : "–", "probability")),
    create("div", "schedule", createTable(["Fragment", "Server", "Read probability", "Load"], rows)));
  }, 2000, signal);
  return createCard("Read schedule", notice, content);
}

/** @param {string} id */
function createPremiereCard(id) {
  const inOneHour = new Date(Date.now() + 3600e3 - new Date().getTimezoneOffset() * 60e3);
  const start = create("input", { type: "datetime-local", required: true, value: inOneHour.toISOString().slice(0, 16) });
  const viewers = create("input", { type: "number", name: "viewers", required: true, min: "1", value: "1000" });
  const ramp = create("input", { type: "number", required: true, min: "1", value: "10" });
  const form = create("form", "premiere", create("label", {}, "Start", start), create("label", {}, "Viewers", viewers),
    create("label", {}, "Ramp (min)", ramp), create("button", "primary", "Announce"));
  form.onsubmit = (event) => {
    event.preventDefault();
    const premiere = { starts_at: new Date(start.value).toISOString(), ramp_seconds: 60 * ramp.valueAsNumber, expected_viewers: viewers.valueAsNumber };
    sendRequest(`${formatVideoPath(id)}/premiere`, { method: "PUT", headers: { "Content-Type": "application/json" }, body: JSON.stringify(premiere) })
      .then(() => showNotice(`Announced ${formatNumber(premiere.expected_viewers)} viewers from ${formatTime(premiere.starts_at)}.`), showError);
  };
  return createCard("Premiere", form);
}
