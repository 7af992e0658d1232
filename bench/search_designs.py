"""Designs for the step of a search, in NumPy, and the gradients that each needs beside SciPy."""

# ruff: noqa
# mypy: ignore-errors
import numpy as np
from scipy.optimize import rosen, rosen_der


def problems():
    for n, b in ((2, None), (2, (-2, 0.8)), (20, None), (20, (-1.5, 0.9)), (100, (-1.2, 1.05))):
        x = np.resize([-1.2, 0.5], n)
        yield f"rosen{n} {b}", (lambda x: (rosen(x), rosen_der(x))), x, dict(bounds=b)
    for seed in range(2):
        for cond in (1e2, 1e4):
            for b in (None, (0.5, 1.5), (0, None)):
                r = np.random.default_rng(seed)
                n = 200
                Q = np.linalg.qr(r.normal(size=(n, n)))[0]
                H = (Q * np.geomspace(1, cond, n)) @ Q.T
                t = 1 + r.normal(size=n)
                yield (
                    f"quad {cond} {b}",
                    (lambda x, H=H, t=t: (0.5 * (x - t) @ H @ (x - t), H @ (x - t))),
                    np.ones(n),
                    dict(bounds=b),
                )
        for sm in (0, 3):
            for prior in (None, 0.5):
                for b in (None, (-0.6, 0.6), "vary"):
                    r = np.random.default_rng(seed)
                    Y, X = np.indices((24, 32))
                    A = np.array(
                        [
                            np.exp(
                                -np.hypot(Y - 24 * r.random(), X - 32 * r.random())
                                / r.uniform(1, 6)
                            ).ravel()
                            for _ in range(40)
                        ]
                    )
                    A /= A.sum(1)[:, None]
                    t = np.sin(X / 5 + seed) * np.cos(Y / 4)
                    o = A @ np.exp(t.ravel()) + 0.02 * r.normal(size=40)

                    def f(x, A=A, o=o):
                        e = np.exp(np.minimum(x, 200))
                        d = (A @ e - o) / 0.02
                        return 0.5 * d @ d, e * (A.T @ d) / 0.02

                    x = np.clip(0.4 * r.normal(size=t.shape), -0.6, 0.6) if b == "vary" else 0 * t
                    yield (
                        f"field s{sm} p{prior} {b}",
                        f,
                        x,
                        dict(bounds=(-0.6, 0.6) if b else None, smoothing=sm, prior_sigma=prior),
                    )


import numpy as np, sys, pickle, os
from scipy.optimize import minimize, Bounds
from ebbtide.calibration.controls import Controls
from ebbtide.files import Dataset

N = 150


class Done(Exception):
    pass


def setup(f, x, s):
    c = Controls(
        Dataset({"x": x}),
        {"x": np.ones(x.shape, bool)},
        **dict.fromkeys(("bounds", "scale", "prior_mean", "prior_sigma", "smoothing")) | s,
    )
    log = []

    def F(z):
        if len(log) >= N:
            raise Done
        v, fo = c.values(z)
        m, g = f(v)
        p, g = c.cost(z, g * fo)
        log.append(m + p)
        return m + p, g

    return c, F, log


def free(c, z, g):
    return ~np.where(g > 0, z <= c.lower, z >= c.upper)


def sci(c, F):
    z = 0 * c.lower if np.isfinite(c.lower).all() else np.zeros(c.lower.size)
    f0, g0 = F(z)
    u = g0 * free(c, z, g0)
    s = np.linalg.norm(u)
    L = 1 / c.reach(u / s)

    def G(p):
        f, g = F(p * L) if p.any() else (f0, g0)
        return f / s / L, g / s

    minimize(
        G,
        z,
        jac=True,
        method="L-BFGS-B",
        bounds=Bounds(c.lower / L, c.upper / L),
        options=dict(gtol=0, ftol=1e-12, maxls=10, maxcor=100),
    )


