// One job: its sweeps, its recoveries, where its time goes, and its result.

import { get } from "./api.js";
import { h, show } from "./dom.js";
import { count, counted, duration, moment, percent, real } from "./format.js";
import { Maps } from "./maps.js";
import { bar, card, figures, seriesLink, stageOf, table, tag } from "./parts.js";

const PHASES = ["preparing", "starting", "forward", "reverse", "saving"];
const MEANINGS = {
  queued: "Waiting for machines",
  preparing: "Planning, compiling and delivering inputs",
  starting: "Starting workers and reading a checkpoint",
  forward: "The first pass",
  reverse: "The adjoint, with its recomputation",
  searching: "A calibration's search, and its gradients",
  saving: "Merging and storing the result",
  lost: "After the last checkpoint of an attempt that ended early",
  other: "Attempts that are no longer listed",
};

/** For each kind of job, what its maps show, and why there may be none. */
const RESULTS = {
  gradient: ["Gradient"],
  forward: ["Gradient", "A forward run has none."],
  calibration: ["Calibrated inputs", "They are in the download."],
  jvp: ["Tangents", "They are in the download."],
  vjp: ["Vector-Jacobian product"],
  "gauss-newton": ["Gauss-Newton product"],
  hvp: ["Hessian product"],
  auxiliary: ["Result of a changed model", "It served a product, or the report of a failure."],
};

export function job(id, refresh) {
  const [body, maps] = [h("div.stack"), new Maps(refresh)];
  return {
    nodes: [body, maps.node],
    load: () => get(`jobs/${encodeURIComponent(id)}/history`),
    draw(history, { now }) {
      const { status } = history;
      const saved = status.stage === "Saved";
      show(body, title(status, maps), facts(history, now), sweeps(history), time(history, now), machines(status), attempts(history, now));
      maps.of(saved ? status.job : null, ...(RESULTS[status.kind] ?? []));
    },
  };
}

function title(status, { rearranged }) {
  const { job, series, series_owner, stage } = status;
  const [query, layout] = rearranged ? ["?model_layout=true", " in the model's layout"] : ["", ""];
  return h(
    "div.row.title",
    h("h1", "Job ", job),
    tag(stageOf(status)),
    series && h("p", "in ", seriesLink(series_owner, series)),
    stage === "Saved" && h("a.last", { href: `v1/jobs/${job}/result.npz${query}`, download: `${job}.npz` }, `Download .npz${layout}`),
  );
}

function facts({ status }, now) {
  const { owners, names, place, express, ranks, cores, machines, times, misfit, search, recoveries, note } = status;
  return h(
    "section.card",
    figures(
      misfit != null && ["Misfit", real(misfit, 7)],
      search?.reached && ["Iteration", count(search.reached.iteration), `with a misfit of ${real(search.reached.misfit, 7)}`],
      [owners.length > 1 ? "Users" : "User", owners.join(", ")],
      names.model && ["Model", names.model],
      names.inputs && ["Inputs", names.inputs],
      place && ["Place in the queue", count(place)],
      ["Ranks", count(ranks)],
      machines > 0 && ["Machines", count(machines), `with ${counted(cores, express ? "borrowed core" : "core")}`],
      ["Submitted", moment(times.submitted)],
      [times.ended ? "Took" : "So far", duration((times.ended ?? now) - times.submitted)],
      ["Recoveries", count(recoveries)],
    ),
    note && h(status.stage.Failed ? "p.failure" : "p.faint", note),
  );
}

function sweeps({ status, reverses, attempts }) {
  const { steps, progress, checkpoint, stage } = status;
  if (!steps) return checkpoint && card("Steps", h("p.faint", `The newest checkpoint is at ${place(checkpoint)}.`));
  const sweep = (name, kind, key) => {
    const done = stage === "Saved" ? steps : progress[key];
    const holds = checkpoint && (checkpoint.reversed_steps > 0) === (kind === "reverse");
    const mark = holds && h("span.mark", { style: `left: ${(100 * checkpoint[key]) / steps}%`, title: "The newest checkpoint" });
    return h("div.sweep", h("span", name), bar([[kind, done / steps]], mark), h("span.number.faint", `${count(done)} of ${count(steps)}`));
  };
  const { spent, resumed_from } = attempts.at(-1) ?? {};
  const repeated = spent?.recomputed_steps;
  const gained = progress.fraction - (resumed_from?.fraction ?? 0);
  const left = stage === "Running" && spent && gained > 0.01 && ((spent.forward_s + spent.reverse_s) * (1 - progress.fraction)) / gained;
  const remarks = [
    stage !== "Saved" && `${percent(progress.fraction)} of the work is done${left ? `, with about ${duration(left)} to go` : ""}.`,
    repeated > 0 && `${counted(repeated, "step")} recomputed.`,
    checkpoint && `The mark is the newest checkpoint, at ${place(checkpoint)}.`,
  ].filter(Boolean);
  return card(
    "Steps",
    sweep("Forward", "forward", "forward_steps"),
    reverses && sweep("Reverse", "reverse", "reversed_steps"),
    remarks.length > 0 && h("p.faint", remarks.join(" ")),
  );
}

