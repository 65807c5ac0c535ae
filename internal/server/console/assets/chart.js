import { createBadge, createElement, renderChildren } from "./dom.js";
import { formatOptional } from "./format.js";

/** @import { Rates } from "./rates.js" */
/** @typedef {{timeMs: number, rates: Rates}} Sample */

export const CHART_DURATION_MS = 60_000;

/**
 * Draws one line per element of `series`. The last of `samples` is at the right edge.
 * @param {string} id
 * @param {Sample[]} samples
 * @param {{name: keyof Rates, color: string}[]} series
 * @param {(value: number) => string} formatValue
 */
export function renderChart(id, samples, series, formatValue) {
  const maximum = roundAxisMaximum(
    Math.max(...series.flatMap(({ name }) => samples.map(({ rates }) => rates[name] ?? 0))),
  );
  const plot = createSVGElement("svg", { viewBox: "0 0 100 100", preserveAspectRatio: "none", "aria-hidden": "true" });
  plot.append(createSVGElement("path", { class: "gridline", d: "M0 0H100M0 50H100M0 100H100" }));
  for (const { name, color } of series.toReversed()) {
    plot.append(createSVGElement("path", { class: color, d: buildPath(samples, name, maximum) }));
  }
  const { rates } = samples[samples.length - 1];
  const legend = series.map(({ name, color }) =>
    createBadge({ label: `${name} ${formatOptional(rates[name], formatValue)}`, color }),
  );
  const valueAxis = createAxis("axis vertical", [maximum, maximum / 2, 0].map(formatValue));
  const timeAxis = createAxis("axis", [`${CHART_DURATION_MS / 1000} s ago`, "now"]);
  renderChildren(id, [
    createElement("div", "list", ...legend),
    createElement("div", "chart", valueAxis, plot, timeAxis),
  ]);
}

/** @param {number} value */
function roundAxisMaximum(value) {
  if (value <= 0) return 1;
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return Math.ceil(value / magnitude) * magnitude;
}

/**
 * Returns SVG path data with a gap at every unknown value.
 * @param {Sample[]} samples
 * @param {keyof Rates} name
 * @param {number} maximum
 */
function buildPath(samples, name, maximum) {
  const startTimeMs = samples[samples.length - 1].timeMs - CHART_DURATION_MS;
  const segments = samples.map(({ timeMs, rates }, index) => {
    const value = rates[name];
    if (value === undefined) return "";
    const point = `${(100 * (timeMs - startTimeMs)) / CHART_DURATION_MS} ${100 - (100 * value) / maximum}`;
    return samples[index - 1]?.rates[name] === undefined ? `M${point}h0` : `L${point}`;
  });
  return segments.join("");
}

/** @param {string} className @param {string[]} labels */
function createAxis(className, labels) {
  return createElement("div", className, ...labels.map((label) => createElement("span", "", label)));
}

/** @param {string} name @param {Record<string, string>} attributes */
function createSVGElement(name, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [attribute, value] of Object.entries(attributes)) element.setAttribute(attribute, value);
  return element;
}
