// Asking the cluster. Paths are relative, because the link's secret comes before them.

/** Longer than a node waits for an election. */
const PATIENCE_MS = 30_000;

/** The request was understood, and would get the same answer again. */
export class Refusal extends Error {}

export async function get(path, query = {}) {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, { signal }).catch(() => {
    throw new Error("`ebbtide web` does not answer");
  });
  if (response.status === 403) throw new Error("this link has expired; use the newest one");
  const body = await response.json();
  if (response.ok) return body;
  throw response.status === 503 ? new Error(body.message) : new Refusal(body.message);
}
