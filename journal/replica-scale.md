# A pass over 40 million videos

**Problem.** The passes and the view counts of [read replicas](replica-ranking.md) were designed for 40 million videos, and had run on a few thousand.

Each figure is one run of `go test ./internal/controller/replicas -run '^$' -bench NAME -benchtime 1x -timeout 1h -catalog-size N`, on an AMD EPYC machine
with a load average of 2 to 7 times its cores. Wall times mean little there, so these are CPU times. Memory is with Go's default collector settings.

## The pass

`SyntheticPass` generates 40 million ladders in 16 shards, with 52.7 million replicas on 1,800 servers that have 650 GB of flash each.

| | `9827088` | `408174b` |
| --- | --- | --- |
| Records read by a pass | 80 million | 42.5 million |
| By a new leader's first pass | 120 million | 45 million |
| CPU time of a pass, of which generating the records is about a fifth | 27 minutes | 19 minutes |
| Peak memory | 3.0 GB | 2.0 GB |
| Live heap between passes | 0.52 GB | 0.53 GB |
| Share of the budget in use | 99.0% | 98.8% |

`StoredPass` reads one real shard of 2.5 million records twice. That took 28 µs a record, the metadata member included, which makes 20 minutes for a full pass.
Passes are 11 hours apart, so they take 3% of a core. The time for each record was therefore not optimized.

| Change | Reason |
| --- | --- |
| The ranking reads one shard | A shard is a random sample. Sampling by video had still read and decoded every record. |
| Shards are scanned in turn | All 16 queued for the catalog's 4 scan slots, ahead of any later scan for repairs. It also removes two mutexes. |
| Flash lists have smaller entries, only those near the threshold, and 1.125 times the capacity instead of twice | They were most of the peak. The threshold alone had left it at 2.8 GB. |
| A placement draws 16 servers | It had permuted all 1,800. |
| No tasks while no server has room | Passes followed each other at once, each with half a million tasks that did nothing. |

## The first build (calculated, not run)

The queue holds 524,000 tasks, so an upgraded library fills it 76 times. Each time cost a pass: 152 scans of the catalog. A pass that finds more tasks than fit is
now followed by one refill from each shard, which makes about 11 scans.

Popular videos get their runs first, and the threshold gave them only 5% of their own bytes. It then fell with every pass, so their files were rewritten repeatedly.
A video without runs is now ranked with those of the previous one. With the runs of the most viewed tenth, the threshold is within 10% of the final one.

The build reads 93 million manifests: one for each video's runs, and one for each replica. At two positionings each, that is 21 minutes for each disk, once.
It also commits 145 million catalog transactions. Later passes read no manifest.

## The counts

`ViewCounts`, with 40 million videos, of which the table keeps 33.6 million:

| Step | Before | After |
| --- | --- | --- |
| Loading all counts | 499 s | 248 s |
| Hourly decay | 0.07 s | 0.08 s |
| Saving all pages, without pacing; restoring them | 4.0; 1.4 s | 3.2; 1.4 s |

`slices.MinFunc` took about 40 µs for each row in a full page. A request of 100,000 rows also held the mutex throughout, so gateways' reports waited for
seconds. The mutex is now taken for each row, and the longest wait was 0.05 s. The remaining time is the binary search.

## Left as it is

- A new leader changes no replica until its first pass has ended, after about 20 minutes. Existing ones keep serving.
- A full server drops its replicas in the next pass, up to 2.5 hours later. It has 2% of its bytes free at that point.
