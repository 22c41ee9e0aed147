# Removing the catalog's latency tricks

## Problem

A lookup p99 of 25 ms at 40 million records had justified two tricks ([catalog-read-stalls.md](catalog-read-stalls.md)):

- Members confirmed reads themselves, from a Raft node that they reached through an unsafe pointer into etcd. Linearizability depended on that code.
- Go's collection pacer was off, and a goroutine produced assist credit by exploiting the runtime's accounting.

No viewer needs 25 ms: a start has 2 s. The target became 50 ms when steady and 500 ms during a restart, scan or backup. **`78cd851` is the last
commit with both tricks**, and `c1671be` removed them.

## What remains

Stale-disk safety needs etcd's internals, because a returning member installs another member's database and writes a log for it. That code, the
running server and the scans are now in `etcdadapter`, whose version test fails on another etcd and lists what to check.

The pointer had a second use: proposing an empty entry after a Raft snapshot, when etcd refuses ordinary writes. The exported `Process` method accepts the same proposal.
In a rolling upgrade, old members find no state stream on new ones and use etcd's ReadIndex.

## Measurements

`BenchmarkCatalog` with 2.6 million records in 2 shards, and 3 processors for each process. The versions alternated. Other work kept the 32 cores overloaded,
increasingly so, and the figures say more about that than about the code. The steady phase lasted 20 s and directly followed the bulk load.

| Run | Load average | Steady p99 (ms) | Scan | Backup | Restart | Kill |
| --- | --- | --- | --- | --- | --- | --- |
| `78cd851` | 31 | 32 | 14 | 13 | 47 | 209 |
| `c1671be` | 43 | 51 | 70 | 24 | 53 | 350 |
| `78cd851` | 31 | 45 | 55 | 17 | 38 | 341 |
| `c1671be` | 46 | 79 | 402 | 101 | 25 | 409 |
| `78cd851` | 54 | 83 | 286 | 12,812, and 1,944 lookups failed | 74 | 265 |
| `c1671be` | 76 | 153 | 69 | 37 | 342 | 978 |

The new code was slower when steady in all three pairs, each time under a higher load, and missed 50 ms in all of them. The kill phase is short, so its p99 is the election.

**The target is not confirmed at 40 million records, and the restart is in doubt.** Before the tricks, members with 8 cores had a p99 of 21 to 76 ms when steady and 36 to 86 ms
in restarts at that size ([catalog-tail-latency.md](catalog-tail-latency.md)). Members with 3 cores had 1,152 ms in a restart at 10 million, when both survivors
collected. Give a large catalog 5 members with 8 cores each.
