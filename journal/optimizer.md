# Prices, balance and placement

## The weight between mean and tail

The starting design weighted the two bounds at one deadline, and observed that equal decay rates minimize that sum for any
weight. The weight then has no effect. Here the mean bound is the wait of a viewer with an empty buffer, `sum(load/theta)`, whose
optimum differs: decay rates proportional to the square root of a marginal cost.

The first version used the heavy-traffic limit of that cost. It was wrong at 88% load: weight 0 gave a *higher* mean bound
(166.7) than weight 1 (164.4). The cost is now evaluated at the current decay rate. On 24 unequal servers, half with hiccups:

| Tail weight | Mean bound | Tail bound at 4 s |
| --- | --- | --- |
| 0 | 163.8 | 3.2e-6 |
| 0.5 | 171.4 | 6.7e-7 |
| 1 | 194.4 | 4.0e-7 |

## Checking the model

The reference vectors for the decay rate, tail, probabilities, sampling and prices are reproduced. The vector for whole-video
requests is not, because that model is not implemented: players request one segment at a time. Of the papers only abstracts
and a table of contents could be read. They confirm the objective, and give no figures to compare with.

In Monte Carlo runs of 12 FIFO servers (1 to 8 channels, with and without hiccups, loads 0.3 to 0.85) no bound was exceeded. For
one channel the p99 bound is 1.1 to 1.3 times the measured p99, and the mean bound 1.5 to 2.1 times the mean. Two changes from the
starting design: the mean is the integral of `min(1, S)` instead of `S`, and with several channels the decay rate is also limited
by the hiccup length, without which the factor `M(theta)` makes the bound useless.

## Balance beside prices

Prices move by at most the temperature in each iteration, so they converge slowly on an overloaded set, and they equalize decay
rates, not utilizations. Admission and moves need the best achievable utilization, so they use block coordinate descent on
`sum(load^2/capacity)`. It matches an enumeration of all cuts within 0.5%, and is within 2% after 4 passes on 5,000 videos. The
prices' peak utilization is 0.02 to 0.03 above this optimum.

## Uploads

Successive weighted draws include heavy servers too rarely when 12 of 24 are chosen: about 0.72 for a server whose proportional
share is 0.92 and which needs 0.61 (computed). Popularity noise then leaves fast servers idle. Pareto sampling gives the
proportional share within 1.5%.

## Moves

Simulation of 36 servers from 5 to 60 ms with random placement; peak over mean utilization, 1.32 at the start:

| Payback time, budget | After 150 s | Moves in 150 s, and in the next 100 s |
| --- | --- | --- |
| 300 s, 3% | 1.14 | 20, 1 |
| 1,200 s, 3% | 1.11 | 26, 17 |
| 1,200 s, a third of the spare capacity (chosen) | 1.03 | 55, 2 to 4 |

## What each part gains

[mechanism-gains.md](mechanism-gains.md) compares single loads on `unequal.yaml`. These are capacity searches on the more unequal
`ablation.yaml` (32 servers, 8 to 40 ms), 7 trials at once on an 8-core VM. A step of the search is 0.03, one trial has about 240
starts, and placement is not seeded, so differences under 0.05 are noise. Efficiency for seeds 1 and 2:

| Added to rate-proportional reads | Efficiency | Gain |
| --- | --- | --- |
| nothing | 0.565, 0.649 | |
| prices | 0.752 (the search's limit), 0.686 | about 0.1 |
| placement | 0.531, 0.599 | a small loss |
| moves | 0.647, 0.604 | nothing |
| extra copies | 0.651, 0.649 | nothing |
| `model`: prices, placement, moves | 0.756 (limit), 0.683 | nothing over prices |
| `model,extra-copies` | 0.757 (limit), 0.759 | perhaps 0.04 |

| Removed from `full` | Efficiency | Loss |
| --- | --- | --- |
| nothing | 0.918 (limit), 0.902 | |
| prices | 0.915 (limit), 0.948 | nothing |
| placement | 0.878, 0.900 | about 0.02 |
| moves | 0.874, 0.948 | nothing |
| extra copies | 0.914 (limit), 0.900 | nothing |
| all four | 0.819, 0.861 | about 0.07 |
| admission | 0.915 (limit), 0.988 (limit) | a gain, at the price of P4 |

With feedback the prices gain nothing. Placement, moves and extra copies each cover for the others; without all of them the
reserve for a pause is reached earlier. Seed 2 of `full` includes a trial with a bad placement from a fault in the set-up, since
fixed. Six repeats of its load 0.91 on an overloaded VM delivered 0.90 to 0.93, five of them with 3 to 9 refusals, and a single
trial of seed 3 refused 4 of 239 starts at 0.89. So on this fleet, whose fastest server is 6% of it, the capacity is about 0.89 to 0.92.

## The rules after v0.7.0

Each disk fits a model to its operations: a fixed time, an exponential part, occasional hiccups, and the transfer of the bytes. A server's
**channels** are its concurrent operations. In this section, load is in mean operations per second.

Video `i` has `r_i` reads per second, and reads from server `j` with probability `pi_ij`, where `sum_j pi_ij = 8`. With `M`
the moment generating function of an operation's time, on `c` channels:

```
load_j  = sum_i r_i * pi_ij
C(t)    = t / (M(t/c) - 1)                 effective capacity
theta_j : C_j(theta_j) = load_j            decay rate of the server's queue
S_i(x)  = sum_j pi_ij * min(1, M_j(theta_j) * exp(-theta_j * x))       >= P(segment latency > x)
```

This is Kingman's bound for each queue, with a union bound over the 8 reads. For `L` segments, a start is late with a
probability of at most `S(2)`, a playback stalls with at most `L * S(4)`, and its mean stall is at most `L` times the integral
of `S` from 4 s. The bounds are theorems only for Poisson arrivals, one FIFO channel and fixed probabilities. The method follows
Al-Abbasi and Aggarwal ([arXiv:1703.08348](https://arxiv.org/abs/1703.08348)). `vodstore info ID` shows a video's bounds.

At the optimum, all servers that a video can trade between have the same marginal cost. A **price** is its logarithm:

```
price_j  = -asinh(theta_j / scale_j)   below capacity,     10 * ln(load_j / C_j(0))   above it
scale_j  ~ (theta_j + load_j / |C_j'(theta_j)|) ^ ((1 - tail weight) / 2)
pi_if    = min(1, z_i * sum of exp(-price / 0.1) over fragment f's copies),    z_i such that the sum is 8
```

The controller's `--tail-weight` (0.5) minimizes the mean bound at 0, and the tail bound at 1.

| Decision | Rule |
| --- | --- |
| Upload | Servers are drawn by speed, load and free space. |
| Move | A video that is confined to busy servers for 30 s moves its least read fragment to an idle one, if that repays its disk time in 20 minutes. |
| Extra copies | A video gets them when it needs a quarter of its 12 disks: now, by its growth, or by an announcement. It is cut into chunks whose copies go to different servers, up to 240 s ahead of the viewers. |
| Budget | Copies use 2 to 10% of the disk time, except for those that a crowd is about to need. Extra copies take at most `--extra-copy-fraction` (0.05) of the stored bytes, and are removed 30 s after their last need. |

With only a few videos, that fraction cannot cover a crowd. Raise it, or use the gateway cache.
