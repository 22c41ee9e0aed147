# A simulator around the production code

**Problem.** Admission was tested on a fluid model without queues, against bounds on utilization that were loosened twice. Five of
twelve drastic mutations survived. A real trial takes minutes and covers one case.

| Option | Verdict |
| --- | --- |
| Whole processes on a fake clock and network | Not built: etcd, TLS and goroutine scheduling are neither fast nor deterministic. |
| A separate model, like `disksim` | Tests a design, and not the code. |
| **One event loop that calls the production decision code** (chosen) | It reads the benchmark's scenarios, plays the same sessions, and returns the same report. |

Only the glue is a second implementation: the player, the read's state machine and the gateway cache. The network and the processors
take no time, feedback is never stale, and there are no manifests, uploads, flash or repairs.

The first 120 random overloads broke P4 in 24 cases, by up to 38%, after every hand-written scenario had passed.
[admission.md](admission.md) has the causes. Now none of 400 exceeds 1%, and 17 exceed 0.1%. Their fleets carry only about 50 to 150
uncached viewers, so one viewer too many is 1 to 2%. Surges in the test last a minute, which keeps it near a second for each case.

| Against a real cluster | Simulated | Real |
| --- | --- | --- |
| `hard-disk.yaml`, viewers per disk at the admission limit | 155 | 149 |
| `hard-disk-surge.yaml`, viewers admitted | 2,660 | 2,510 |
| `overload-films.yaml`, efficiency in the pause | 0.94 | 0.91-0.94 |

The commits of the two columns differ slightly. The simulator is optimistic by 0 to 6%.

It misses the aim of an hour of 100 disks in a minute. On a loaded machine, 20 minutes of 16 servers and 500 viewers take 11 s, and
7 minutes of 48 hard disks and 7,000 viewers take 2 minutes. Over half of that is the production planner and service-time fit.
