// The fleet page: heat map, the selected server, and the nodes of the other roles.
import { getJson, sendRequest } from "./api.js";
import { createChart, fitAxis } from "./chart.js";
import { askConfirmation, create, createBadge, createButton, createCard, createDefinitions, createRow, createTable, setChildren, showNotice, startPolling } from "./dom.js";
import { formatBytes, formatNumber, formatPercent } from "./format.js";
import { HeatMap, metrics } from "./heatmap.js";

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

/** @param {Api.Node} node */
function createServerDetails(node) {
  const model = node.service_model, slowest = node.service_quantiles?.at(-1);
  /** @type {[string, string][]} */
  const disks = (node.disks ?? []).map((disk, index) =>
    [`Disk ${index}`, `${formatBytes(disk.used_bytes)} used, ${formatBytes(disk.free_bytes)} free${disk.writable ? "" : `; not writable: ${disk.detail}`}`]);
  return [
    node.detail && create("div", "notice warning", node.detail),
    createDefinitions([
      ["Address", `${node.address ?? ""}${node.zone ? `, zone ${node.zone}` : ""}`],
      ["Load", `${formatPercent(node.utilization)}, ${formatNumber(node.reads_per_second)} reads/s, ${node.queue_length} queued`],
      ["Model", `${formatNumber(model.shift_ms)} ms + Exp(${formatNumber(model.exp_mean_ms)} ms), ${model.channels} channel${model.channels === 1 ? "" : "s"}`],
      ["Hiccups", model.hiccup_probability > 0 ? `${formatPercent(model.hiccup_probability)} × ${formatNumber(model.hiccup_ms)} ms` : "none"],
      ["Tail", slowest ? `p${formatNumber(100 * slowest.probability)} ${formatNumber(slowest.ms)} ms` : "–"],
      ["Fragments", formatNumber(node.copy_count)],
      ...disks,
    ]),
    create("h3", {}, "Service time distribution"),
    createModelChart(node),
  ];
}

/** @param {Api.Node} node */
function createDrainButton({ name, state }) {
  const path = `/v1/nodes/${encodeURIComponent(name)}/drain`;
  if (state === "draining" || state === "drained") {
    return createButton("Undrain", () => sendRequest(path, { method: "DELETE" }).then(() => showNotice(`${name} accepts fragments again.`)));
  }
  return createButton("Drain", async () => {
    if (!(await askConfirmation(`Move every fragment off ${name}? It keeps serving reads until they have moved.`, "Drain"))) return;
    await sendRequest(path, { method: "POST" });
    showNotice(`Draining ${name}.`);
  }, "danger");
}

/** @param {string} selectedName @param {AbortSignal} signal */
export function createFleetPage(selectedName, signal) {
  /** @type {Api.Node[]} */
  let nodes = [];
  const metricSelect = create("select", { ariaLabel: "Metric", onchange: render }, ...Object.keys(metrics).map((name) => create("option", {}, name)));
  const search = create("input", { type: "search", placeholder: "Find a server", ariaLabel: "Find a server", oninput: () => selectServer(search.value.trim()) });
  const heatMap = new HeatMap(selectServer);
  const summary = create("h2"), serverTitle = create("div", "title"), serverDetails = create("div", "stack"), highest = create("div"), otherNodes = create("div");
  let serverTitleKey = "";

  /** @param {string} name */
  function selectServer(name) {
    selectedName = name;
    history.replaceState(null, "", `#/fleet/${encodeURIComponent(name)}`);
    render();
  }

  function render() {
    const metric = metrics[metricSelect.value];
    const servers = nodes.filter((node) => node.role === "storage");
    const ranked = servers.toSorted((a, b) => metric.getValue(b) - metric.getValue(a));
    const selected = servers.find((node) => node.name === selectedName) ?? ranked.find((node) => node.name.includes(selectedName)) ?? ranked[0];
    if (!selected) return;
    selectedName = selected.name;
    summary.textContent = `${formatNumber(servers.length)} storage nodes`;
    heatMap.update(servers, metric, selectedName);
    if (serverTitleKey !== `${selected.name} ${selected.state}`) {
      serverTitleKey = `${selected.name} ${selected.state}`;
      setChildren(serverTitle, create("h2", {}, `${selected.name} `, createBadge(selected.state)), createDrainButton(selected));
    }
    setChildren(serverDetails, ...createServerDetails(selected));
    setChildren(highest, createTable(["Server", metricSelect.value], ranked.slice(0, 5).map((node) =>
      createRow(create("button", { className: "link", onclick: () => selectServer(node.name) }, node.name), metric.format(metric.getValue(node))))));
    setChildren(otherNodes, createTable(["Name", "Role", "Address", "State"], nodes.filter((node) => node.role !== "storage").map((node) =>
      createRow(node.name, `${node.role}${node.leader ? " (leader)" : ""}`, node.address, createBadge(node.state)))));
  }

  const notice = startPolling(async () => {
    nodes = /** @type {{nodes: Api.Node[]}} */ (await getJson("/v1/nodes", signal)).nodes;
    render();
  }, 2000, signal);
  return create("div", "stack", create("div", "title", create("h1", {}, "Fleet"), create("div", "actions", search, metricSelect)), notice,
    create("div", "columns fleet",
      create("div", "stack", create("section", "card", summary, heatMap.element), createCard("Metadata members, controllers and gateways", otherNodes)),
      create("div", "stack", create("section", "card server", serverTitle, serverDetails), createCard("Highest values", highest))));
}
