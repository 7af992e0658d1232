// Calibrations: the series of jobs that share a name.

import { get } from "./api.js";
import { chart } from "./chart.js";
import { h, show } from "./dom.js";
import { count, duration, moment, real } from "./format.js";
import { Maps } from "./maps.js";
import { Listing, card, figures, jobLink, seriesLink, table, tag } from "./parts.js";

const REMARK = "The model's own misfit, without priors. A grey point was no better than an earlier one.";
const misfit = (value) => (value == null ? "–" : real(value, 6));

/** A line search may survive a job's failure, so only the last job's ends a calibration. */
function state(isUnfinished, { failure, cancelled, finished, refusal } = {}) {
  if (isUnfinished) return tag("forward", "running");
  if (finished) return tag("saved", "finished");
  if (refusal) return tag("failed", "refused");
  if (failure) return tag("failed");
  return cancelled ? tag("cancelled") : tag("other", "idle");
}

export function calibrations(refresh) {
  const list = new Listing("Find a calibration or user", refresh, h("h2", "Calibrations"));
  return {
    nodes: [list.node],
    load: () => get("series", list.query),
    draw({ matching, series }) {
      const rows = table(
        series,
        ["Name", ".prose", ({ owner, name }) => seriesLink(owner, name)],
        ["User", ".text", ({ owner }) => owner],
        ["State", "", (series) => h("span", { title: series.refusal ?? series.failure }, state(series.unfinished > 0, series))],
        ["Gradients", ".number", ({ saved }) => count(saved)],
        ["First misfit", ".number.wide", ({ first_misfit }) => misfit(first_misfit)],
        ["Least misfit", ".number", ({ least_misfit }) => misfit(least_misfit)],
        ["Last submitted", ".number.wide", ({ latest }) => moment(latest)],
      );
      list.show(matching, rows, "There are no calibrations yet. `ebbtide calibrate` starts one.");
    },
  };
}

export function calibration({ owner, name }) {
  const [body, maps] = [h("div.stack"), new Maps()];
  return {
    nodes: [body, maps.node],
    load: () => get("series/jobs", { owner, name }),
    draw(jobs) {
      const saved = jobs.filter((job) => job.misfit != null);
      const best = saved.reduce((a, b) => (b.misfit < a.misfit ? b : a), saved[0]);
      const current = jobs.findLast((job) => job.ended == null);
      const [last, failed] = [jobs.at(-1), jobs.filter((job) => job.failure)];
      const refusal = !current && last?.refusal && h("p.failure", "Its next job was refused: ", last.refusal);
      const failure = !current && !last?.finished && last?.failure && h("p.failure", "Its last job, ", jobLink(last.job), ", failed: ", last.failure);
      const facts = figures(
        ["User", owner],
        ["Gradients", count(saved.length)],
        failed.length > 0 && ["Failed jobs", count(failed.length), jobLink(failed.at(-1).job)],
        best && ["First misfit", misfit(saved[0].misfit)],
        best && ["Least misfit", misfit(best.misfit), jobLink(best.job)],
        best && ["Took", duration(Math.max(...saved.map((job) => job.ended)) - saved[0].submitted)],
        current && ["Under way", jobLink(current.job)],
      );
      // A card's padding and borders take the rest.
      const width = body.clientWidth - 34;
      const title = h("div.row.title", h("h1", name), state(current, last));
      show(body, title, h("section.card", facts, refusal || failure), best && card("Misfit", curve(saved, width), h("p.faint", REMARK)));
      maps.of(best?.job, "The gradient at the least misfit");
    },
  };
}

/** A line search tries points that are worse, so the line follows the least misfit so far. */
function curve(saved, width) {
  let least = Infinity;
  const points = saved.map(({ job, misfit }, i) => {
    least = Math.min(least, misfit);
    return { x: i + 1, y: misfit, worse: misfit > least, href: `#/jobs/${job}`, title: `Gradient ${i + 1}: ${real(misfit, 7)}` };
  });
  const line = points.filter((point) => !point.worse);
  return chart({ width, height: 280, line, points, across: "gradient", mayBeLogarithmic: true });
}
