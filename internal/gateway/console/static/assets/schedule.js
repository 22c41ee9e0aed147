// The video page's card of fragments, read replicas and stall bounds.
import { create, createBadge, createDefinitions, createNodeLink, createRow, createStatistic, createTable, joinChildren } from "./dom.js";
import { formatBytes, formatLatency, formatNumber, formatPercent } from "./format.js";

/** @param {Api.Schedule} schedule */
function createBounds({ bounds, reads_per_second: readRate }) {
  const formatProbability = (/** @type {number} */ value) => (value < 1e-6 ? "< 10⁻⁶" : `≤ ${value < 1e-3 ? value.toExponential(1) : formatNumber(value)}`);
  const formatTimeBound = (/** @type {number} */ seconds) => (seconds < 1e-3 ? "< 1 ms" : `≤ ${formatLatency(seconds)}`);
  return create("div", "statistics compact",
    createStatistic("Demand", formatNumber(Number(readRate.toFixed(2))), "segments/s"),
    createStatistic("Startup", bounds ? formatTimeBound(bounds.p99_startup_seconds) : "–", "p99 bound"),
    createStatistic("Stall time", bounds ? formatTimeBound(bounds.mean_stall_seconds) : "–", "mean bound"),
    createStatistic("Any stall", bounds ? formatProbability(bounds.stall_tail_probability) : "–", "probability"));
}

/** @param {Api.ScheduledCopy} copy */
function createCopyRow(copy) {
  return createRow(`${copy.fragment}${copy.extra ? " (extra)" : ""}`, createNodeLink(copy.node),
    create("div", "meter", create("progress", { value: copy.probability }), copy.probability.toFixed(2)),
    copy.up ? formatPercent(copy.utilization) : createBadge("down"));
}

/** @param {Api.Video} video */
function createReplicaList({ replicas = [], replica_bytes: byteCount = 0 }) {
  if (replicas.length === 0) return create("span", "muted", "None");
  return create("span", "names", `${formatBytes(byteCount)} on `, ...joinChildren(replicas.map(createNodeLink), ", "));
}

/** @param {Api.Video} video @param {Api.Schedule | undefined} schedule is undefined without a controller */
export function createScheduleContent(video, schedule) {
  return [
    schedule ? createBounds(schedule) : create("div", "notice warning", "Read probabilities and stall bounds are unknown without a controller."),
    create("div", "schedule", schedule ? createTable(["Fragment", "Server", "Probability", "Load"], schedule.copies.map(createCopyRow)) :
      createTable(["Fragment", "Server"], video.fragments.flatMap((names, index) => names.map((name) => createRow(String(index), createNodeLink(name)))))),
    createDefinitions([["Read replicas", createReplicaList(video)]]),
  ];
}
