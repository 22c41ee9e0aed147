# Gateways of unequal speed

**Problem.** [Three runs on many machines](where-the-time-goes.md) failed because every gateway got an equal share of the work, and the slowest refused starts that others could take.

`scenarios/unequal-gateways.yaml` shows that on one machine. Two gateways have a CPU each, two share one, and each request reaches any of them. 4,200 viewers need 1.8 of the 3 CPUs.
The machine was shared, and the same load took between 1.0 and 2.2 CPUs in different runs, so only large differences count.

## What can move

A forwarded request has two parts. The owner's, about 40% with scaled bytes, can move to any gateway. The sender's can be moved only by the balancer, and at real sizes it is nearly all of the work.

| Option | Outcome |
| --- | --- |
| An overloaded owner declines each request | The former rule. Every declined request made another gateway open the version and read without a window. Removed for CPU time. |
| **A busier gateway passes starts to a peer** | Chosen. It costs the disks nothing, but acts only as fast as viewers leave. |
| **A much slower gateway leaves running streams to their successors** | Chosen, for steal time. It publishes one number, the lowest rank that it keeps, so all senders agree without a table. Each move reads a manifest. |
| **nginx repeats a start with another key** | Chosen for balancers with affinity, where passing the start would leave the bytes on the full gateway. |
| A weight for the balancer (ORCA, an agent check) | Not built. Every common balancer has a least-requests rule, which needs no report. |
| A busy sender has the owner relay the bytes | Not built. It would help only with scaled bytes: the sender still receives and sends each of them. |
| CPU utilization as the measure | Not built. It misses steal time, quotas and other processes, which the wake-up delay includes. |

Reports travel in the headers of forwarded requests and their responses, so an idle tier exchanges nothing. A peer's refusal for lack of disks is final, because a second draw would admit more than the plan's fraction.

## Results

| Code | Balancer | Fault | Refused | p99 start, s |
| --- | --- | --- | --- | --- |
| 58e9c4b3 | Uniform | | 213 | 39% late |
| 58e9c4b3 | Least requests | | 312 | 68% late, on a slow host |
| With ownership by load | Uniform | | 0; 0; 0 | 0.43; 0.53; 0.57 |
| The same | Uniform | A fast gateway loses two thirds of its time for 20 s | 11 | 19% late, no stall |
| The same | Least requests | The same | 0 | 0.12, on a fast host |

The least-requests rule is a change of the load generator, and no gain of the product. Passing starts and leaving streams were not measured separately. Without a fault, only starts were passed in the one run that was sampled.

## What failed

- **The first version broke P4.** A gateway refused only after 5 s of uninterrupted delay, and then by its own limit. Offloading had made room under that limit, and a fast peer kept admitting streams whose
  requests came back through the slow gateways. Now a gateway that stays overloaded refuses, unless at most a fifth of the tier is. So few would hardly lower their load by refusing, and they become unready.

  | `overload-unequal-gateways.yaml`, one run each | Viewers at the end | Stall ratio |
  | --- | --- | --- |
  | 58e9c4b3 | 3,500 | 0.08% |
  | The first version, with no start during a saturation | 4,500 | 1.6% |
  | e840eb52 | 4,500 | 0.23% |

- Rates averaged over 1 s took a burst of forwarded requests for a balancer without affinity, and then passed starts that nginx had sent. They now cover 10 s, and a start with a balancer key is never passed.
- Uploads that saturated a gateway left its admission limit near zero, which then doubled only every few minutes. A saturation at under half of the usual throughput is now forgotten sooner.

## The cost of a request

In a profile, system calls took 22%, CBOR 11%, and the rest was flat. A ladder's audio is now relayed, which removes half of the orders, and an order's lists are byte strings.
Together that lowered the gateways' CPU time from 2.7 to 2.5 times the generator's, in two runs against one. The two were not measured separately.

- Not adopted: relaying every object below 128 KiB. It would relay all video of a scaled trial, which would then no longer test the path that real segments take.
- Not built: forwarding on the multiplexed read connections. By the profile it might save a fifth. But the HTTP path would have to stay for v0.7.0 and for large bodies, and queries cannot be cancelled.

## The last 13 refusals at full size

With this design, [the full peak](peak-on-machines.md) refused 13 starts, all for lack of a video's own headroom. Eleven had arrived in the premiere's first second and one in the next. The last came a second after the controller was killed.
The run recorded no budgets, so these causes come from reading and unit tests, and the fixes have not run on many machines.

A gateway may spend its share of a video's headroom, or three standard deviations more than the starts that the plan expects there. With 100 gateways the share is a few starts, so the second rule matters.

- Until the first report, the plan expected no start of the premiere, and chance alone took some gateways beyond their share. It now expects the announced rate within 5 s of the start.
- The expected starts were those of 1.25 s, however long the next plan took. They now grow with the plan's age.

Both stop at the headroom, so an exaggerated announcement refuses nothing.
