// A line, with points that may be links.

import { h } from "./dom.js";
import { count, real } from "./format.js";

const MARGIN = { top: 10, right: 14, bottom: 36 };
const CHARACTER_WIDTH = 7;

export function chart({ width, height, line, points = [], across, mayBeLogarithmic }) {
  const [xs, ys] = ["x", "y"].map((key) => [...line, ...points].map((point) => point[key]));
  const [low, high] = [Math.min(...ys), Math.max(...ys)];
  const up = mayBeLogarithmic && low > 0 && high > 10 * low ? logarithmic(low, high) : linear(low, high);
  const left = 12 + CHARACTER_WIDTH * Math.max(...up.ticks.map((tick) => up.label(tick).length));
  const [first, last] = [Math.min(...xs), Math.max(...xs)];
  const x = (value) => left + (width - left - MARGIN.right) * (last > first ? (value - first) / (last - first) : 0.5);
  const y = (value) => height - MARGIN.bottom - (height - MARGIN.bottom - MARGIN.top) * up.part(value);

  const rule = (tick) => [
    h("line", { x1: left, x2: width - MARGIN.right, y1: y(tick), y2: y(tick) }),
    h("text", { x: left - 8, y: y(tick) + 4, "text-anchor": "end" }, up.label(tick)),
  ];
  const below = (at, down, text) => h("text", { x: at, y: height - MARGIN.bottom + down, "text-anchor": "middle" }, text);
  const stride = Math.max(1, roundStep(((last - first) * 90) / width));
  const numbers = multiples(stride, Math.ceil(first / stride), Math.floor(last / stride));
  const dot = (point) => {
    const link = document.createElementNS("http://www.w3.org/2000/svg", "a");
    if (point.href) link.setAttribute("href", point.href);
    const r = points.length > width / 8 ? 2 : 3.5;
    link.append(h(point.worse ? "circle.worse" : "circle", { cx: x(point.x), cy: y(point.y), r }, h("title", point.title)));
    return link;
  };
  return h(
    "svg.chart",
    { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": `From ${real(ys[0])} to ${real(line.at(-1).y)}` },
    up.ticks.map(rule),
    numbers.map((n) => below(x(n), 17, count(n))),
    below((left + width) / 2, 33, across),
    h("polyline", { points: line.map((point) => `${x(point.x)},${y(point.y)}`).join(" ") }),
    points.map(dot),
  );
}

/** The least of 1, 2 or 5 times a power of ten that is no less than `rough`. */
function roundStep(rough) {
  const power = 10 ** Math.floor(Math.log10(rough));
  return power * ([1, 2, 5].find((step) => step * power >= rough) ?? 10);
}

function multiples(step, first, last) {
  return Array.from({ length: last - first + 1 }, (_, i) => (first + i) * step);
}

function linear(low, high) {
  const size = Math.max(Math.abs(low), Math.abs(high)) || 1;
  const step = roundStep(high > low ? Math.max(high / 5 - low / 5, size * 1e-12) : size / 5);
  const first = Math.floor(low / step);
  const ticks = multiples(step, first, Math.max(first + 1, Math.ceil(high / step)));
  const digits = Math.max(4, Math.ceil(Math.log10(size / step)) + 1);
  return { ticks, label: (tick) => real(tick, digits), part: (y) => (y - ticks[0]) / (ticks.at(-1) - ticks[0]) };
}

function logarithmic(low, high) {
  const step = Math.ceil((Math.log10(high) - Math.log10(low)) / 6);
  const powers = multiples(step, Math.floor(Math.log10(low) / step), Math.ceil(Math.log10(high) / step));
  const part = (y) => (Math.log10(y) - powers[0]) / (powers.at(-1) - powers[0]);
  return { ticks: powers.map((power) => 10 ** power), label: (tick) => real(tick), part };
}
