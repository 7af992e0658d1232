// A saved job's gradients or products: a map, a line or a number for each, by its shape.

import { Refusal, get } from "./api.js";
import { chart } from "./chart.js";
import { h } from "./dom.js";
import { count, real } from "./format.js";
import { tag } from "./parts.js";

/** From the most negative to the most positive. Colour-blind readers can tell the ends apart. */
const COLOURS = [[18, 62, 125], [52, 133, 192], [160, 203, 226], [250, 249, 246], [246, 178, 142], [209, 84, 66], [122, 10, 36]];
/** A few cells beside gauges would otherwise take the whole scale. */
const WITHIN_SCALE = 0.98;

export class Maps {
  node = h("section.card");
  /** Whether the model saw the job's inputs flipped or transposed. */
  rearranged = false;
  #job = null;

  constructor(onRearranged) {
    this.onRearranged = onRearranged;
  }

  /** Reading a large result is slow, so it is asked for once, and beside the view's refreshes. */
  async of(job, heading, none) {
    if (job == this.#job) return;
    this.#job = job;
    if (!job) return this.node.replaceChildren();
    const fill = (...nodes) => job === this.#job && this.node.replaceChildren(h("h2", heading), ...nodes);
    if (!this.node.firstChild) fill(h("p.faint", "Reading the result…"));
    try {
      const { maps, others, rearranged } = await get(`jobs/${job}/maps`);
      this.rearranged = rearranged;
      if (rearranged) this.onRearranged?.();
      if (!maps.length) return fill(h("p.faint", none));
      const grid = h("div.maps", maps.map((map) => figure(job, map)));
      const offers = others.map((name) => {
        const button = h("button", name);
        button.onclick = () => fetchInto(grid.appendChild(h("figure")), job, name, 0).then(() => button.remove());
        return button;
      });
      const layout = rearranged ? [h("p.faint", "These are in the model's layout, which flips or transposes that of the inputs.")] : [];
      fill(grid, ...layout, ...(maps.some(isField) ? [h("p.faint", tag("land", ""), "Exactly zero, as on land. Row 0 is at the bottom.")] : []), h("div.row", offers));
    } catch (error) {
      fill(h("p", error.message));
      if (!(error instanceof Refusal) && job === this.#job) this.#job = null;
    }
  }
}

async function fetchInto(old, job, name, layer) {
  try {
    old.replaceWith(figure(job, (await get(`jobs/${job}/maps`, { name, layer })).maps[0]));
  } catch (error) {
    old.append(h("p", error.message));
  }
}

const isField = ({ rows, columns }) => rows > 1 && columns > 1;

function figure(job, map) {
  const { name, shape, layer, layers, cells } = map;
  const node = h("figure", h("figcaption", h("b", name), " ", h("span.faint", shape.map(count).join(" × "))));
  if (isField(map)) node.append(...field(map));
  else if (cells.length > 1) node.append(profile(map), extremes(map));
  else node.append(h("h1", cells.length ? real(cells[0] ?? 0, 7) : "empty"));
  if (layers > 1) {
    const choice = h("input", { type: "number", min: 0, max: layers - 1, value: layer, required: "" });
    choice.onchange = () => choice.reportValidity() && fetchInto(node, job, name, choice.valueAsNumber);
    node.append(h("p", h("label", "Layer ", choice), ` of 0 to ${count(layers - 1)}`));
  }
  return node;
}

function extremes({ least, greatest, block }) {
  const means = block[0] * block[1] > 1 ? ` Shown as means of ${block[0]} × ${block[1]}.` : "";
  return h("p", `From ${real(least, 3)} to ${real(greatest, 3)}.${means}`);
}

function profile({ cells, block }) {
  const line = cells.map((value, i) => ({ x: i * block[0] * block[1], y: value ?? 0 }));
  return chart({ width: 360, height: 220, line, across: "index" });
}

function field(map) {
  const { rows, columns, cells, block } = map;
  const sizes = Float64Array.from(cells.filter(Boolean), Math.abs).sort();
  const limit = sizes[Math.floor(WITHIN_SCALE * sizes.length)] ?? 0;
  const cell = (row, column) => cells[(rows - 1 - row) * columns + column];
  const picture = paint(rows, columns, (row, column) => (cell(row, column) == null ? null : cell(row, column) / (limit || 1)));
  picture.style.aspectRatio = Math.min(8, Math.max(0.6, (columns * block[1]) / (rows * block[0])));
  picture.role = "img";
  picture.ariaLabel = `The map for ${map.name}`;
  picture.onpointermove = ({ offsetX, offsetY }) => {
    const within = (part, length) => Math.max(0, Math.min(length - 1, Math.floor(part * length)));
    const [row, column] = [within(offsetY / picture.clientHeight, rows), within(offsetX / picture.clientWidth, columns)];
    picture.title = `[${(rows - 1 - row) * block[0]}, ${column * block[1]}]: ${real(cell(row, column) ?? 0)}`;
  };
  if (!limit) return [picture, extremes(map)];
  const scale = paint(1, 255, (_, column) => column / 127 - 1);
  scale.className = "scale";
  const ticks = [`≤ ${real(-limit, 2)}`, "0", `≥ ${real(limit, 2)}`].map((text) => h("span", text));
  return [picture, scale, h("div.ticks", ticks), extremes(map)];
}

/** `value` gives a number, which the colours span from -1 to 1, or null for a blank. */
function paint(rows, columns, value) {
  const image = new ImageData(columns, rows);
  for (let i = 0; i < rows * columns; i++) {
    const here = value(Math.floor(i / columns), i % columns);
    if (here == null) continue;
    const at = ((Math.max(-1, Math.min(1, here)) + 1) / 2) * (COLOURS.length - 1);
    const [below, above] = [COLOURS[Math.floor(at)], COLOURS[Math.ceil(at)]];
    image.data.set([...below.map((level, k) => level + (above[k] - level) * (at % 1)), 255], 4 * i);
  }
  const canvas = h("canvas", { width: columns, height: rows });
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}
