# Checking the last commit of the bug round

Every run used the product code of `89e04cad`, unless another commit is named. The runs had separate cores of one 32-core machine, and the model test took the idle time of some. All checkers are model-written.

## Results

| Check | Result |
| --- | --- |
| Recorded clients, by a model that wrote no fix: two sites with S3, tus and the loss of unsynced writes; partitions; rebuilds; the history; a standby's purge events | Passed with fresh seeds. An earlier run on `8fe8d636` reported two IDs whose "keys outlast their version". By reading, one is the documented delete of an entry, and the other a write whose outcome the checker did not know. |
| Rolling upgrades from v0.8.0 under load, with either site first and a downgrade; data and backups of the five releases | Passed |
| 351 scripts of the round's and earlier bugs | 347 passed. Two are the open `old_gateway_serves_hidden_files` and `search_matches_other_dropped_letters`. `run_record` models the trash of v0.8.0 and **fails,** also with two needless 503s on saturated cores; its replacement, which another model had checked before one more correction, passed. `repeated_rebuild_skips_partitions` and its replacement in `test/repro` **did not reach their trigger,** because neither saw a rebuild with several partitions. |
| 8,000 model schedules, from seed 100000 | **4 failed:** one as [replaced_fleet_keeps_write_pending](bugs/replaced_fleet_keeps_write_pending.md), and three as [delete_in_rebuild_lists_two_entries](bugs/delete_in_rebuild_lists_two_entries.md) |
| `AllFeatures` for 15 minutes | **Failed** with [three late repairs](bugs/long_fault_run.md#runs) |
| 15 overload scenarios | The highest stall ratio was 0.31%. **Two failed** [other limits](../docs/benchmarks.md#outages-and-overload). Six ran on `594b2935`: `hard-disk`, `failover`, `frequent-seeks`, `viewer-pause`, `rate-limited` and `crowd-disperses`. |
| 20 outage scenarios | **10 failed:** six of the eight hard ones, and `site`, `zone`, `power-loss` and `cdn-cache`. |
| The [soak](../docs/benchmarks.md#soak) | Memory and descriptors were flat. It **failed** its limits on 5 saturated cores. |
| The README's commands from a fresh clone, and from the installed Debian package | The upload played and downloaded identically. No systemd unit was started. |
| `go test ./...` on 2 cores | Not run as a whole, and [two tests can fail](bugs/unreliable_tests.md) |

With the same seed and fewer neighbours, v0.8.0 passed `overload`, `outage-zone` and `outage-site`, and failed `outage-cdn-cache` with 1.22 reads. `outage-zone` had also refused 5 starts on `594b2935`.
These are single runs, but they agree with the lower admission limit below, so the refusals are probably a cost of the round's changes to admission.

**Not checked by a record:** capacity and scale, the results of moves, repairs and caches, media and import, tokens and encryption, monitoring, a standby's lease, and salvage. Their own tests and scripts cover them.

## What the round's fixes cost

Each build ran three times in turn with v0.8.0, on 32 idle cores.

| Measurement | v0.8.0 | Now |
| --- | --- | --- |
| `capacity-library`, 190 viewers a disk offered for 75 s: playing | 188.7, 188.7, 188.7 | 188.7, 186.3, 188.0 |
| Refused starts of 1,978 | 0, 0, 0 | **0, 161, 99** |
| Disk operations; disk ms for a played segment | 0.36-0.37; 20.9-21.1 | 0.41; 20.9-21.1 |
| Largest gateway, MiB | 391-402 | 229-232 |
| CPU ms for 2.5 MB from replicas, HTTPS; HTTP/2 (`536fd4f4`) | 7.6-7.8; 9.0-10.4 | 6.9-9.0; 8.3-9.6 |
| The same from fragments | 7.4-8.5; 9.7-10.0 | 7.6-8.0; 9.3-9.9 |
| CPU ms for 64 kB from replicas | 0.33-0.36; 0.42-0.47 | 0.31-0.34; 0.43-0.50 |

The admission usage was 0.97 to 0.99 against 0.96, so the limit is 1 to 3% lower. Each build's three trials reused its cluster.

## What failed

**Wrong guess:** that a scenario with 1,000 viewers needs little CPU time. Nine at once on 7 cores starved their gateways, and the one that finished, `overload-failover`, had a stall ratio of 18%. With five at once it had 0.0006%. Each needs 0.7 to 1.7 cores.

A refusal of connections by a slow gateway caused three regressions behind nginx, starting with [this one](bugs/consecutive_refusals_eject_all_gateways.md). Undoing it was considered. It stayed, because each fix only makes it refuse less. Its gain was not measured again.

## Leads

Each was seen once or only read, and has no script.

- `bucket discard` right after ffmpeg's exit does not wait for its writes, so some are staged afterwards.
- ffmpeg 5.1 sends a subtitle playlist without its headers, so the manual's command with subtitles commits only with `-http_persistent 1`.
- A view-count file with only a header replaces the counts with none. `--mapping` refuses an extra column.
- `import` with a new prefix and work directory stored deleted videos whose source had changed.
- If a period is extended and its video deleted between two exports, a restore shortens the period again.
- Without members, a file link gets 503 after an overwrite.
- A slow gateway with 160 descriptors kept timing out afterwards.
