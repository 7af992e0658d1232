// What several views are made of.

import { h, show } from "./dom.js";
import { count, duration } from "./format.js";

export const PAGE = 50;

export const card = (title, ...children) => h("section.card", h("h2", title), children);
export const tag = (kind, text = kind) => h(`span.tag.${kind}`, text);
export const jobLink = (id) => h("a", { href: `#/jobs/${id}` }, h("code", id.slice(0, 8), h("span.wide", id.slice(8))));
export const seriesLink = (owner, name) =>
  h("a", { href: `#/calibrations?${new URLSearchParams({ owner, name })}`, title: name }, name);

/** Each figure is `[label, value, aside]`. */
export function figures(...all) {
  const figure = ([label, value, aside]) => h("div", h("dt", label), h("dd", value, aside && h("small", " ", aside)));
  return h("dl.figures", all.filter(Boolean).map(figure));
}

/** Each piece is `[kind, part of the whole, title]`. */
export function bar(pieces, ...more) {
  const piece = ([kind, part, title]) => h(`span.${kind}`, { style: `width: ${100 * part}%`, title });
  return h("div.bar", pieces.map(piece), more);
}

/** Each column is `[heading, classes, cell]`. */
export function table(rows, ...columns) {
  columns = columns.filter(Boolean);
  const line = (row) => h("tr", columns.map(([, classes, cell]) => h(`td${classes}`, cell(row))));
  const headings = columns.map(([heading, classes]) => h(`th${classes}`, heading));
  return h("table", h("thead", h("tr", headings)), h("tbody", rows.map(line)));
}

/** How the whole cluster stands. */
export function summary({ running, queued, longest_wait_s, machines_up, machines_down, cores, cores_used, cores_drained, express }) {
  return figures(
    ["Running, of all users", count(running), express > 0 && `with ${count(express)} express`],
    ["Queued, of all users", count(queued)],
    ["Longest in the queue", queued ? duration(longest_wait_s) : "–"],
    ["Cores held", count(cores_used), `of ${count(cores)}${cores_drained ? `, and ${count(cores_drained)} drained` : ""}`],
    ["Machines up", count(machines_up), machines_down > 0 && tag("down", `${count(machines_down)} down`)],
  );
}

/** What a job's user knows it by. */
export const nameOf = ({ names }) => [names.model, names.inputs].filter(Boolean).join(" on ");

/** The word for a job's stage. */
export function stageOf({ stage, progress, misfit, search }) {
  if (stage.Failed?.Lost && misfit !== null) return "lost";
  if (stage.Failed) return stage.Failed.Job === "Cancelled" ? "cancelled" : "failed";
  if (stage === "Running" && search) return "searching";
  if (stage === "Running") return progress.reversed_steps || progress.recomputed_steps ? "reverse" : "forward";
  return stage.toLowerCase();
}

/** A long list, with a search and pages. It calls `refresh` when the reader wants other rows. */
export class Listing {
  skip = 0;
  #rows = h("div");
  #place = h("span.faint");
  #turns = [h("button.last", "Previous"), h("button", "Next")];

  constructor(hint, refresh, ...controls) {
    this.search = h("input.last", { type: "search", placeholder: hint, "aria-label": hint, maxlength: 200 });
    this.go = (skip) => {
      this.skip = Math.max(0, skip);
      refresh();
    };
    this.search.oninput = () => this.go(0);
    this.#turns.forEach((button, next) => (button.onclick = () => this.go(this.skip + (next ? PAGE : -PAGE))));
    this.node = h("section.card", h("div.row", controls, this.search), this.#rows, h("div.row", this.#place, this.#turns));
  }

  get query() {
    return { find: this.search.value.trim(), skip: this.skip };
  }

  show(matching, rows, nothing) {
    if (this.skip > 0 && this.skip >= matching) return this.go(PAGE * Math.floor((matching - 1) / PAGE));
    const end = Math.min(matching, this.skip + PAGE);
    show(this.#rows, matching ? rows : h("p.faint", this.query.find ? "Nothing matches." : nothing));
    show(this.#place, `${count(this.skip + 1)} to ${count(end)} of ${count(matching)}`);
    this.#place.parentNode.style.display = matching > PAGE ? "" : "none";
    [this.#turns[0].disabled, this.#turns[1].disabled] = [this.skip === 0, end === matching];
  }
}
