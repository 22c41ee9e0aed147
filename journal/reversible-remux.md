# One stored copy for playback and download

**Problem.** Players need fragmented MP4, `source` must return the uploaded bytes, and a second copy
would double the storage. A 5 GB upload must take under 300 MB, also with hostile sample tables.

All times are from a shared 32-core machine with a load average of 100-260.

## Design

Sample bytes move unchanged into segments. The rest of the file, and a map from source ranges to
segment ranges, go into recipe objects.

| Decision | Alternative | Why |
| --- | --- | --- |
| One recipe for each 64 MiB window, with map and residual together | One map and one residual for the file | A Range request decodes one small object, not 2.3 MB for a film. 64 KiB ranges of a 5.15 GB film took 6-11 ms through a gateway. Windows also keep the copy writers busy during verification |
| Merge the tracks' extents lazily, and ignore one that goes backward | Sort all extents | No list of 4,000,000 extents. An ignored extent is already in the residual, so an odd file costs space, never correctness |
| Assemble blocks of up to 4 MiB, grouped by object | An object cache alone | Any cache thrashes on some interleaving. A block reads each object once at most. Blocks start at the request's size and double |
| Verify with the download's own code, on rebuilt objects | Check each extent while it is copied | That check could not fail. The real one costs two more reads of the spool: remux takes 3.5-3.9 s, against 0.84 s for `cat` |
| Cut at 48 MiB without a keyframe, with a warning | Refuse the file | Memory stays bounded, and the file still plays from the start |
| Own box and EBML readers over an 8 KiB buffer | abema/go-mp4, ebml-go | The limits must be checked before anything is allocated. The libraries were not benchmarked. Codec headers are parsed by mediacommon |

## Memory

Peak RSS of `BenchmarkRemuxAtLimits` and `BenchmarkRemuxFilm`, one run each:

| Input | Lists grown by `append` | Counted first, recipe buffers reused |
| --- | --- | --- |
| 2-hour film | 91 MiB | 58 MiB |
| 4,000,000 samples and 48 MiB segments | 209 MiB | 211 MiB |
| 4,000,000 samples, fragmented | 323 MiB | 118 MiB |
| 4,000,000 samples, Matroska | 321 MiB | 182 MiB |

The wrong guess was that 24 bytes a sample, 96 MB, was the cost. Growth keeps the old and the new list
alive, and the collector's goal doubles that. Both demuxers now count in a first pass. Parsing the
Matroska film went from 0.5-0.9 s to 0.9-1.0 s. The two changes were not measured separately.

A whole gateway peaked at 300 and 306 MB for the 5.15 GB film, although the remux takes 54 MB. Each
object's 4.5 MB of blocks went back to a `sync.Pool`, which keeps one for each of 32 processors. With
one buffer for the whole upload it peaked at 133 and 134 MB. The upload took 17-20 s either way.

## Fuzzing

`FuzzOpen` requires that an input is refused with a categorized error, or else downloads unchanged and
renders a playlist that parses. 5.9 million executions from 14 seeds found nothing. `FuzzParsePlaylist`
found that a `URI` attribute on a tag such as `EXT-X-ENDLIST` was rewritten but not validated. It is
now validated on every tag.
