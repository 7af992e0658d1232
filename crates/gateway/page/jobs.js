// The queue, and the jobs that have ended.

import { get } from "./api.js";
import { h, show } from "./dom.js";
import { count, duration, moment, percent, real } from "./format.js";
import { Listing, bar, jobLink, nameOf, seriesLink, stageOf, summary, table, tag } from "./parts.js";

const STATES = ["all", "running", "queued", "saved", "failed", "cancelled"];

export function jobs(refresh) {
  let state = "all";
  const buttons = STATES.map((name) => {
    const button = h("button");
    button.onclick = () => {
      state = name;
      list.go(0);
    };
    return button;
  });
  const top = h("section.card");
  const list = new Listing("Find a job, user or name", refresh, buttons);
  return {
    nodes: [top, list.node],
    load: () => get("listing", { ...list.query, ...(state !== "all" && { state }) }),
    draw({ counts, matching, jobs }, cluster) {
      show(top, summary(cluster));
      counts.all = Object.values(counts).reduce((a, b) => a + b);
      STATES.forEach((name, i) => {
        show(buttons[i], name[0].toUpperCase(), name.slice(1), " ", h("span.faint", count(counts[name])));
        buttons[i].ariaPressed = name === state;
      });
      list.show(matching, rows(jobs, cluster), "There are no jobs here.");
    },
  };
}

function rows(jobs, { now }) {
  return table(
    jobs,
    ["Job", "", (job) => jobLink(job.job)],
    ["User", ".text.short", (job) => h("span", { title: job.owners.join(", ") }, job.owners.join(", "))],
    ["Kind", ".wide", (job) => job.kind],
    ["Model and inputs", ".text.wide", subject],
    ["Stage", "", (job) => [tag(stageOf(job)), job.express && h("span.faint.wide", ", express")]],
    ["Progress or misfit", ".text", headway],
    ["Ranks", ".number.wide", (job) => count(job.ranks)],
    ["Recoveries", ".number.wide", (job) => job.recoveries || null],
    ["Submitted", ".number.wide", (job) => moment(job.times.submitted)],
    ["Time", ".number.wide", ({ times }) => duration((times.ended ?? now) - times.submitted)],
  );
}

function subject(job) {
  const name = nameOf(job);
  return [name && h("div", { title: name }, name), job.series && h("div.faint", "in ", seriesLink(job.series_owner, job.series))];
}

function headway(job) {
  const [stage, { fraction }] = [stageOf(job), job.progress];
  if (job.misfit != null) return real(job.misfit, 6);
  const reached = job.search?.reached;
  if (job.search && job.nodes.length) return reached ? `Iteration ${count(reached.iteration)}: ${real(reached.misfit, 6)}` : "At its start";
  if (job.nodes.length) return [bar([[stage, fraction]]), h("span.faint.wide", percent(fraction))];
  return [job.place && `Place ${count(job.place)} `, h("span.faint", { title: job.note }, job.note)];
}
