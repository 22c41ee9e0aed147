// The fleet page: heat map, the selected server, and the nodes of the other roles.
import { getJson, sendRequest } from "./api.js";
import { createChart, fitAxis } from "./chart.js";
import { askConfirmation, create, createBadge, createButton, createCard, createDefinitions, createRow, createTable, setChildren, showNotice, updateChildren } from "./dom.js";
import { formatBytes, formatNumber, formatPercent, formatTime } from "./format.js";
import { getShownState, HeatMap, metrics } from "./heatmap.js";
import { startPolling } from "./polling.js";

const fragmentCount = 12, maxPerZone = 4;

/** @param {AbortSignal} [signal] */
async function listNodes(signal) {
  return /** @type {{nodes: Api.Node[]}} */ (await getJson("/v1/nodes", signal)).nodes;
}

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
    [`Disk ${index}`, `${formatBytes(disk.used_bytes)} used, ${formatBytes(disk.free_bytes)} free${disk.writable ? "" : `; ${disk.state ?? "not writable"}`} (${disk.path})`]);
  const outage = `No answer${node.down_since ? ` since ${formatTime(node.down_since)}` : ""}.`;
  if (node.down && !node.disks) return [create("div", "notice bad", `${outage} The leading controller has no values of this server.`)];
  const notes = [node.down ? `${outage} These are the last known values.` : node.detail, node.maintenance_until && `In maintenance until ${formatTime(node.maintenance_until)}.`];
  return [
    create("div", { className: `notice ${node.down ? "bad" : "warning"}`, hidden: !notes.some(Boolean) }, notes.filter(Boolean).join(" ")),
    createDefinitions([
      ["Address", `${node.address ?? ""}${node.zone ? `, zone ${node.zone}` : ""}`],
      ["Load", node.down ? "–" : `${formatPercent(node.utilization)}, ${formatNumber(node.reads_per_second)} reads/s, ${node.queue_length} queued`],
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

/** Returns what a drain of the named server would break, or "". @param {string} name @param {Api.Node[]} nodes */
function describeDrainRisk(name, nodes) {
  const writable = nodes.filter((node) => node.state === "up" && node.disks?.some((disk) => disk.writable));
  const remaining = writable.filter((node) => node.name !== name);
  if (remaining.length < fragmentCount) {
    return `Uploads will stop and the drain cannot finish: only ${remaining.length} other servers accept fragments, and each video needs ${fragmentCount}.`;
  }
  const countPlaceable = (/** @type {Api.Node[]} */ servers) =>
    [...Map.groupBy(servers, (node) => node.zone || node).values()].reduce((sum, zone) => sum + Math.min(zone.length, maxPerZone), 0);
  return countPlaceable(remaining) < Math.min(fragmentCount, countPlaceable(writable)) ? "Videos will no longer survive the outage of a zone: too few servers remain in this one." : "";
}

/** @param {Api.Node} node */
function createDrainButton({ name, state }) {
  const path = `/v1/nodes/${encodeURIComponent(name)}/drain`;
  if (state === "draining" || state === "drained") {
    return createButton("Undrain", () => sendRequest(path, { method: "DELETE" }).then(() => showNotice(`${name} accepts fragments again.`)));
  }
  return createButton("Drain", async () => {
    const risk = describeDrainRisk(name, await listNodes());
    if (!(await askConfirmation(`Move every fragment off ${name}? It keeps serving reads until they have moved.`, "Drain", risk))) return;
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

  /** @param {Api.Node | undefined} node */
  function renderSelection(node) {
    const isServer = node?.role === "storage", titleKey = JSON.stringify([node?.name, node?.state, node?.down]);
    if (serverTitleKey !== titleKey) {
      serverTitleKey = titleKey;
      const badges = node ? [...new Set([getShownState(node), node.state])].flatMap((state) => [" ", createBadge(state)]) : [];
      setChildren(serverTitle, create("h2", {}, node?.name ?? "No match", ...badges), isServer && createDrainButton(node));
    }
    if (isServer) return updateChildren(serverDetails, ...createServerDetails(node));
    updateChildren(serverDetails, node ? createDefinitions([["Role", node.role], ["Address", node.address]]) : create("p", "empty", `No server's name contains “${selectedName}”.`));
  }

  function render() {
    const metric = metrics[metricSelect.value];
    const servers = nodes.filter((node) => node.role === "storage");
    const ranked = servers.toSorted((a, b) => metric.getValue(b) - metric.getValue(a));
    if (nodes.length === 0) return;
    const selected = nodes.find((node) => node.name === selectedName) ?? ranked.find((node) => node.name.includes(selectedName));
    selectedName = selected?.name ?? selectedName;
    summary.textContent = `${formatNumber(servers.length)} storage nodes`;
    heatMap.update(servers, metric, selectedName);
    renderSelection(selected);
    updateChildren(highest, createTable(["Server", metricSelect.value], ranked.slice(0, 5).map((node) =>
      createRow(create("button", { className: "link", onclick: () => selectServer(node.name) }, node.name), metric.format(metric.getValue(node))))));
    updateChildren(otherNodes, createTable(["Name", "Role", "Address", "State"], nodes.filter((node) => node.role !== "storage").map((node) =>
      createRow(node.name, `${node.role}${node.leader ? " (leader)" : ""}`, node.address, createBadge(node.state)))));
  }

  startPolling(async () => {
    nodes = await listNodes(signal);
    render();
  }, 2000, signal);
  return create("div", "stack", create("div", "title", create("h1", {}, "Fleet"), create("div", "actions", search, metricSelect)),
    create("div", "columns fleet",
      create("div", "stack", create("section", "card", summary, heatMap.element), createCard("Metadata members, controllers and gateways", otherNodes)),
      create("div", "stack", create("section", "card server", serverTitle, serverDetails), createCard("Highest values", highest))));
}
