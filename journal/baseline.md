# Baseline

The tag `v0.1.0` is commit `55c58ab`, the first with MP4 ingest and the player tests. The figures below were measured on the
slightly earlier `1a5dde0754ad`, with a warm-up of 15 s.

`vodstore bench scenarios/unequal.yaml --policy P --load L --seed S --temp-dir /dev/shm`, with `GOMAXPROCS=2`, seeds 101 to 103.
48 storage processes (5 to 20 ms, 1% x 400 ms hiccups), 480 videos, Zipf 0.8, 2 gateways, no cache; the roofline is 394
segments/s or 1,575 paced viewers. One otherwise idle 32-core AMD EPYC VM ran 9 or 13 trials at once; the generator's worst
scheduling lag was 42 ms. Each trial measures 45 s, so it has only 50 to 180 starts and its p99 is nearly its maximum.

## p99 startup in seconds, for the three seeds

Bold fails. "never" is a refused or unfinished start. No trial delivered an incorrect byte.

| Policy | Load | 101 | 102 | 103 |
| --- | --- | --- | --- | --- |
| `static` | 0.34 | 1.17 | 1.01 | 1.30 |
| | 0.40 | 1.98 | 1.48 | 1.24 |
| | 0.46 | 2.00 | 1.92 | **never** |
| `uniform` | 0.42 | 1.69 | 0.92 | 1.33 |
| | 0.48 | 1.64 | 1.07 | 1.79 |
| | 0.54 | **5.19** | **never** | **never** |
| `model` | 0.60 | 1.09 | **2.30** | 1.26 |
| | 0.66 | 1.65 | 1.57 | **3.85** |
| | 0.72 | **2.44** | **5.51** | **2.89** |
| | 0.84 | **4.17** | **3.10** | **3.93** |
| `read-all` | 0.80 (highest tried) | 1.08 | 0.49 | 0.40 |
| `least-loaded` | 0.88 (highest tried) | 0.96 | 0.84 | 1.08 |
| `full` | 0.88 | 0.41 | 0.48 | 0.38 |
| | 0.93 | 0.39 | **never** (18 refusals) | 0.38 |
| | 0.98 | **never** | **never** | **never** |

## `model` against `uniform`

`uniform` saturates its slowest server: at load 0.54 it delivers only 0.49 to 0.51, and its queues grow without limit. `model`
delivers all of 0.84, and passes 0.60 or 0.66 on every seed, 1.25 to 1.4 times the 0.48 of `uniform`. That is below the
simulated 0.78, and not monotonic: seed 102 failed at 0.60 and passed at 0.66.

## Estimator

Absolute error against the injected values over 48 servers, range over all 66 trials:

| Parameter | Median server | Worst server |
| --- | --- | --- |
| Shift | under 1% | 0 to 2% |
| Exponential mean | 1 to 2% | 3 to 10% |
| Mean, hiccups included | 2 to 5% | 9 to 28% |

The two parameters of the model are within 10% on every server. The mean is not: hiccups are up to 44% of it, and a
trial gives a server only 15 to 65 of them. The set-up adds about 200 more, but this commit's estimator discards them: the last
operations of a many-channel burst to complete are its slowest, which it takes for a change of distribution. That was found
later. It also made the placement weights wrong, which may explain the noise in `model`.

## Measured P(segment latency > x) beside the bound

| Policy, load | x | 101 | 102 | 103 |
| --- | --- | --- | --- | --- |
| `uniform`, 0.42 | 1 s | 0.034 / 0.24 | 0.002 / 0.041 | 0.016 / 0.085 |
| | 2 s | 0 / 0.077 | 0 / 0.00075 | 0 / 0.0072 |
| `model`, 0.60 | 1 s | 0.056 / 0.12 | 0.13 / 0.19 | 0.054 / 0.10 |
| | 2 s | 0 / 0.0025 | **0.049 / 0.0091** | 0 / 0.0017 |
| `model`, 0.72 | 1 s | 0.17 / 0.47 | 0.22 / 0.50 | 0.21 / 0.40 |
| | 2 s | 0.006 / 0.038 | 0.042 / 0.052 | 0.014 / 0.026 |

The bound held at 1 s in all 39 trials of `static`, `uniform` and `model`. At 2 s it was exceeded in 3 of the 15 `model` trials
(also 0.13 / 0.11 and 0.097 / 0.015). It bounds a long-run probability, and one server's cluster of hiccups delays several
percent of a 45 s trial's segments, so a short trial cannot refute it; the 15 trials average 0.090 against 0.18.
