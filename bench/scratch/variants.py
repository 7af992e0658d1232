"""variants.py FILE...: a line for each job in the logs of efforts, and the grains by the clock."""
import collections, gzip, json, sys
import numpy as np

jobs = collections.defaultdict(list)
for f in sys.argv[1:]:
    for line in (gzip.open if f.endswith("gz") else open)(f, "rt"):
        r = json.loads(line)
        jobs[f, r[10]].append(r)
rates = collections.defaultdict(list)
for j in sorted(jobs.values(), key=lambda j: j[0][0]):
    print(f"{j[0][9]:52}", end="")
    for turned in (False, True):
        R = [r for r in j if r[1] == turned]
        if len(R) < 36:
            continue
        t, done = np.array([r[0] for r in R]), np.cumsum([r[3] for r in R])
        E = np.array([r[6] for r in R], float)
        b = E[: len(E) // 12 * 12, :, 0].reshape(-1, 12, E.shape[1]).sum(1)
        mean, wall = E[..., 0].sum(0).mean() / 1e5, t[-1] - t[0]
        theft = np.sort(E[..., 2].mean(0))[-3:].round().astype(int)
        print(f" | {wall:5.1f} s, mean {mean:4.1f}, wall/mean {wall / mean:.2f}, max/mean {b.max(1).mean() / b.mean():.2f},"
              f" moves {sum(r[8] for r in R):2}, empty {(E[..., 1] == 0).sum(1).mean():.1f}, thefts {theft}", end="")
        if "grain=9" in j[0][9]:
            for s in range(int(2 * t[0]) + 4, int(2 * t[-1]) - 2):
                a, z = np.interp([s / 2 + 0.05, s / 2 + 0.52], t, done)
                rates[turned, s * (1 + s // 3 % 2) % 3].append((z - a) / 0.47 / (done[-1] / wall))
    print()
for (turned, grain), x in sorted(rates.items()):
    print("reverse" if turned else "first  ", "grain", grain, f"{np.mean(x):.3f} +- {np.std(x) / len(x) ** 0.5:.3f}")
