// The overview page: the cluster's status and its history since the console was opened.
import { getJsonUnless } from "./api.js";
import { createChart, fitAxis } from "./chart.js";
import { create, createCard, createStatistic, updateChildren } from "./dom.js";
import { listNodes } from "./fleet.js";
import { formatBytes, formatCount, formatDuration, formatLatency, formatNumber, formatOptional, formatPercent } from "./format.js";
import { health } from "./health.js";
import { startPolling } from "./polling.js";
import { createPremiereList } from "./premieres.js";

const maxHistorySeconds = 900, maxGapSeconds = 5;

/** A node is unknown until it has answered a new leader or has been found down.
 * @typedef {Api.StorageStatus & {unknown_count?: number}} StorageSummary */

/** Without a controller, a sample has only what the gateway knows of the storage nodes.
 * @typedef {Partial<Api.Status> & {storage: StorageSummary, recordedAt: number}} Sample */

/** @type {Sample[]} */
let samples = [];
const figures = create("div", "stack");

/** @param {Api.Node[]} nodes @returns {StorageSummary} */
function summarizeStorage(nodes) {
  const servers = nodes.filter((node) => node.role === "storage"), running = servers.filter((node) => !node.down && node.state !== "starting");
  const disks = running.flatMap((node) => node.disks ?? []);
  return {
    node_count: servers.length, up_count: running.length, unknown_count: servers.filter((node) => node.state === "starting").length,
    draining_count: servers.filter((node) => node.state === "draining").length, maintenance_count: servers.filter((node) => node.maintenance_until).length,
    free_bytes: disks.length > 0 ? disks.reduce((sum, disk) => sum + (disk.writable ? disk.free_bytes : 0), 0) : undefined,
    mean_utilization: running.reduce((sum, node) => sum + node.utilization / running.length, 0), max_utilization: Math.max(0, ...running.map((node) => node.utilization)),
  };
}

/** Records the status on every page. @param {AbortSignal} signal */
export function startRecording(signal) {
  startPolling(figures, async () => {
    /** @type {Api.Status | undefined} */
    const status = health.leaderless ? undefined : await getJsonUnless("/v1/status", 503, signal);
    const latest = { ...status, storage: status?.storage ?? summarizeStorage(await listNodes(signal)), recordedAt: Date.now() / 1000 };
    samples = [...samples.filter((sample) => sample.recordedAt > latest.recordedAt - maxHistorySeconds), latest];
    if (figures.isConnected) renderFigures();
  }, 1000, signal);
}

/** @param {string} title @param {(value: number) => string} format @param {number} minAxisValue
 * @param {Record<string, (sample: Sample) => number | undefined>} selectors by series label */
function createHistoryCard(title, format, minAxisValue, selectors) {
  const latest = samples[samples.length - 1];
  const spanSeconds = [60, 180, 360].find((span) => span >= latest.recordedAt - samples[0].recordedAt) ?? maxHistorySeconds;
  const seriesList = Object.entries(selectors).map(([label, select]) => ({
    label: `${label} ${formatOptional(select(latest), format)}`,
    points: samples.map((sample, index) => /** @type {[number, number]} */ (
      [sample.recordedAt - latest.recordedAt, index > 0 && sample.recordedAt - samples[index - 1].recordedAt > maxGapSeconds ? NaN : select(sample) ?? NaN])),
  }));
  const maxValue = Math.max(minAxisValue, ...seriesList.flatMap((series) => series.points.map(([, value]) => value || 0)));
  const formatAge = (/** @type {number} */ seconds) => (seconds ? `−${formatDuration(-seconds)}` : "now");
  const timeAxis = { min: -spanSeconds, max: 0, ticks: [3, 2, 1, 0].map((thirds) => (-spanSeconds * thirds) / 3), format: formatAge };
  return createCard(title, createChart(seriesList, timeAxis, fitAxis(maxValue, format)));
}

/** @param {string} label */
function createUnknownStatistic(label, note = "no controller leads") {
  return createStatistic(label, "Unknown", note, "muted");
}

/** @param {string} label @param {Api.Progress} [progress] */
function createProgressStatistic(label, progress) {
  if (!progress) return createUnknownStatistic(label);
  if (health.catalog_unavailable) return createStatistic(label, "Blocked", "needs the catalog", "warning");
  const openCount = progress.pending + progress.running;
  const note = progress.remaining_seconds > 0 ? `${formatBytes(progress.bytes_per_second)}/s, ${formatDuration(progress.remaining_seconds)} left` : `${formatNumber(progress.completed)} completed`;
  return createStatistic(label, openCount > 0 ? `${formatNumber(openCount)} open` : "Idle", note);
}

