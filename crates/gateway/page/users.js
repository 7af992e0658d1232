// Who holds the cluster, and who waits for it.

import { get } from "./api.js";
import { h, show } from "./dom.js";
import { count, percent, size } from "./format.js";
import { Listing, PAGE, bar, summary, table } from "./parts.js";

export function users(refresh) {
  const top = h("section.card");
  const list = new Listing("Find a user", refresh, h("h2", "Users"));
  return {
    nodes: [top, list.node],
    load: () => Promise.all([get("users"), get("seats")]),
    draw([{ users }, seats], cluster) {
      show(top, summary(cluster));
      const shares = divide(seats);
      const all = Object.entries(users).map(([name, usage]) => ({ name, ...usage, share: shares.get(name) ?? 0 }));
      all.sort((a, b) => b.cores - a.cores || b.queued - a.queued || b.running - a.running);
      const { find, skip } = list.query;
      const found = [...all, ...others(all, cluster)].filter(({ name }) => name.toLowerCase().includes(find.toLowerCase()));
      list.show(found.length, rows(found.slice(skip, skip + PAGE), cluster), "There are no users.");
    },
  };
}

/** The cores that count for each user. The owners of one run have equal parts of it. */
function divide(seats) {
  const shares = new Map();
  for (const { owners, cores } of seats.filter((seat) => !seat.express)) {
    for (const owner of owners) shares.set(owner, (shares.get(owner) ?? 0) + cores / owners.length);
  }
  return shares;
}

/** Only the operator is told of each user. */
function others([own], { user, cores_used, running, queued }) {
  if (user === "admin") return [];
  const rest = (all, key) => Math.max(0, all - own[key]);
  return [{ name: "all the others", cores: rest(cores_used, "cores"), share: rest(cores_used, "share"), running: rest(running, "running"), queued: rest(queued, "queued") }];
}

function rows(users, { cores }) {
  const part = (user) => Math.min(1, user.share / (cores || 1));
  return table(
    users,
    ["User", ".prose", ({ name, terms }) => (terms ? name : h("i", name))],
    ["Part of the cluster", ".text.wide", (user) => [bar([["used", part(user)]]), h("span.faint", percent(part(user)))]],
    ["Cores", ".number", (user) => count(user.cores)],
    ["Running", ".number", ({ running }) => count(running)],
    ["Queued", ".number", ({ queued }) => count(queued)],
    ["Weight", ".number.wide", ({ terms }) => terms?.weight],
    ["Results", ".number.wide", ({ terms, results, result_bytes }) => terms && `${count(results)}, ${size(result_bytes)}`],
  );
}