function place({ forward_steps, reversed_steps }) {
  return reversed_steps ? `reverse step ${count(reversed_steps)}` : `forward step ${count(forward_steps)}`;
}

/** The job's whole life as `[kind, seconds]`, in order. */
function spans({ status: { times, stage }, attempts, searches }, now) {
  const all = [];
  let at = times.submitted;
  const reach = (kind, end) => {
    if (end > at) all.push([searches && kind === "forward" ? "searching" : kind, end - at]);
    at = Math.max(at, end);
  };
  if (times.started) reach("queued", times.started);
  attempts.forEach(({ began, ended, spent }, i) => {
    reach(i ? "queued" : "other", began);
    const end = ended ?? now;
    for (const phase of spent ? PHASES : []) reach(phase, Math.min(end, at + spent[`${phase}_s`]));
    // The rest has passed since the job last told of itself.
    const isSaved = stage === "Saved" && i === attempts.length - 1;
    // A search loses nothing, since its gradients are kept.
    if (ended) reach(isSaved ? "saving" : searches ? "searching" : "lost", end);
    else reach(stage === "Saving" ? "saving" : (PHASES.findLast((phase) => spent?.[`${phase}_s`]) ?? "preparing"), end);
  });
  reach("queued", times.ended ?? now);
  return all;
}

function time(history, now) {
  // One that went on for others tells nothing of its attempts.
  if (history.status.times.started && !history.attempts.length) return null;
  const all = spans(history, now);
  const sum = (spans) => spans.reduce((total, [, seconds]) => total + seconds, 0);
  const whole = sum(all);
  const line = bar(all.map(([kind, seconds]) => [kind, seconds / whole, `${kind}: ${duration(seconds)}`]));
  line.classList.add("tall");
  const entry = ([kind, meaning]) => {
    const seconds = sum(all.filter(([other]) => other === kind));
    return seconds >= 0.005 && h("span", { title: meaning }, tag(kind), " ", h("b", duration(seconds)));
  };
  return card("Where the time goes", line, h("div.row.legend", Object.entries(MEANINGS).map(entry)), effort(history.attempts.at(-1)?.spent));
}

function effort(spent) {
  if (!spent?.busy_s || !(spent.forward_s + spent.reverse_s)) return null;
  const busy = Math.min(100, Math.round((100 * spent.busy_s) / (spent.threads * (spent.forward_s + spent.reverse_s))));
  const split = `${busy}% of the time in ranks, and ${100 - busy}% waiting for messages`;
  return h("p.faint", `During the sweeps, ${counted(spent.threads, "thread")} spent ${split}.`);
}

function machines({ nodes, efforts }) {
  if (efforts.length < 2) return null;
  const seats = efforts.map((effort, seat) => ({ ...effort, node: nodes[seat], number: seat + 1 }));
  return card(
    "Machines",
    table(
      seats,
      ["", ".faint", ({ number }) => number],
      ["Address", ".prose", ({ node }) => node],
      ["Share", ".number", ({ share }) => percent(share)],
      ["Computing", ".number", ({ computing_s }) => duration(computing_s)],
      ["Waiting", ".number", ({ waiting_s }) => duration(waiting_s)],
    ),
    division(seats),
  );
}

/** The grid, with the cells that each machine has just now. */
function division(seats) {
  const blocks = seats.flatMap((seat) => seat.areas.map((area) => ({ ...seat, area })));
  if (!blocks.length) return null;
  const [rows, columns] = [1, 3].map((end) => Math.max(...blocks.map(({ area }) => area[end])));
  const part = (cells, all) => `${(100 * cells) / all}%`;
  const block = ({ area: [bottom, top, left, right], node, number, computing_s, waiting_s }) => {
    const place = `bottom: ${part(bottom, rows)}; height: ${part(top - bottom, rows)}; left: ${part(left, columns)}; width: ${part(right - left, columns)}`;
    const title = `${node}: rows ${bottom} to ${top - 1}, columns ${left} to ${right - 1}`;
    return h("span", { title, style: `${place}; --busy: ${part(computing_s, computing_s + waiting_s || 1)}` }, number);
  };
  const shape = `aspect-ratio: ${Math.min(8, Math.max(0.6, columns / rows))}`;
  return [h("div.division", { style: shape }, blocks.map(block)), h("p.faint", "Row 0 is at the bottom. The deeper its colour, the less a machine waits.")];
}

function attempts({ status, attempts }, now) {
  if (!attempts.some((attempt) => attempt.interruption) && attempts.length < 2) return null;
  const ending = (attempt) => attempt.interruption ?? (attempt === attempts.at(-1) && status.stage !== "Queued" ? tag(stageOf(status)) : "stopped");
  return card(
    "Attempts",
    table(
      attempts,
      ["Began", ".wide", ({ began }) => moment(began)],
      ["From", ".prose", ({ resumed_from }) => (resumed_from ? place(resumed_from) : "the start")],
      ["Machines", ".number.wide", ({ machines }) => count(machines)],
      ["Ran for", ".number", ({ began, ended }) => duration((ended ?? now) - began)],
      ["End", ".prose", ending],
    ),
  );
}
