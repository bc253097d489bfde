"""Fits the effect of each knob, in per cent, on the rows that the load "knobs" has printed into the files named."""
import math
import statistics
import sys

rates: dict[str, list[tuple[set[str], list[float], list[float]]]] = {}
for name in sys.argv[1:]:
    rows = [line.split()[1:] for line in open(name) if line.startswith("row ")]
    for rate in {r[0] for r in rows}:
        own = [r for r in rows if r[0] == rate]
        values = [[max(float(x), 0.01) for x in r[2:]] for r in own]
        for i, r in enumerate(own):
            near = values[max(0, i - 12):i + 13]
            logs = [max(-0.7, min(0.7, math.log(x / statistics.median(n[j] for n in near)))) for j, x in enumerate(values[i])]
            rates.setdefault(rate, []).append((set(r[1].split(";")) - {""}, values[i], logs))
for rate, turns in rates.items():
    levels = sorted(set().union(*(t[0] for t in turns)))
    effects = {level: [] for level in levels}
    for j in range(8):
        left, fit = [t[2][j] for t in turns], dict.fromkeys(levels, 0.0)
        for _ in range(40):
            for level in levels:
                on = [i for i, t in enumerate(turns) if level in t[0]]
                step = sum(left[i] for i in on) / len(on)
                fit[level] += step
                for i in on:
                    left[i] -= step
        for level in levels:
            effects[level].append(100 * math.expm1(fit[level]))
        if j == 1:
            error = 200 * statistics.stdev(left) / math.sqrt(len(left))
    print(f"{rate}/s n={len(turns)} se={error:.1f} cpu p99 get put transfer late:", *(f"{statistics.median(t[1][j] for t in turns):.1f}" for j in range(9)))
    for level in levels[1:]:
        print(level, *(f"{e:+.0f}" for e in effects[level]))
