// Calibrations. Ours tell the ledger of their iterates. Of another optimiser's, only the jobs are known.

import { get } from "./api.js";
import { chart } from "./chart.js";
import { h, show } from "./dom.js";
import { count, counted, duration, moment, real } from "./format.js";
import { Maps } from "./maps.js";
import { Listing, card, figures, jobLink, seriesLink, table, tag } from "./parts.js";

const REMARK = "The model's own misfit, without priors. A grey point was no better than an earlier one.";
const cost = ({ misfit, prior }) => misfit + prior;
const misfit = (value) => (value == null ? "–" : real(value, 6));

/** A line search may survive a job's failure, so only the last job's ends a calibration. */
function state(isUnfinished, { failure, cancelled, finished, refusal, verdict } = {}) {
  if (isUnfinished) return tag("forward", "running");
  if (verdict?.end === "Converged") return tag("saved", "converged");
  if (verdict?.end === "Unconverged") return tag("unconverged", "not converged");
  if (finished) return tag("other", "finished");
  if (refusal) return tag("failed", "refused");
  if (failure || verdict) return tag("failed");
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
        ["State", "", (series) => h("span", { title: series.refusal ?? series.verdict?.reason ?? series.failure }, state(series.unfinished > 0, series))],
        ["Gradients", ".number.wide", ({ gradients }) => count(gradients)],
        ["First misfit", ".number.wide", ({ first_misfit }) => misfit(first_misfit)],
        ["Best fit's misfit", ".number", ({ reached, least_misfit }) => misfit(reached?.misfit ?? least_misfit)],
        ["Its cost", ".number.wide", ({ reached }) => misfit(reached && cost(reached))],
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
    load: () => Promise.all(["series/jobs", "series/iterates", "series"].map((path) => get(path, { owner, name }))),
    draw([jobs, iterates, { series: [whole] }]) {
      if (!whole && !iterates.length) {
        maps.of(null);
        return show(body, h("p.card", `There is no calibration "${name}" of ${owner}'s here.`));
      }
      const reached = iterates.at(-1);
      // Without its own course, a saved search would get the curve of whichever jobs share its series.
      const saved = whole?.result && !reached ? [] : jobs.filter((job) => job.misfit != null);
      const first = iterates[0] ?? saved[0];
      // A search's best point is its latest. A prior may have raised the misfit on the way there.
      const least = reached ?? saved.reduce((a, b) => (b.misfit < a.misfit ? b : a), first);
      const there = saved.filter((job) => job.misfit === least.misfit);
      const gradient = there.findLast((job) => job.kind === "gradient");
      const best = gradient ?? there.at(-1);
      const current = jobs.findLast((job) => job.ended == null);
      const [last, failed] = [jobs.at(-1), jobs.filter((job) => job.failure)];
      const refusal = !current && whole?.refusal && h("p.failure", "Its next job was refused: ", whole.refusal);
      const failure = !current && !whole?.finished && last?.failure && h("p.failure", "Its last job, ", jobLink(last.job), ", failed: ", last.failure);
      const verdict = !current && whole?.verdict;
      const ending = verdict && (verdict.end === "Failed" ? h("p.failure", "It failed: ", verdict.reason) : h("p.reason", `It ended because ${verdict.reason}.`));
      const facts = figures(
        ["User", owner],
        reached && ["Iterations", count(reached.iteration)],
        ["Gradients", count((whole ?? reached)?.gradients ?? 0)],
        failed.length > 0 && ["Failed jobs", count(failed.length), jobLink(failed.at(-1).job)],
        first && ["First misfit", misfit(first.misfit)],
        least && [reached ? "Misfit" : "Least misfit", misfit(least.misfit), best && jobLink(best.job)],
        reached && ["Cost", misfit(cost(reached)), reached.prior > 0 && `with ${misfit(reached.prior)} from the prior`],
        whole?.result && !reached && ["Misfit", misfit(whole.least_misfit)],
        whole?.result && ["Result", jobLink(whole.result)],
        whole?.saved > 0 && ["Took", duration(whole.jobs_s), `in ${counted(whole.saved, "saved job")}`],
        current && ["Under way", jobLink(current.job)],
      );
      // A card's padding and borders take the rest.
      const width = body.clientWidth - 34;
      const title = h("div.row.title", h("h1", name), state(current, whole ?? last));
      const costs = iterates.some(({ prior }) => prior > 0) && card("Cost, with the prior", descent(iterates, width, cost));
      const fall = reached ? card("Misfit", descent(iterates, width, (it) => it.misfit)) : least && card("Misfit", curve(saved, width), h("p.faint", REMARK));
      show(body, title, h("section.card", facts, refusal || failure || ending), fall, costs);
      maps.of(gradient?.job, "The misfit's gradient at the best fit");
    },
  };
}

function descent(iterates, width, of) {
  const line = iterates.map((it) => ({ x: it.iteration, y: of(it), title: `Iteration ${it.iteration}: ${real(of(it), 7)}` }));
  return chart({ width, height: 280, line, points: line, across: "iteration", mayBeLogarithmic: true });
}

/** A line search tries points that are worse, so the line follows the least misfit so far. */
function curve(saved, width) {
  let least = Infinity;
  const points = saved.map(({ job, misfit }, i) => {
    least = Math.min(least, misfit);
    return { x: i + 1, y: misfit, worse: misfit > least, href: `#/jobs/${job}`, title: `Run ${i + 1}: ${real(misfit, 7)}` };
  });
  const line = points.filter((point) => !point.worse);
  return chart({ width, height: 280, line, points, across: "run", mayBeLogarithmic: true });
}
