// The overview page: the cluster's status and its history since the console was opened.
import { getJson } from "./api.js";
import { createChart, fitAxis } from "./chart.js";
import { create, createCard, createStatistic, updateChildren } from "./dom.js";
import { formatBytes, formatDuration, formatLatency, formatNumber, formatPercent } from "./format.js";
import { startPolling } from "./polling.js";
import { createPremiereList } from "./premieres.js";

const maxHistorySeconds = 900, maxGapSeconds = 5;

/** @type {{time: number, status: Api.Status}[]} */
let samples = [];

/** Records the status on every page. @param {AbortSignal} signal */
export function startRecording(signal) {
  startPolling(async () => {
    /** @type {Api.Status} */
    const status = await getJson("/v1/status", signal);
    const time = Date.now() / 1000;
    samples = [...samples.filter((sample) => sample.time > time - maxHistorySeconds), { time, status }];
    dispatchEvent(new Event("statusrecorded"));
  }, 1000, signal);
}

/** @param {string} title @param {(value: number) => string} format @param {number} minAxisValue
 * @param {Record<string, (status: Api.Status) => number>} selectors by series label */
function createHistoryCard(title, format, minAxisValue, selectors) {
  const latest = samples[samples.length - 1];
  const spanSeconds = [60, 180, 360].find((span) => span >= latest.time - samples[0].time) ?? maxHistorySeconds;
  const seriesList = Object.entries(selectors).map(([label, select]) => ({
    label: `${label} ${format(select(latest.status))}`,
    points: samples.map(({ time, status }, index) => /** @type {[number, number]} */ (
      [time - latest.time, index > 0 && time - samples[index - 1].time > maxGapSeconds ? NaN : select(status)])),
  }));
  const maxValue = Math.max(minAxisValue, ...seriesList.flatMap((series) => series.points.map(([, value]) => value || 0)));
  const formatAge = (/** @type {number} */ seconds) => (seconds ? `−${formatDuration(-seconds)}` : "now");
  const timeAxis = { min: -spanSeconds, max: 0, ticks: [3, 2, 1, 0].map((thirds) => (-spanSeconds * thirds) / 3), format: formatAge };
  return createCard(title, createChart(seriesList, timeAxis, fitAxis(maxValue, format)));
}

/** @param {string} label @param {Api.Progress} progress */
function createProgressStatistic(label, progress) {
  const openCount = progress.pending + progress.running;
  const note = progress.remaining_seconds > 0 ? `${formatBytes(progress.bytes_per_second)}/s, ${formatDuration(progress.remaining_seconds)} left` : `${formatNumber(progress.completed)} completed`;
  return createStatistic(label, openCount > 0 ? `${formatNumber(openCount)} open` : "idle", note);
}

/** @param {Api.Status} status */
function createStatistics({ playback, storage, durability, repairs, moves }) {
  const durabilityTone = durability.unreadable_videos > 0 ? "bad" : durability.degraded_videos > 0 ? "warning" : "good";
  return create("div", "statistics",
    createStatistic("Viewers", formatNumber(playback.viewers), `${formatNumber(playback.segments_per_second)} segments/s`),
    createStatistic("Storage nodes up", `${formatNumber(storage.up_count)} / ${formatNumber(storage.node_count)}`,
      `${formatNumber(storage.node_count - storage.up_count)} down, ${formatNumber(storage.draining_count)} draining`, storage.up_count < storage.node_count ? "warning" : "good"),
    createStatistic("Stored", formatBytes(storage.used_bytes), `${formatBytes(storage.free_bytes)} free`),
    createStatistic("Degraded videos", formatNumber(durability.degraded_videos), `${formatNumber(durability.unreadable_videos)} unreadable`, durabilityTone),
    createProgressStatistic("Repairs", repairs), createProgressStatistic("Moves", moves));
}

/** @param {AbortSignal} signal */
export function createOverviewPage(signal) {
  const page = create("div", "stack");
  function render() {
    const status = samples.at(-1)?.status;
    const title = create("div", "title", create("h1", {}, "Overview"), status && create("span", "muted", `Led by ${status.controller}, policy ${status.policy}`));
    if (!status) return updateChildren(page, title);
    const warnings = (status.warnings ?? []).map((warning) => create("div", "notice warning", warning));
    updateChildren(page, title, create("div", { className: "stack", hidden: warnings.length === 0 }, ...warnings), createStatistics(status),
      create("div", "charts",
        createHistoryCard("Viewers", formatNumber, 4, { Viewers: (s) => s.playback.viewers }),
        createHistoryCard("Startup delay", formatLatency, 0.02, { Median: (s) => s.playback.startup_p50_seconds, p99: (s) => s.playback.startup_p99_seconds }),
        createHistoryCard("Stall ratio", formatPercent, 0.002, { Estimated: (s) => s.playback.stall_ratio }),
        createHistoryCard("Starts per second", formatNumber, 2, { Admitted: (s) => s.playback.starts_per_second, Refused: (s) => s.playback.refusals_per_second }),
        createHistoryCard("Server utilization", formatPercent, 1, { Mean: (s) => s.storage.mean_utilization, Busiest: (s) => s.storage.max_utilization }),
        createHistoryCard("Open fragment copies", formatNumber, 4, { Moves: (s) => s.moves.pending + s.moves.running, Repairs: (s) => s.repairs.pending + s.repairs.running })));
  }
  addEventListener("statusrecorded", render, { signal });
  render();
  return create("div", "stack", page, createPremiereList(signal));
}