def mine(kind, gam="last", c2=0.9):
    def run(c, F):
        z = np.zeros(c.lower.size)
        f, g = F(z)
        P = []
        while True:
            m = free(c, z, g)
            u = g * m
            if not u.any():
                return
            if not P:
                d = -u / c.reach(u)
            else:
                R = [(s * m, y * m) for s, y in P] if kind == "mask" else P
                R = [
                    (s, y, s @ y)
                    for s, y in R
                    if s @ y > 1e-12 * np.linalg.norm(s) * np.linalg.norm(y)
                ]
                if not R:
                    P = []
                    continue
                gs = [sy / ((y * m) @ y or y @ y) for s, y, sy in R]
                s, y, sy = R[-1]
                ga = {
                    "last": gs[-1],
                    "geo": np.sqrt(gs[-1] * (s @ s) / sy),
                    "long": s @ s / sy,
                    "max": max(gs[-5:]),
                    "max10": max(gs[-10:]),
                    "max3": max(gs[-3:]),
                    "cap": min(max(gs[-10:]), s @ s / sy),
                    "capg": min(max(gs[-10:]), 1.5 * np.sqrt(gs[-1] * (s @ s) / sy)),
                    "full": sy / (y @ y),
                }[gam]
                if kind == "compact":
                    S = np.array([r[0] for r in R]).T
                    Y = np.array([r[1] for r in R]).T
                    th = 1 / ga
                    SY = S.T @ Y
                    L = np.tril(SY, -1)
                    Mi = np.block([[-np.diag(np.diag(SY)), L.T], [L, th * S.T @ S]])
                    W = np.hstack([Y, th * S]) * m[:, None]
                    try:
                        d = -(u / th + W @ np.linalg.solve(Mi - W.T @ W / th, W.T @ u) / th**2)
                    except Exception:
                        P = []
                        continue
                else:
                    q = u.copy()
                    al = []
                    for s, y, sy in R[::-1]:
                        a = s @ q / sy
                        q -= a * y
                        al.append(a)
                    q *= ga
                    for (s, y, sy), a in zip(R, al[::-1]):
                        q += (a - y @ q / sy) * s
                    d = -q * m
            t = 1
            best = None
            for k in range(10):
                while True:
                    zn = np.clip(z + t * d, c.lower, c.upper)
                    s = zn - z
                    d0 = g @ s
                    if d0 < 0 or t < 1e-20:
                        break
                    t /= 2
                if not d0 < 0:
                    break
                fn, gn = F(zn)
                d1 = gn @ s
                if fn <= f + 1e-4 * d0 and (best is None or fn < best[1]):
                    best = zn, fn, gn
                    if d1 >= c2 * d0:
                        break
                    t *= 4
                elif best:
                    break
                else:
                    th = d0 + d1 - 3 * (fn - f)
                    r = np.sqrt(max(th * th - d0 * d1, 0))
                    p = 1 - (d1 + r - th) / (d1 - d0 + 2 * r)
                    q = -d0 / (2 * (fn - f - d0))
                    p = p if p < q else (p + q) / 2
                    t *= min(max(p, 1e-3), 0.66) if np.isfinite(p) else 0.25
            if best is None:
                if not P:
                    return
                P = []
                continue
            zn, fn, gn = best
            P = (P + [(zn - z, gn - g)])[-100:]
            if f - fn <= 1e-12 * abs(f):
                return
            z, f, g = best

    return run


V = {
    "scipy": sci,
    **{k: mine("compact", k) for k in ("full", "max3", "max", "max10", "cap", "capg")},
}


def one(i):
    name, f, x, s = PS[i]
    logs = {}
    for k, r in V.items():
        c, F, log = setup(f, x, s)
        try:
            r(c, F)
        except Done:
            pass
        logs[k] = np.minimum.accumulate(log)
    L = logs["scipy"]
    row = []
    for at in (30, 100):
        t = L[:at][-1]
        t += 1e-8 * (L[0] - t)
        row.append([int(np.argmax(l <= t)) + 1 if l[-1] <= t else 2 * N for l in logs.values()])
    return name, row


PS = list(problems())
import multiprocessing as mp

rows = mp.get_context("fork").Pool(4).map(one, range(len(PS)), 1)
for n, r in rows:
    print(f"{n:32}", *r)
a = np.array([r for n, r in rows], float)
print(list(V))
print(np.exp(np.log(a / a[:, :, :1]).mean(0)).round(2))
