// The fleet page's description of one storage node.
import { createChart, fitAxis } from "./chart.js";
import { create, createDefinitions } from "./dom.js";
import { formatBytes, formatCount, formatNumber, formatPercent, formatTime } from "./format.js";
import { describeDiskFaults, hasStatistics, isUnavailable } from "./node_states.js";

/** Returns the model's P(service time <= milliseconds). @param {Api.ServiceModel} model @param {number} milliseconds */
function computeDistribution(model, milliseconds) {
  const computeBase = (/** @type {number} */ time) => (time > model.shift_ms ? 1 - Math.exp((model.shift_ms - time) / model.exp_mean_ms) : 0);
  return (1 - model.hiccup_probability) * computeBase(milliseconds) + model.hiccup_probability * computeBase(milliseconds - model.hiccup_ms);
}

/** @param {Api.Node} node */
function createModelChart({ service_model: model, service_quantiles: allQuantiles = [] }) {
  // The hiccups beyond these quantiles would compress the rest of the chart.
  const quantiles = allQuantiles.filter(({ probability }) => probability <= 0.985 - model.hiccup_probability);
  if (!quantiles.some(({ ms }) => ms > 0)) return create("p", "empty", "No service times have been measured yet.");
  const timeAxis = fitAxis(Math.max(...quantiles.map(({ ms }) => ms)), (ms) => `${formatNumber(ms)} ms`);
  const times = Array.from({ length: 201 }, (_, index) => (timeAxis.max * index) / 200);
  return createChart([
    { label: "Fitted model", points: times.map((time) => [time, computeDistribution(model, time)]) },
    { label: "Measured", points: quantiles.map(({ ms, probability }) => [ms, probability]), dots: true },
  ], timeAxis, { min: 0, max: 1, ticks: [0, 0.25, 0.5, 0.75, 1], format: formatPercent });
}

/** @param {Api.Disk} disk @param {number} index @returns {[string, HTMLElement]} */
function describeDisk(disk, index) {
  return [`Disk ${index}`, create("div", "disk",
    create("span", {}, !disk.writable && create("span", `badge ${isUnavailable(disk) ? "down" : ""}`, disk.state ?? "not writable"),
      !isUnavailable(disk) && ` ${formatBytes(disk.used_bytes)} used, ${formatBytes(disk.free_bytes)} free`),
    create("code", { className: "muted", title: disk.detail ?? "" }, disk.path))];
}

/** @param {Api.Node} node */
function createNotice(node) {
  const notes = [
    node.down ? `No answer${node.down_since ? ` since ${formatTime(node.down_since)}` : ""}` : node.detail,
    node.down && hasStatistics(node) && "These are the last known values",
    describeDiskFaults(node),
    node.maintenance_until && `In maintenance until ${formatTime(node.maintenance_until)}`,
  ].filter(Boolean);
  return create("div", { className: `notice ${node.down ? "bad" : "warning"}`, hidden: notes.length === 0 }, `${notes.join(". ")}.`);
}

/** @param {Api.Node} node */
export function createServerDetails(node) {
  const model = node.service_model, slowest = node.service_quantiles?.at(-1);
  /** @type {[string, string]} */
  const address = ["Address", `${node.address ?? ""}${node.zone ? `, zone ${node.zone}` : ""}`];
  if (!hasStatistics(node)) return [createNotice(node), createDefinitions([address])];
  return [
    createNotice(node),
    createDefinitions([
      address,
      ["Load", node.down ? "–" : `${formatPercent(node.utilization)}, ${formatNumber(node.reads_per_second)} reads/s, ${node.queue_length} queued`],
      ["Model", `${formatNumber(model.shift_ms)} ms + Exp(${formatNumber(model.exp_mean_ms)} ms), ${formatCount(model.channels, "channel")}`],
      ["Hiccups", model.hiccup_probability > 0 ? `${formatPercent(model.hiccup_probability)} × ${formatNumber(model.hiccup_ms)} ms` : "none"],
      ["Tail", slowest ? `p${formatNumber(100 * slowest.probability)} ${formatNumber(slowest.ms)} ms` : "–"],
      ["Fragments", formatNumber(node.copy_count)],
      ...(node.disks ?? []).map(describeDisk),
    ]),
    create("h3", {}, "Service time distribution"),
    createModelChart(node),
  ];
}
