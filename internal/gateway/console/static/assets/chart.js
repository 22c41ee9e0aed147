// Line and dot charts in SVG.
import { create } from "./dom.js";

/**
 * @typedef {{label: string, points: [number, number][], dots?: boolean}} Series
 * @typedef {{min: number, max: number, ticks: number[], format: (value: number) => string}} Axis
 */

const width = 420, height = 180;
const margin = { left: 58, right: 22, top: 10, bottom: 24 };

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...(Node | string)} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/** Returns an axis from 0 to a round number of at least maxValue.
 * @param {number} maxValue @param {Axis["format"]} format @returns {Axis} */
export function fitAxis(maxValue, format) {
  const magnitude = 10 ** Math.floor(Math.log10(maxValue / 4));
  const step = magnitude * ([1, 2, 5].find((factor) => 4 * factor * magnitude >= maxValue) ?? 10);
  const ticks = Array.from({ length: Math.ceil(maxValue / step - 1e-9) + 1 }, (_, index) => index * step);
  return { min: 0, max: ticks[ticks.length - 1], ticks, format };
}

/** A point whose y is NaN interrupts a line. @param {Series[]} seriesList @param {Axis} xAxis @param {Axis} yAxis */
export function createChart(seriesList, xAxis, yAxis) {
  const scaleX = (/** @type {number} */ x) => margin.left + ((x - xAxis.min) / (xAxis.max - xAxis.min)) * (width - margin.left - margin.right);
  const scaleY = (/** @type {number} */ y) => height - margin.bottom - ((y - yAxis.min) / (yAxis.max - yAxis.min)) * (height - margin.top - margin.bottom);
  const svg = createShape("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": seriesList.map((series) => series.label).join(", ") });
  for (const tick of yAxis.ticks) {
    svg.append(createShape("line", { x1: margin.left, x2: width - margin.right, y1: scaleY(tick), y2: scaleY(tick) }),
      createShape("text", { x: margin.left - 8, y: scaleY(tick) + 4, "text-anchor": "end" }, yAxis.format(tick)));
  }
  for (const tick of xAxis.ticks) svg.append(createShape("text", { x: scaleX(tick), y: height - 6, "text-anchor": "middle" }, xAxis.format(tick)));
  seriesList.forEach(({ points, dots }, seriesIndex) => {
    const commands = points.map(([x, y], index) => {
      if (Number.isNaN(y)) return "";
      const position = `${scaleX(x).toFixed(1)} ${scaleY(y).toFixed(1)}`;
      return dots || index === 0 || Number.isNaN(points[index - 1][1]) ? `M${position}h0` : `L${position}`;
    });
    svg.append(createShape("path", { d: commands.join(""), class: `series-${seriesIndex} ${dots ? "dots" : ""}` }));
  });
  const legend = seriesList.map((series, index) => create("span", {}, create("i", `series-${index}`), series.label));
  return create("figure", "chart", svg, create("figcaption", "legend", ...legend));
}
