# Predicting capacity

**Problem.** `vodstore plan` must predict the benchmark's capacity within 10%, without a cluster.

The roofline times a constant would be that close for `full` on a large fleet. It would be wrong for exactly the cases that a user
asks about: a fleet whose fastest server is a large reserve, a premiere, a small budget for extra copies. A discrete-event
simulation would need a second implementation of the read path. So the command runs the real planner on constant rates, applies
its proposals at once, and reads the limit from the result: the admission limit with Erlang's B formula for `full`, and the bound
on late starts for fixed probabilities.

Efficiency on `ablation.yaml`, predicted / measured, on quiet 8-core VMs. The searches ended at steps of 0.03 to 0.06.

| Policy | Seed 1 | Seed 2 | Seed 3 | Worst error |
| --- | --- | --- | --- | --- |
| `full` | 0.922 / 0.918 | 0.928 / 0.902 | | 3% |
| `model` | 0.755 / 0.756 | 0.755 / 0.683 | | 11% |
| `least-loaded` | 0.872 / 0.895 | 0.865 / 0.909 | 0.904 / 0.917 | 5%, fitted |
| `read-all` | 0.774 / 0.799 | 0.768 / 0.760 | 0.803 / 0.745 | 8%, fitted |
| `uniform` | 0.358 / 0.362 | 0.445 / 0.309 | 0.405 / 0.403 | **44%** |
| `static` | 0.275 / 0.349 | 0.360 / 0.413 | 0.342 / 0.374 | **21%** |

For `full` on other fleets, against the highest efficiency that passed: `unequal` 0.973 / 0.973 and 0.963, `very-unequal`
0.937 / 0.944, `premiere` 0.959 / 0.936.

The model has nothing to say about `least-loaded` and `read-all`, so their two constants were fitted to these same runs; the first
guess, 0.93 for both, was off by up to 15%. `uniform` and `static` are limited by whichever slow server happens to hold the most
popular videos. The prediction draws its own placement, so it matches their average (0.40 / 0.36 and 0.33 / 0.38) better than any one run.

So for policies without moves the command now draws up to 41 placements, and prints their median and range. On `unequal.yaml`
90% of them give 0.41 to 0.49 for `uniform`, and 0.35 to 0.45 for `static`: most of the error was the spread of the trials themselves.

## Hard disks

The planner's balance says little here: capacity follows from the disk time of a viewer. The simulator needs minutes, and cannot
hold 40 million videos. So the command samples 4,000 sessions, cuts them into windows with the production rule at the allowance that
fills the memory, and takes the hit ratio from the Zipf distribution. `full-peak.yaml` takes under a second.

| Viewers per disk | Predicted | Highest real pass (busy fraction) |
| --- | --- | --- |
| `hard-disk.yaml` | 142 | 147 (0.98) |
| `hard-disk-ladder.yaml` | 93 | 81 (0.90) |
| `hard-disk-cached.yaml` | 173 | 159 |
| `hard-disk-node-cached.yaml` | 174 | 150 (0.92) |
| `hard-disk-flash.yaml` | 248 | 224 (0.93) |

The factor 0.92 was fitted to an earlier pass at 141; the other constants are estimates. The passes are lower bounds, not ends of a search, so the
overestimates are at most 9 to 16%. The prediction assumes warm caches, which a trial of three minutes does not have.
