# Manifest format

**Problem.** The manifest is stored whole in all 12 fragment files, so each of its bytes costs 12.
With 8 KiB segments, stored bytes must stay under 1.65 times the upload. Coding takes 1.5 and block
headers 0.018, which leaves little.

| Option | Bytes a synthetic segment | Share of the upload |
| --- | --- | --- |
| Fixed-width object (12) and segment (16) records, calculated | 28 | 4.1% |
| Size differences as varints, and implicit segments (chosen) | 9 | 1.3% |

The remaining 8 bytes are the checksum. A decoded synthetic manifest has no segment list either, so it
takes 16 bytes a segment. A 2-hour film with video and audio takes 53 kB stored and 101 kB decoded.

**Resolving a URI** indexes the manifest directly: 84-138 ns and one 24-byte allocation for a segment
(`BenchmarkResolve`, three runs on a busy machine). A media playlist of 1,800 segments takes 93-174 µs
to render and is requested once for each stream, so the manifest does not cache it.

**Packages** keep their files unchanged, so a `BYTERANGE` rendition is one file. It is cut into objects
at the listed ranges, and a request reads only the objects that its range touches. I-frame playlists
are validated but cause no cuts, because they would split every segment in two.
