// The fleet page: heat map, the selected server, and the nodes of the other roles.
import { getJson } from "./api.js";
import { create, createBadge, createCard, createDefinitions, createRow, createTable, updateChildren } from "./dom.js";
import { formatCount, formatOptional } from "./format.js";
import { HeatMap, measureNode, metrics } from "./heatmap.js";
import { getShownState } from "./node_states.js";
import { startPolling } from "./polling.js";
import { createServerActions } from "./server_actions.js";
import { createServerDetails } from "./server_details.js";

/** @param {AbortSignal} signal */
export async function listNodes(signal) {
  return /** @type {{nodes: Api.Node[]}} */ (await getJson("/v1/nodes", signal)).nodes;
}

/** @param {Api.Node | undefined} node @param {string} searchedName @param {boolean} isSearching */
function createSelection(node, searchedName, isSearching) {
  if (!node) return [create("h2", {}, "No match"), create("p", "empty", `No server's name ${isSearching ? "contains" : "is"} “${searchedName}”.`)];
  const title = create("h2", {}, node.name, ...[...new Set([getShownState(node), node.state])].flatMap((state) => [" ", createBadge(state)]));
  if (node.role === "storage") return [title, createServerActions(node), ...createServerDetails(node)];
  return [title, createDefinitions([["Role", node.role], ["Address", node.address]])];
}

/** @param {string} selectedName @param {AbortSignal} signal */
export function createFleetPage(selectedName, signal) {
  /** @type {Api.Node[]} */
  let nodes = [];
  // Only a search may select a server by a part of its name.
  let isSearching = selectedName === "";
  const metricSelect = create("select", { ariaLabel: "Metric", onchange: render }, ...Object.keys(metrics).map((name) => create("option", {}, name)));
  const search = create("input", { type: "search", placeholder: "Find a server", ariaLabel: "Find a server", oninput: () => selectServer(search.value.trim(), true) });
  const heatMap = new HeatMap(revealServer);
  const summary = create("h2", {}, "Loading…"), selection = create("section", "card server"), highest = create("div"), otherNodes = create("div");
  const columns = create("div", "columns fleet",
    create("div", "stack", create("section", "card map", summary, heatMap.element), createCard("Metadata members, controllers and gateways", otherNodes)),
    create("div", "stack", selection, createCard("Highest values", highest)));

  /** @param {string} name */
  function selectServer(name, isSearch = false) {
    isSearching = isSearch;
    selectedName = name;
    history.replaceState(null, "", `#/fleet/${encodeURIComponent(name)}`);
    render();
  }

  /** Also scrolls to the details unless they start in the upper half of the screen. @param {string} name */
  function revealServer(name) {
    selectServer(name);
    const { top } = selection.getBoundingClientRect();
    if (top < 0 || top > innerHeight / 2) selection.scrollIntoView();
  }

  function render() {
    if (nodes.length === 0) return;
    const metric = metrics[metricSelect.value];
    const servers = nodes.filter((node) => node.role === "storage");
    const ranked = servers.toSorted((a, b) => (measureNode(b, metric) ?? -1) - (measureNode(a, metric) ?? -1));
    // A storage node may have the name of a metadata member, which precedes it in the list.
    const selected = [...servers, ...nodes].find((node) => node.name === selectedName) ?? ranked.find((node) => isSearching && node.name.includes(selectedName));
    isSearching &&= !selected;
    selectedName = selected?.name ?? selectedName;
    summary.textContent = formatCount(servers.length, "storage node");
    heatMap.update(servers, metric, selectedName);
    updateChildren(selection, ...createSelection(selected, selectedName, isSearching));
    updateChildren(highest, createTable(["Server", metricSelect.value], ranked.slice(0, 5).map((node) =>
      createRow(create("button", { className: "link", onclick: () => revealServer(node.name) }, node.name), formatOptional(measureNode(node, metric), metric.format)))));
    updateChildren(otherNodes, createTable(["Name", "State", "Role", "Address"], nodes.filter((node) => node.role !== "storage").map((node) =>
      createRow(node.name, createBadge(node.state), `${node.role}${node.leader ? " (leader)" : ""}`, node.address))));
  }

  startPolling(columns, async () => {
    const isFollowingLink = nodes.length === 0 && selectedName !== "";
    nodes = await listNodes(signal);
    if (isFollowingLink) revealServer(selectedName);
    else render();
  }, 2000, signal);
  return create("div", "stack", create("div", "title", create("h1", {}, "Fleet"), create("div", "actions", search, metricSelect)), columns);
}
