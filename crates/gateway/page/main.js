// Chooses the view, and keeps it fresh.
//
// A view is `{ nodes, load, draw }`: `load` asks the cluster, and `draw` shows its answer.

import { Refusal, get } from "./api.js";
import { calibration, calibrations } from "./calibrations.js";
import { h } from "./dom.js";
import { moment } from "./format.js";
import { job } from "./job.js";
import { jobs } from "./jobs.js";
import { machines } from "./machines.js";
import { users } from "./users.js";

const INTERVAL_MS = 1500;
/** An answer that takes longer than this is most likely waiting for an election. */
const LATE_MS = 3000;

const main = document.querySelector("main");
const trouble = document.querySelector("#trouble");
/** They are made once, so that each keeps its filter and its place while another view is open. */
const lists = { jobs: jobs(refresh), calibrations: calibrations(refresh), machines: machines(refresh), users: users(refresh) };
let view, timer, heard;
let turn = 0;

function open() {
  const [path, query] = location.hash.split("?");
  const [, section = "jobs", id] = path.split("/");
  const series = Object.fromEntries(new URLSearchParams(query));
  if (section === "machines") view = lists.machines;
  else if (section === "users") view = lists.users;
  else if (section === "calibrations") view = query ? calibration(series) : lists.calibrations;
  else view = id ? job(id, refresh) : lists.jobs;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#/${section}` ? "page" : null;
  }
  heard = null;
  main.replaceChildren();
  refresh();
}

/** Only the latest request may draw, so that a slow answer never covers a newer one. */
async function refresh() {
  const mine = ++turn;
  clearTimeout(timer);
  if (document.hidden) return;
  timer = setTimeout(() => warn("the cluster is slow to answer, and may be electing a leader"), LATE_MS);
  const [{ value, reason }] = await Promise.allSettled([Promise.all([get("cluster"), view.load()])]);
  if (mine !== turn) return;
  clearTimeout(timer);
  timer = setTimeout(refresh, INTERVAL_MS);
  if (reason && !(reason instanceof Refusal)) return warn(reason.message);
  warn(null);
  if (reason) return main.replaceChildren(h("p.card", reason.message));
  const [cluster, answer] = value;
  heard = Date.now() / 1000;
  document.querySelector("#user").textContent = cluster.user;
  if (main.firstChild !== view.nodes[0]) main.replaceChildren(...view.nodes);
  view.draw(answer, cluster);
}

function warn(why) {
  trouble.hidden = !why;
  main.classList.toggle("stale", Boolean(why));
  const age = heard ? ` This is how things stood at ${moment(heard)}.` : "";
  trouble.textContent = why ? `Trying again: ${why}.${age}` : "";
}

addEventListener("hashchange", open);
document.addEventListener("visibilitychange", refresh);
open();
