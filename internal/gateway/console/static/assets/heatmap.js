// The fleet's heat map: one cell for each storage node, grouped by zone.
import { create, setChildren, updateChildren } from "./dom.js";
import { formatLatency, formatNumber, formatPercent } from "./format.js";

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
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @param {Api.Node} node */
function computeDiskUsage({ disks = [] }) {
  const usedBytes = disks.reduce((sum, disk) => sum + disk.used_bytes, 0);
  return usedBytes / (disks.reduce((sum, disk) => sum + disk.free_bytes, usedBytes) || 1);
}

/** A draining node that does not answer is down. @param {Api.Node} node */
export function getShownState(node) {
  return node.down && node.state === "draining" ? "down" : node.state;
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
      const cell = create("button", { onclick: () => this.onSelect(name) }, create("span", {}, name), create("strong"));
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
    const maxValue = metric.max ?? (Math.max(0, ...nodes.map(metric.getValue)) || 1);
    for (const node of nodes) {
      const cell = /** @type {HTMLButtonElement} */ (this.cells.get(node.name));
      const value = metric.getValue(node);
      const level = Math.min(Math.floor((value / maxValue) * colours.length), colours.length - 1);
      const state = getShownState(node), text = state === "up" ? metric.format(value) : state;
      cell.className = `cell ${state} ${level >= 5 && state === "up" ? "light" : ""}`;
      cell.style.setProperty("--level", colours[level]);
      cell.ariaPressed = String(node.name === selectedName);
      cell.title = cell.ariaLabel = `${node.name}: ${text}`;
      updateChildren(/** @type {Element} */ (cell.lastChild), text);
    }
    const swatches = colours.map((colour) => {
      const swatch = create("i");
      swatch.style.background = colour;
      return swatch;
    });
    setChildren(this.legend, create("span", {}, metric.format(0), create("span", "scale", ...swatches), metric.format(maxValue)),
      ...["down", "starting", "draining", "drained"].map((state) =>
        create("span", {}, create("i", `cell ${state}`), `${nodes.filter((node) => getShownState(node) === state).length} ${state}`)));
  }
}
