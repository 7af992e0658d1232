"""trial.py FILE: runs the file's next line of variants, which take turns by the sweep."""
import json, os, resource, shutil, subprocess, sys, time
from pathlib import Path
import numpy as np
from ebbtide.models.coastal_inputs import Case, make_inputs

W, TOKEN = Path("/var/tmp/trial"), Path("/dev/shm/cores/token")
W.mkdir(exist_ok=True)
n = int((W / "n").read_text()) if (W / "n").exists() else 0
(W / "n").write_text(str(n + 1))
lines = Path(sys.argv[1]).read_text().strip().split("\n")
side = int(os.environ.get("SIDE", 1024))

def start(nth, words, steps, memory, **more):
    inputs = W / f"{side}-{steps}.npz"
    if not inputs.exists(): np.savez(inputs, **make_inputs(Case(nx=side, ny=side, steps=steps)))
    knobs = dict(w.split("=") for w in words if "=" in w and w[0] != "-") | more
    shutil.rmtree(W / f"d{nth}", ignore_errors=True)
    line = [Path(sys.executable).with_name("ebbtide"), "gradient", "coastal", inputs, "--ranks=8", f"--memory={memory * 64 * side**2 >> 20}MiB", "--json", "--dir", W / f"d{nth}", "--out", W / f"o{nth}.npz", *sys.argv[2:], *[w for w in words if w[0] == "-"]]
    return subprocess.Popen(line, env=os.environ | {f"K_{k}": str(v) for k, v in knobs.items()}, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

for group in lines[n % len(lines)].split("|"):
    variants = [v.split() for v in group.split(";")]
    if variants[0][0] == "whole":
        cpu = lambda: np.array(open("/proc/stat").readline().split()[1:9], float) / 100
        before = cpu()
        out, err = start(0, variants[0], 1200, 40).communicate()
        if not out: print(err[-300:]); continue
        j, c = json.loads(out), cpu() - before
        print(f"{group.strip()}: {j['forward_s']:.1f}+{j['reverse_s']:.1f}/{j['total_s']:.1f} w{j['waiting']:.3f} u{c[0] + c[1]:.0f} s{c[2]:.0f} i{c[3] + c[4]:.0f} st{c[7]:.0f} {j['checksum'][:3]}", flush=True)
        continue
    shutil.rmtree(TOKEN, ignore_errors=True); TOKEN.mkdir(parents=True)
    logs = [W / f"log{nth}" for nth in range(len(variants))]
    for log in logs: log.write_text("")
    runs = [start(nth, [*v, "--checkpoint-interval=9999"], 60, 15, token=len(variants), log=logs[nth]) for nth, v in enumerate(variants)]
    for v, run, log in zip(variants, runs, logs):
        out, err = run.communicate(timeout=200)
        if not out: print(v, err[-200:]); continue
        rev, steps, kept, ns, size = np.loadtxt(log).T
        old = np.diff(size, prepend=0) == 0
        def each(which):
            which = which & (steps == steps[which].max(initial=0))
            return f"{np.median(ns[which] / steps[which]):.0f}" if which.any() else "-"
        print(" ".join(v), each(old & (rev == 0) & (kept <= 4)), each(old & (rev == 0) & (kept >= 12)), each(rev == 1), json.loads(out)["checksum"][:3], flush=True)
