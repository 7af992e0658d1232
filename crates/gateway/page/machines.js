// The machines: all at a glance, and a page of them in full.

import { get } from "./api.js";
import { h, show } from "./dom.js";
import { count, counted, size } from "./format.js";
import { Listing, PAGE, bar, figures, jobLink, table, tag } from "./parts.js";

const state = (machine) => (!machine.up ? "down" : (machine.drain?.toLowerCase() ?? "up"));
const role = (machine) => (machine.leader ? "leader" : machine.controller ? "controller" : "");
const byAddress = new Intl.Collator("en", { numeric: true }).compare;

export function machines(refresh) {
  const top = h("section.card.stack");
  const list = new Listing("Find a machine, state or user", refresh, h("h2", "Machines"));
  return {
    nodes: [top, list.node],
    load: () => Promise.all([get("machines"), get("seats")]),
    draw([all, seats]) {
      const byMachine = Map.groupBy(seats, (seat) => seat.address);
      for (const machine of all) machine.seats = byMachine.get(machine.address) ?? [];
      all.sort((a, b) => byAddress(a.address, b.address));
      show(top, totals(all), h("div.fleet", all.map(square)), legend());
      const { find, skip } = list.query;
      const found = all.filter((m) => `${m.address} ${m.zone ?? ""} ${state(m)} ${role(m)} ${m.seats.map((seat) => [seat.job, seat.owners])}`.toLowerCase().includes(find.toLowerCase()));
      // Those that an operator has come to look for are on the first page.
      const urgency = (m) => 4 * (state(m) !== "up") + 2 * m.leader + m.controller;
      found.sort((a, b) => urgency(b) - urgency(a));
      list.show(found.length, rows(found.slice(skip, skip + PAGE)), "There are no machines.");
    },
  };
}

function totals(all) {
  const up = all.filter((machine) => machine.up);
  const sum = (amount) => up.reduce((total, machine) => total + amount(machine), 0);
  // What a drained machine does not hold is free for nobody.
  const part = (held, whole) => [sum(held), sum((m) => (m.drain ? held(m) : whole(m)))];
  const [cores, allCores] = part((m) => m.used_cores, (m) => m.capacity.cores);
  const [bytes, allBytes] = part((m) => m.used_bytes, (m) => m.capacity.memory_bytes);
  const drained = sum((m) => m.capacity.cores) - allCores;
  return figures(
    ["Machines up", count(up.length), `of ${count(all.length)}`],
    ["Controllers up", count(sum((m) => m.controller)), `of ${all.filter((m) => m.controller).length}`],
    ["Cores held", count(cores), `of ${count(allCores)}`],
    drained > 0 && ["Cores drained", count(drained)],
    ["Memory reserved", size(bytes), `of ${size(allBytes)}`],
    ["Chunks to repair", count(sum((m) => m.backlog.chunks)), `${count(sum((m) => m.backlog.lone_chunks))} with one copy`],
  );
}

function square(machine) {
  const { address, used_cores, capacity } = machine;
  const [kind, part] = state(machine) === "up" ? ["used", used_cores / (capacity.cores || 1)] : [state(machine), 1];
  const title = `${address}: ${state(machine)}, ${used_cores} of ${capacity.cores} cores held`;
  return h(`span.${kind}`, { style: `--part: ${100 * part}%`, title });
}

function legend() {
  return h("div.row.legend.faint", { style: "margin: 0" }, tag("used", "cores held"), tag("draining", "draining or drained"), tag("down"));
}

function occupant({ job, owners, cores, express }) {
  const what = `${job ? owners.join(", ") : "another user's job"}, ${counted(cores, express ? "borrowed core" : "core")}`;
  return h("div", job && [jobLink(job), " "], h("span.faint", what));
}

function rows(machines) {
  return table(
    machines,
    ["Address", ".prose", (m) => h("code", m.address)],
    ...(machines.some((m) => m.zone) ? [["Zone", "", (m) => m.zone ?? "–"]] : []),
    ["State", "", (m) => tag(state(m))],
    ["Role", "", role],
    ["Jobs", ".prose.wide", (m) => m.seats.map(occupant)],
    ["", ".text.short.wide", (m) => state(m) === "up" && bar([["used", m.used_cores / (m.capacity.cores || 1)]])],
    ["Cores held", ".number", (m) => (state(m) === "up" || m.used_cores ? `${m.used_cores} of ${m.capacity.cores}` : "–")],
    ["Memory reserved", ".number.wide", (m) => (state(m) === "up" || m.used_bytes ? `${size(m.used_bytes)} of ${size(m.capacity.memory_bytes)}` : "–")],
    ["To repair", ".number.wide", (m) => count(m.backlog.chunks)],
    ["Vectors", ".number.wide", (m) => m.capacity.vectors.toUpperCase()],
  );
}