/** @param {Api.Durability} [durability] */
function createDurabilityStatistic(durability) {
  const label = "Degraded videos";
  if (!durability) return createUnknownStatistic(label);
  const { degraded_videos: degradedCount, unreadable_videos: unreadableCount } = durability, noRedundancyCount = durability.by_missing_fragments?.[4] ?? 0;
  if (durability.stale || health.catalog_unavailable) return createUnknownStatistic(label, `${formatNumber(degradedCount)} at the last count`);
  const note = unreadableCount === 0 && noRedundancyCount > 0 ? `${formatNumber(noRedundancyCount)} without redundancy` : `${formatNumber(unreadableCount)} unreadable`;
  if (degradedCount === 0) return createStatistic(label, "0", note, "good");
  return createStatistic(label, formatNumber(degradedCount), create("a", { href: "#/risk" }, note), unreadableCount + noRedundancyCount > 0 ? "bad" : "warning");
}

/** @param {StorageSummary} storage */
function createNodeStatistic({ node_count: nodeCount, up_count: upCount, unknown_count: unknownCount = 0, draining_count: drainingCount, maintenance_count: maintenanceCount }) {
  const notes = Object.entries({ down: nodeCount - upCount - unknownCount, unknown: unknownCount, draining: drainingCount, "in maintenance": maintenanceCount })
    .filter(([, count]) => count > 0).map(([state, count]) => `${formatNumber(count)} ${state}`);
  return createStatistic("Storage nodes up", `${formatNumber(upCount)} / ${formatNumber(nodeCount)}`, notes.join(", ") || "none down", upCount < nodeCount ? "warning" : "good");
}

/** @param {Api.Status["playback"]} [playback] */
function createViewerStatistic(playback) {
  if (!playback) return createUnknownStatistic("Viewers");
  const viewerCount = formatNumber(playback.viewers), resource = playback.limiting_resource?.replace("_", " ").replace("cpu", "CPU");
  return resource ? createStatistic("Viewers", viewerCount, `limited by ${resource}`, "warning") : createStatistic("Viewers", viewerCount, `${formatNumber(playback.segments_per_second)} segments/s`);
}

/** @param {Sample} sample */
function createStatistics({ playback, storage, durability, repairs, moves, replicas }) {
  const freeSpace = `${formatOptional(storage.free_bytes, formatBytes)} free`;
  return create("div", "statistics",
    createViewerStatistic(playback), createNodeStatistic(storage), createDurabilityStatistic(durability),
    storage.used_bytes === undefined ? createUnknownStatistic("Stored", freeSpace) : createStatistic("Stored", formatBytes(storage.used_bytes), freeSpace),
    replicas ? createStatistic("Read replicas", formatBytes(replicas.bytes), `${formatCount(replicas.count, "file")}, ${formatBytes(replicas.budget_bytes)} budget`) : createUnknownStatistic("Read replicas"),
    createProgressStatistic("Repairs", repairs), createProgressStatistic("Moves", moves));
}

function renderFigures() {
  const latest = samples.at(-1);
  const title = create("div", "title", create("h1", {}, "Overview"),
    latest && create("span", "muted", latest.controller ? `Led by ${latest.controller}, policy ${latest.policy}` : "No controller leads"));
  if (!latest) return updateChildren(figures, title);
  const maxBitrate = latest.shedding?.max_bitrate;
  const sheddingNotices = maxBitrate ? [`The disks are overloaded, so players are limited to ${(maxBitrate / 1e6).toPrecision(3)} Mbit/s.`] : [];
  const warnings = [...latest.warnings ?? [], ...sheddingNotices].map((warning) => create("div", "notice warning", warning));
  const countOpen = (/** @type {Api.Progress | undefined} */ progress) => progress && progress.pending + progress.running;
  updateChildren(figures, title, createStatistics(latest), create("div", { className: "warnings", hidden: warnings.length === 0 }, ...warnings),
    create("div", "charts",
      createHistoryCard("Viewers", formatNumber, 4, { Viewers: (s) => s.playback?.viewers }),
      createHistoryCard("Startup delay", formatLatency, 0.02, { Median: (s) => s.playback?.startup_p50_seconds, p99: (s) => s.playback?.startup_p99_seconds }),
      createHistoryCard("Stall ratio", formatPercent, 0.002, { Estimated: (s) => s.playback?.stall_ratio }),
      createHistoryCard("Starts per second", formatNumber, 2, { Admitted: (s) => s.playback?.starts_per_second, Refused: (s) => s.playback?.refusals_per_second }),
      createHistoryCard("Server utilization", formatPercent, 1, { Mean: (s) => s.storage.mean_utilization, Busiest: (s) => s.storage.max_utilization }),
      createHistoryCard("Admission reserve", formatPercent, 0.25, { Reserve: (s) => s.shedding?.reserve, Sheddable: (s) => s.shedding?.sheddable_share }),
      createHistoryCard("Open fragment copies", formatNumber, 4, { Moves: (s) => countOpen(s.moves), Repairs: (s) => countOpen(s.repairs) })));
}

/** @param {AbortSignal} signal */
export function createOverviewPage(signal) {
  renderFigures();
  return create("div", "stack", figures, createPremiereList(signal));
}
