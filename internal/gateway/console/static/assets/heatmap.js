// The fleet's heat map: one cell for each storage node, grouped by zone.
import { create, setChildren, updateChildren } from "./dom.js";
import { compareNames, formatLatency, formatNumber, formatOptional, formatPercent } from "./format.js";
import { describeDiskFaults, getShownState, hasDiskFault, hasStatistics } from "./node_states.js";

/** @typedef {{getValue: (node: Api.Node) => number, format: (value: number) => string, max?: number}} Metric */

/** @type {Record<string, Metric>} */
export const metrics = {
  "Utilization": { getValue: (node) => node.utilization, format: formatPercent, max: 1 },
  "Reads per second": { getValue: (node) => node.reads_per_second, format: formatNumber },
  "Queue length": { getValue: (node) => node.queue_length, format: formatNumber },
  "Mean service time": { getValue: ({ service_model: model }) => (model.shift_ms + model.exp_mean_ms + model.hiccup_probability * model.hiccup_ms) / 1000, format: formatLatency },
  "Disk used": { getValue: computeDiskUsage, format: formatPercent, max: 1 },
};

// Lightness rises with the value, so the scale also reads without colour vision.
const colours = ["#1d2f4f", "#22436b", "#215a82", "#1f7390", "#238d94", "#39a68e", "#6bbc7e", "#abcc69", "#e8d65e", "#fff3a8"];
const labelByMark = { down: "down", "disk-fault": "with a disk fault", maintenance: "in maintenance", starting: "starting", draining: "draining", drained: "drained" };

/** @param {Api.Node} node */
function computeDiskUsage({ disks = [] }) {
  const usedBytes = disks.reduce((sum, disk) => sum + disk.used_bytes, 0);
  return usedBytes / (disks.reduce((sum, disk) => sum + disk.free_bytes, usedBytes) || 1);
}

/** Returns undefined if the value is unknown. @param {Api.Node} node @param {Metric} metric */
export function measureNode(node, metric) {
  return !node.down && (hasStatistics(node) || metric === metrics.Utilization) ? metric.getValue(node) : undefined;
}

/** Returns the class names of a node's cell, which are keys of labelByMark except for "up". @param {Api.Node} node */
function listMarks(node) {
  return [getShownState(node), ...(hasDiskFault(node) ? ["disk-fault"] : []), ...(node.maintenance_until ? ["maintenance"] : [])];
}

export class HeatMap {
  zones = create("div", "zones");
  legend = create("div", "legend");
  element = create("div", "stack", this.zones, this.legend);
  /** @type {Map<string, HTMLButtonElement>} */
  cells = new Map();
  layoutKey = "";

  /** @param {(name: string) => void} onSelect */
  constructor(onSelect) {
    this.onSelect = onSelect;
  }

  /** Rebuilds the cells only when membership changes, which keeps focus and tooltips. @param {Api.Node[]} nodes */
  updateLayout(nodes) {
    const layoutKey = JSON.stringify(nodes.map((node) => [node.name, node.zone]));
    if (layoutKey === this.layoutKey) return;
    this.layoutKey = layoutKey;
    this.cells.clear();
    /** @type {Map<string, HTMLElement>} */
    const grids = new Map();
    for (const { name, zone = "" } of nodes.toSorted((a, b) => compareNames(a.zone ?? "", b.zone ?? "") || compareNames(a.name, b.name))) {
      const grid = grids.get(zone) ?? create("div", "cells");
      const cell = create("button", { onclick: () => this.onSelect(name) }, create("span", {}, name), create("strong"), create("small"));
      grid.append(cell);
      grids.set(zone, grid);
      this.cells.set(name, cell);
    }
    this.zones.className = `zones ${nodes.length <= 60 ? "large" : nodes.length <= 500 ? "medium" : "small"}`;
    // Equal rows of at most 4 zones leave no gap that would push cells off the screen.
    this.zones.style.setProperty("--columns", String(Math.ceil(grids.size / Math.ceil(grids.size / 4))));
    setChildren(this.zones, ...[...grids].map(([zone, grid]) =>
      create("div", {}, grids.size > 1 && create("h3", {}, `${zone || "No zone"} `, create("span", "muted", `· ${grid.childElementCount}`)), grid)));
  }

  /** @param {Api.Node[]} nodes @param {Metric} metric @param {string} selectedName */
  update(nodes, metric, selectedName) {
    this.updateLayout(nodes);
    const maxValue = metric.max ?? (Math.max(0, ...nodes.map((node) => measureNode(node, metric) ?? 0)) || 1);
    for (const node of nodes) {
      const cell = /** @type {HTMLButtonElement} */ (this.cells.get(node.name));
      const value = measureNode(node, metric);
      const level = Math.min(Math.floor(((value ?? 0) / maxValue) * colours.length), colours.length - 1);
      const state = getShownState(node), text = state === "up" ? formatOptional(value, metric.format) : state;
      const notes = [describeDiskFaults(node), node.maintenance_until && "maintenance"].filter(Boolean);
      cell.className = `cell ${listMarks(node).join(" ")} ${level >= 5 && state === "up" ? "light" : ""}`;
      cell.style.setProperty("--level", colours[level]);
      cell.ariaPressed = String(node.name === selectedName);
      cell.title = cell.ariaLabel = `${node.name}: ${[text, ...notes].join(", ")}`;
      updateChildren(cell.children[1], text);
      updateChildren(cell.children[2], notes.join(", "));
    }
    const swatches = colours.map((colour) => {
      const swatch = create("i");
      swatch.style.background = colour;
      return swatch;
    });
    const nodesByMark = Object.groupBy(nodes.flatMap(listMarks), (mark) => mark);
    setChildren(this.legend, create("span", {}, metric.format(0), create("span", "scale", ...swatches), metric.format(maxValue)),
      ...Object.entries(labelByMark).map(([mark, label]) => create("span", {}, create("i", `cell ${mark}`), `${nodesByMark[mark]?.length ?? 0} ${label}`)));
  }
}
