# The order of a package's objects, and converting stored packages

**Problem.** v0.4.0 stored the segments of all renditions by start time. A read of consecutive objects then
fetches mostly other renditions, so a ladder gains almost nothing from multi-segment reads.

## Layout

Operations are counted for one fragment at a start with video and audio, after the manifest. They are not measured here.

| Option | Operations | Result |
| --- | --- | --- |
| All playlists and init segments in one object, then renditions | 3 | Not built |
| Each rendition's playlist and init segment in one object before its segments | 2 | Chosen, and still used during an upgrade. Each rendition switch costs one more |
| The same, with a copy of those objects in the manifest | 2, both for segments | Chosen: playlists and init segments need no read, at a start or a switch |

`GetRunEnd` derives the runs from the files' renditions, so it is right for both layouts. The objects stay in the
fragment files, so recipes and repairs need no special case.

The copies need manifest version 2, which also stores the file table as compressed differences. For 6 renditions of 120
segments, without init segments, it has 8,209 bytes instead of 21,875 (`TestCompactManifestIsSmallerDespiteItsPlaylists`).
5,800 of those are the objects' checksums.

A trick-play range still reads its whole segment. Splitting segments at I-frames would at least double the objects
of normal playback, and a second copy of the I-frames costs space for every video. Either saves only transfer time:
for a 1.26 MB segment, 0.8 ms for each fragment at 200 MB/s, beside 10 ms of positioning (calculated).

## Conversion

| Option | Result |
| --- | --- |
| Reorder the blocks within each fragment file | Rejected: checksums bind the object index, and readers would see 12 files in two orders |
| An ordinary upload with `If-Match` | Rejected: a new version changes entity tags and every CDN key |
| An upload whose record keeps the old version as `Origin` | Chosen |

Files, checksums, repairs, markers and deletion all use the new random version, so no file is shared and none of
that code changed. Only what users see uses `Origin`. A stream's path has the files' version in its token, which caches
already drop; the signature covers both. The old layout is retained like any replaced version, so running streams continue.

Three cases needed more than a precondition:

- A delete that has read the origin must not succeed while its conversion stays current. It reads again if the origin is replaced or gone.
- Ordered by the clock, a conversion on a restored catalog would outrank an overwrite that is still only in the markers.
  Its commit order is directly after its origin's, and it is refused until the shard is reconciled.
- v0.4.0 cannot decode the record. Nodes register a format level, and v0.4.0 drops that field.

Conversion is a command and not automatic, because it doubles a package's space until the old layout expires.
