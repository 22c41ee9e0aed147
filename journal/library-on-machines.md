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

## 225 servers with all five faults

The earlier trials of this size lacked the power loss and failed the replicas' audit, so `78c9312` got a fresh set-up. It had 40 storage machines of 2 cores
in 20 zones, 12 gateways and 4 generators of 7 cores, and 3 machines of 6 for the metadata and the controllers. A machine is thus 2.5% of the disks,
against 1.7% at full size. It was partitioned a second before its power loss, so that its peers received no resets.

### Set-up

- Uploads took 90 s, and replicas 5.5 minutes with saturated storage machines. Two of three upload shards had to be repeated: the read of a request body
  timed out while TCP was retransmitting heavily. The gateway answers that with HTTP 400, which the client does not retry.
- `--extra-copy-fraction 0.228` gave replicas of 4.39% of the library. Wrong guess: that 0.224 would give 4.1%. It gave 3.60%, and the trial ran with that.
- Flash spent its daily write limit during the set-up, with 7% of its assigned bytes missing. After it was emptied, the set-up succeeded. The replicas then
  changed again, so the trial ran with 8% missing.

### First trial: passed

| Window | Fault | Viewers | p99 start | p99 seek |
| --- | --- | --- | --- | --- |
| Paused server | 30 s | 38,700 | 0.46 s | 0.35 s |
| Power loss | 6 servers, for 40 s | 39,700 | 0.49 s | 0.38 s |
| Killed gateway | 30 s; ejected after 4 s | 40,800 | 0.44 s | 0.35 s |
| Killed controller | The leader | 41,800 | 0.47 s | 0.37 s |
| Restarted zone | 12 servers, started again after 2 s | 43,000 | 0.54 s | 0.41 s |
| Peak | | 43,600 | 0.48 s | 0.33 s |

None of the 69,700 starts was refused, nobody stalled, and all 4.1 million segments were correct. The replicas ended at 3.60%, and served 77% of the objects
that the gateways fetched. Flash served 26% of the bytes. The disks were 82% busy, and 95% just after the power loss and the zone's restart.
After that restart, 216 requests reached the players' timeout of 10 s, which their buffers covered. The generators' scheduling lag had a p99 of 2 ms.

`playback.viewers` in the status was too high: 41,000 with 37,700 playing, 67,000 with 43,300, and 76,000 just after the failover. That was not investigated.

### Second trial: failed

It began 44 s after the first one ended, with restarted gateways but the same controllers. Its power loss lasted 115 s, so that repairs began.
It ran 100 s longer, in which a gateway restarted every 8 s.

| Seconds of the measurement | Viewers | Disks busy | Result |
| --- | --- | --- | --- |
| Warm-up | up to 27,400 | 41-73% | 17,905 starts failed |
| 0 to 138: pause, power loss, killed gateway | 21,000-25,400 | 37-58% | **18,969 refusals** |
| 138 to 300: repairs, killed controller, restarted zone | up to 35,000 | about 65% | No refusal |
| 300 to 400: rolling restart of the gateways | 36,600 | about 72% | No refusal; p99 start 0.54 s |

Nobody stalled, all 4.0 million segments were correct, and the replicas grew from 3.89 to 4.85%.

The refusals ended 318 s after the first audience had left. The controller counts a burst of departures as paused viewers, and keeps their capacity for 5 minutes,
so that is the probable cause. No further trial confirmed it. Wrong guess: that restarting the gateways would discard that audience.
A real audience that leaves together could keep the next one out in the same way. Viewers who reach the end of their video do not count as paused.
Between trials, restart the controllers too, or wait 6 minutes. A rolling restart at 194 viewers for each disk remains unmeasured on these machines.

### The gateway that stopped answering

It was not reproduced. Each gateway's `/readyz` was polled every second, and its slowest answer in both trials took 0.17 s.
An untested hypothesis is the limit of 20,000 open files on these VMs, where the shipped unit sets 1,048,576. A gateway used up to 2,900 here.

A trial of `c93cd3e` with 18 servers on 3 machines lost a third of its disks for 40 s, at 150 viewers for each. Its gateways kept answering too.
It refused starts until 30 s after the machine's return, and 103 of 2,852 viewers stalled, for a stall ratio of 0.07% in that window.
