# What the fixes since v0.6.0 cost

v0.6.0 and the later commit ran alternately, three times each, on an otherwise idle machine with 32 cores. Nothing was tuned.

| Figure | v0.6.0 | Later | Commit |
| --- | --- | --- | --- |
| Playing viewers for each disk on `hard-disk-library.yaml`, seeds 8101 to 8103 | 142+, 143, 145+ | 117+, 120+, 118 | `7f4c0bc` |
| Upload of a 64 KiB package, median of 300, in ms | 23.5, 24.6, 22.7 | 30.2, 26.7, 23.5 | `0e8d33d` |
| Lookup, in ms | 3.2, 3.2, 3.0 | 3.5, 3.3, 2.9 | `0e8d33d` |
| Delete, in ms | 13.6, 13.6, 12.6 | 16.7, 14.9, 12.9 | `0e8d33d` |
| `BenchmarkRebuild` with 100,000 records, in s | 50.2, 45.0, 44.8 | 35.2, 32.4, 33.1 | `704c960` |
| The same | 21.7, 21.0, 21.1 | 21.3, 21.6, 21.5 | `5dd019f` |
| The same with a backup | 20.4, 20.3, 20.2 | 6.6, 6.4, 6.4 | `5dd019f` |
| The upload, in ms | 18.0, 16.1, 17.9 | 20.2, 19.5, 20.6 | `5dd019f` |

A `+` means that no tried load failed. The lost capacity is about that of the default admission reserve. The requests were sequential, to 12 storage nodes and 3 metadata members.
The first two later runs of those waited longer for the host's processors than any other, so their difference is uncertain.
The rebuild's gain at `704c960` is unexplained: the comparisons before and after it gave 21 to 24 s for both.
