# Import plans

## Problem

`import` grouped keys, derived IDs and transferred titles in one pass. Five open bugs came from that: a dry run differed from the real run, a title could get a second ID that a takedown missed,
the files of a deleted package came back without the work directory, and a package that was still being written was stored in pieces. Each earlier patch had added a guess.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| Format | CSV with a row for each key. Sorting or truncating it splits a title silently, and spreadsheets change sizes and ETags. | JSON Lines, with a whole title and the version in each line. Unknown fields are errors, so an older release never drops what a later one added. |
| Collisions | Streaming into the transfer, where the first key wins by a race. A map of 40 million IDs. | The plan is written to a file first, and a sorted list of 8-byte hashes finds the shared IDs. The first upload waits for the whole listing. |
| A playlist whose derived ID changes | Storing it again, with checks of its other IDs. No commit can have a condition on another shard. | It keeps its first ID. The alias checks, and the emulation of v0.6.0's grouping, are gone. |
| A new title that contains stored videos | `review`. It was built first, and is simpler: no file is ever stored twice. But 8 of 18 orders of real writers then ended with a blocked package. | Store it, report the parts as `superseded`, and check them before and after the commit. |
| Receipts of v0.6.0 | Downloading the stored archive to identify its playlist. | They prove a skip or a delete, and allow no replacement. |

## Where membership is recorded

| Option | Outcome |
| --- | --- |
| Hashes in the deletion record | A delete would have to read the manifest, which lacks the keys, and a new title could not find the record without a scan. |
| List the deletions that no current title explains | It needs no new state, but any deleted upload makes every new title at the top of a bucket ambiguous. |
| A catalog key for each playlist | About 13 keys for each package, beside one record. |
| **One origin for each package whose files do not follow from its ID** | Chosen. It is filed under the package's directory, so a plan reads each directory once. A package with a generic playlist in its own directory, and a single file, need none. |

An origin is written before the commit and never expires. It has no marker: after a rebuild without a backup, the receipts remain, and without both, the names.

## Packages in progress

Nine outputs of ffmpeg and Shaka Packager were written to MinIO in two orders, by name and by time, with an import after each object.

| Design | Orders, of 18, in which a rendition or segment became a video |
| --- | --- |
| v0.7.0, dry runs, an object every 2 s | 12 |
| Names and timestamps only, real imports | 8 |
| Also waiting until the directory is quiet for 10 s, dry runs, an object every 2 s | 0; 3 still listed init segments, which a gateway refuses, and which are now recognized by name |

My guess that names would suffice was wrong: `english.m3u8`, `0/index.m3u8` and `v1/index.m3u8` are renditions here and titles elsewhere. Names remain for a writer that has crashed, which no wait detects.
Refusing every media playlist without a multivariant one would be exact, but that is ffmpeg's default output. A minimum age was rejected too: a rendition of a long film is minutes old before its siblings are complete, and
every fresh title would fail once. The clock only delays a decision here, and a wrong clock costs that protection.

In four orders an early import stores the whole title from its MPD or multivariant playlist, before the other one is complete. `--replace` completes it.

## Scale

`import plan` against a generated listing, on 6 cores that other tests saturated, one run each:

| Source | Time | CPU | Peak memory | Plan |
| --- | --- | --- | --- | --- |
| 100,000 files | 14 s | 25 s | 78 MB | 26 MB |
| 2 million files | 349 s | 431 s | 123 MB | 537 MB |
| 4,000 packages, 4 million keys | 266 s | 210 s | 164 MB | 508 MB |

Extrapolated, not run: 40 million files take 2 hours, 1 GB of memory and 11 GB of disk on one machine.

At first, 100,000 files took 35 s and 100 packages 13 s of CPU, mostly to open a receipt partition for each segment and directory. Caching and one open for each partition gave 14 s and 6 s.

## Found by a model-run review

- A saved plan stored a title that a later import had stored, and an operator deleted, under another ID. Applying now repeats the search for owners, without the guesses by name, and only to omit.
- Names refused old, complete titles for good, such as `news/20-00.ts` and `intro/720p/index.m3u8`. Those names now count for 24 hours.
- An MPD of another title was served beside the playlist, and a longer title one level deeper was no candidate.

## Against v0.7.0

The two commands alternated against a generated bucket and 12 local storage nodes, three runs each, on 6 cores shared with other tests. Wall times vary with that load; CPU times are steadier.

| Run | v0.7.0 | With plans |
| --- | --- | --- |
| Import of 2,000 files of 4.5 kB | 45-58 s, 9.9-10.8 s of CPU, 47 MB | 42-65 s, 9.2-10.5 s of CPU, 49 MB |
| The same again | 2.7-3.8 s | 1.6-4.0 s |
| Dry run of 1,000 packages with 1 million keys | 59-65 s, 94-96 s of CPU, 121 MB | 26-49 s, 40-48 s of CPU, 133 MB |
| `import plan` of those, and of 1 million files (one run each) | | 22 s and 131 MB; 124 s and 94 MB |

The worst gap was a dry run of new files: 51 s of CPU against 35 s for 30,000, because applying repeated the search for owners. It now does so only for a saved plan, which gave 8.3 s against 11.3 s for 10,000 (one run each).
That let a plain import miss a takedown under another ID, if another run stored that ID meanwhile: `TestConcurrentImports` showed it with one work directory and with two.
Only a dry run now skips the search. Every upload has it before the transfer, and again after the commit, which it undoes, because a commit can have no condition on another ID.
The second search reads the origins again. A directory's listing stays valid for 1 ms for each origin, or 100,000 packages in one directory would each read all the others.

## Origins of all titles

Receipts and origins were written only where a file's name did not lead to its ID. That depends on the flags, on the source directory and on unrelated playlists, so five bugs revived takedowns.
Now every title has an origin and an entry in the index of the receipts, both found by the S3 URL alone, up to the bucket's root.

- The origin of a single file is filed under the file's own URL, so no listing grows with a flat library.
- `entries` also names the S3 server, because two servers can have the same URL. A new field would be refused by a gateway of v0.8.0 during an upgrade.
- A video that other flags imported may be copied while it is available without an end. After a delete, a withdrawal or a period, its files are omitted.
- The first import indexes the receipts of v0.8.0. The next one with the same flags adds their origins; until then, an import without the work directory has only the guesses by name.

The cost is one catalog key, one request and one index write for each title, and up to three listings for each new file. Origins never expire.
Importing 600 small files took 12.2 and 13.5 s, against 10.1 s twice with v0.8.0, on 3 cores.
