# Ladders on capped disks and on 1,800 servers

Every trial here ran once, on VMs whose traffic passes through tunnels and whose processors differ by up to a factor of 2.

## Capped disks

`library-capped-disks.yaml` ran on 24 one-core VMs, capped at 40 operations and 100 MiB a second, with 6 gateways. Each trial
restarted the cluster with empty caches. The 130 videos are equally popular, so the replicas are those without history.

| Order | Build | Offered; playing | Reads a second | Result |
| --- | --- | --- | --- | --- |
| 1 | `b4997c7`, any gateway | 48; 38 | 24.1 | Failed: 4% stall ratio |
| 2 | `a4af35a` | 42; 40 | 18.0 | Passed |
| 3 | `86dacd0` | 48; 49 | 19.2 | Passed |
| 4 | `a4af35a` | 48; 48 | 21.2 | The measurement passed, after 121 refusals in the warm-up |
| 5 | `86dacd0` | 70; 68 | 23.0 | Passed |
| 6 | `a4af35a` | 62; 62 | 23.6 | Passed |
| 7 | `86dacd0` | 62; 62 | 21.1 | Passed |
| 8 | `86dacd0`, arrivals quadruple for 4 minutes | 36; up to 92 | 38.0 | 2,050 refusals, stall ratio 0.0001% |
| 9 | `a4af35a` | 82; 79 | 37.6 | Passed |
| 10 | `86dacd0` | 82; 77 | 38.6 | **Failed: 79 refusals** |
| 11 | `11ad9b8` on the gateways and the controller | 82; 79 | 27.3 | Passed, after 116 refusals in the first 22 s |

**Trial 1 did not measure the disks.** Forwarding doubled the traffic on links that carry about 250 MB/s, a sixth of the forwarded
requests timed out, and each was read again. Little memory was also left for the executables' pages. Relays now end only without
progress ([stream-owners.md](stream-owners.md)), but that was not tried here: the later trials kept each viewer on one gateway.

**Trial 10 was worse than the release.** The first guess was the disk model under a token bucket. The counters of one gateway showed
5.6 reports for each object, so its windows had one block. Its link was saturated, and reports missed their timeout of 300 ms. A node
that has not reported counted as having no memory for windows. So a slow network multiplied the disk operations, in both builds. The
window now follows the nodes that did report, and a read with slack waits up to 2 s. That removed 29% of the reads.
Wrong guess: that late reports had also lowered the replicas' share from 60% to 38%. It stayed at 38%, and is unexplained.

The gateways' links limit trials 9 to 11, so the capacity with replicas is not known. At equal loads they save a tenth of the reads.
That is much less than on emulated disks: there is no popularity to exploit, and the block layer splits a replica's long window.

## 225 servers

`library-peak-eighth.yaml` ran four times on one set-up of 31 VMs. Each had the paused server, the killed gateway and controller,
and the restart of one of 12 zones. None had the power loss.

| Commit | Refusals after the controller's kill | Other windows | Replicas, of the library's bytes |
| --- | --- | --- | --- |
| `9b50b93`, three of four generators | 2,069 | Passed | not audited |
| With `66fe936` | 1,525 | Passed | 6.0% |
| With `9ac1040` | 423 | Passed | 7.4% |
| `268ff82` | 0 | Passed | 8.2% |

No viewer stalled in any of them. A new leader calibrated its forecast from the first gateways that answered against the busy time of
all disks, and overestimated the load by a quarter for 15 s. Wrong guess: that it had loaded too few placements.

The replicas began within 5%, and their size in the sample stayed at 24 to 25%. Live views moved them to the sample's rare videos,
which weigh most in the library, so these trials fail the budget's audit. Disk time fell by 4% over them.

## 1,800 servers

`library-full-peak.yaml` ran on 60 storage machines of 7 cores, 100 gateways of 6, 24 generators, 5 metadata members and 2 controllers.
Gateways were `e68524d`, and the other roles `11ad9b8`. The set-up was stopped with 52 of 54 GB of replicas built. The missing ones
were the rare videos', so the replicas were 2.9% of the library, and served 60% of the objects instead of 83%. The disks were 91% busy.

Just before, every gateway machine sent 64-byte requests for 600-byte answers to all storage machines, which were still building replicas.
The figures average 69 machines. The trial needs about 15,000 calls a second on each gateway, with its HTTP requests.

| Calls a second | 12 gateways: median; p99 | 100 gateways: median; p99 |
| --- | --- | --- |
| 7,000 | 1-5; 6-12 ms | 8; 34 ms |
| 21,000 | | 96; 599 ms |
| 28,000 | 4-9; 12-23 ms | |

| Window | Viewers | p99 start of the admitted | Refused | Stalled viewers |
| --- | --- | --- | --- | --- |
| Paused server | 307,000 | 1.4 s | 0 | 0 |
| Power loss | 315,000 | 11 s | 0.2% | 3,941 |
| Killed gateway | 324,000 | 21 s | 0 | 15,475 |
| Killed controller | 329,000 | 21 s | 7.0% | 19,792 |
| Restarted zone | 339,000 | 18 s | 0.6% | 25,628 |
| Peak | 345,000 | unfinished | 0.4% | 20,300 |

All 31 million segments were correct. Nobody stalled from the end of the ramp's first 22 s, in which 55,000 attempts were refused, until after
the power loss. From then on about 1.2% of all requests timed out, while the median segment took 0.13 s. That is one gateway's share. Of the
70 gateways that had taken no uploads, 69 logged nothing and one logged too much to be retrieved. So one gateway probably stopped
answering, and the generators, which have no health checks, kept sending to it. **Why it stopped is not known**, and a fault of the
product is not excluded. TCP round trips were 33 ms at the median before any fault. The refusals after the controller's kill are a second miss.

Next time: retrieve the logs before anything else, finish the set-up, and let the generators eject a gateway as a load balancer does.
