# What the hard-disk runs found

[hard-disk-workload](hard-disk-workload.md) has the workload and the baseline, and [the figures](figures-v0.7.0.md) the final results.
Numbers are playing viewers for each disk, from single runs with seed 1 or 2.

## Emulated disks

| Commit | `hard-disk` | Ladder | Other results |
| --- | --- | --- | --- |
| `19730c2`, the first windows | 109, disks 78% busy | | Without admission, 110 collapsed: requests timed out and were repeated, and the disks read 1.45 bytes for each delivered one |
| `6263e7b` | 125 | 56 admitted | |
| `6cf9d28` | 136 | 64; 76 at a scale of 3/1,000 | Windows on the gateways alone admitted 69; half on each side passed 125 |
| `2c49a3b` | | | The faults and 8 disks for each server passed at 120. `crowd`, `premiere`, `mixed` and `unequal` refused starts that v0.4.0 admits |
| `00547fb` | 132 for 15 minutes | | Flash 224; `least-loaded` 22, and 25 failed |
| `6c80823` | 133 with 16,000 videos | | Windows on the gateways alone collapsed at 130, with 2,130 stalled viewers |
| `a1b8408` | 141 | 69; 81 at 3/1,000 | `least-loaded,windows` 134; cached 159 |
| `975f76f`, `054091d` | 147 | 80; 85 at 3/1,000 | `crowd`, `premiere` and `unequal` pass again. `least-loaded,windows` fails at 138; `full,no-admission` 141; node-cached 162 |
| `24b48db` | 151 | 84 | Cached 169; 140 without `seek_ms` |
| `a0ced79`, three new seeds | 149 to 153 | 83 to 86 | The first ladder trials, at 80, shared their VMs with other trials: scheduling lags of 27, 84 and 149 ms gave p99 starts of 1.9, 2.4 and 3.5 s. Alone, the same seeds gave 0.28, 0.28 and 0.24 s |

The result exceeds the simulation's 117 although it has admission. Pacing reduces the delivered segments from 1.38 to 1.18 for each
played one, and there are 0.75 operations for each instead of 1.3. Seek order is worth about 1% (95% against 96% busy at 141), because queues are short.

**A rolling restart of the storage nodes regressed.** `2c49a3b` passed it at 120 with 8 refusals. `6f0a45f` refused 839 starts at 130, `1c028ce` about 500 at 125, and
`a0ced79` 273 at 120 (seed 7101). Admitted viewers met the stall limits each time. Admission changed in between, but the cause was not isolated, and no lower load was tried.

`unequal` alternated with older releases on seeds 7101 to 7103: `a0ced79` and v0.4.0 both pass a load of 0.96. v0.1.0 (`55c58ab`) passes 0.90, and failed 0.96 on the one seed tried.

## Capped disks

The set-up has 24 machines instead of 16, so that MinIO can form two sets of 8+4.

**The block layer split the windows.** A window of 3.7 MB became 3.6 requests, because a request has at most 254 scatter segments and
the page cache's pages are scattered. That limited a disk to 57 viewers. One read of 4 MiB took 2.1 requests when buffered in fresh memory, 8 with
`O_DIRECT`, and 1 with `O_DIRECT` into huge pages. With the last, requests average 2 MB, and 94 viewers pass. The one-core machines were then up to 85% busy.

**v0.4.0 is erratic below its limit.** Besides the three alternated runs, it passed at 17 but refused starts at 14, 18 and 20. Its disks made 40 reads a second in all of them.

**MinIO delivered 11 to 18 segments a second in all, at any load from 2 to 10.** That is over 50 capped operations for each segment. Reading all of its
metadata beforehand, slowing its scanner and `MINIO_API_ODIRECT=off` did not change it; the final runs had all three. Its page cache shrank to 0.4 GB,
so it probably read each object's directories and `xl.meta` from 12 disks. `/proc/diskstats` showed only half of the cap, which is unexplained.
With all metadata in memory it could reach v0.4.0's 20, so the fair claim is 4 times both, not 30 times MinIO.

## A long tail of ladders

4,700 ladders on 225 disks and 12 gateways (`a1b8408`) read 4.6 bytes for each delivered one, and 42 of 62 viewers were admitted.
The first guess was that a viewer who is balanced for each request makes every gateway read the manifest. But 1,000 ladders on 12 gateways
read only 1.45, and 3,500 read 1.98. The gateway's table of manifests had a fixed 128 MiB, and its frequency filter rejected new entries once full.
`a0ced79` evicts by recency, within the memory budget. With 4,700 ladders on 48 disks and 12 gateways it no longer collapses, but reads 2.3 bytes and admits 52 of 62.
The rest is probably cold manifests, which keep their size at a scale of 1/1,000; a larger scale was not tried with this catalog.

The guess still applies to 100 gateways (calculated): nearly every request of such a viewer would cost a lookup and a manifest read. The full-size
run therefore gave each load generator 4 gateways.

## 1,800 servers

Flash for 1.5% of 40 million videos holds 600,000, which have (5 × 600,000^0.2 − 4.44) / 161.3 = 42% of the starts. The scenario has 150,000 videos;
each of the first 9,000 has the starts of 133 ranks, and flash holds 4,500 of them. At an eighth of the size, the disks read 0.69 bytes for each
delivered one, against 1.13 without flash: a saving of 39%, with the premiere. At full size they read 0.54, a saving of 52%, so that run was easier than production.

The eighth passed with two disks (`23968ad`; the power loss came 16 s late) and with one disk and flash (`00547fb`). The full size (`054091d`) ran on 100 storage
machines of 5 cores, 100 gateways of 4, 25 generators and 5 metadata members, and missed the limits in every window:

| Window | Viewers | Median start; p99 of the admitted | Refused | Stalled viewers |
| --- | --- | --- | --- | --- |
| Paused server | 307,000 | 0.32 s; 4.1 s | 0.6% | 512 |
| Power loss | 314,000 | 0.43 s; 7.1 s | 1.9% | 2,118 |
| Killed gateway | 321,000 | 0.68 s; 10.4 s | 3.0% | 5,198 |
| Killed controller | 328,000 | 0.91 s; 9.5 s | 2.4% | 5,948 |
| Restarted zone | 337,000 | 0.83 s; 10.2 s | 4.4% | 9,140 |
| Peak | 341,000 | 0.82 s; 9.8 s | 5.4% | 5,362 |

All 28 million segments were correct, and the disks were 74% busy. Starts were already late before the first fault. At 305,000 viewers the median TCP round trip
of a gateway was 12 to 73 ms, where an idle tunnel has 2, and the 97th percentile reached 840 ms. Six gateways had 5 to 22% late starts, and most had under 1%.
The tunnel used 1.5 cores on a storage machine. So the network is the likely limit, but this run cannot exclude a fault of the product.
Queries for the blocks' residence add 6 messages to a segment's 8 reads, which is the first thing to reduce. Two disks would not have relieved the network, and were not run.

## Reno against BBR under loss

Two pairs of VMs, 2 ms apart, ran each algorithm once, with an MSS of 1,448 bytes and 32 viewers of 2.5 MB segments. Each run has about 180 segments.

| Loss, each way | Reno: p50; p99, ms | BBR: p50; p99, ms |
| --- | --- | --- |
| 0 | 34-36; 117-153 | 30-53; 113-372 |
| 0.1% | 48-58; 155-185 | 31-50; 178-199 |
| 1% | 95-133; 375-383 | 34-58; 231-265 |

Reno costs about 70 ms for a 4 s segment at 1% loss, and less CPU, so it stays. `ip route replace ... congctl lock bbr` overrides it on a lossy path.
