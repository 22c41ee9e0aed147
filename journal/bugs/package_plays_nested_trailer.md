# package_plays_nested_trailer

**Found by** a model-run check of the command line.

**Symptom** `upload film film/` with the media playlist `film/index.m3u8` and `film/trailer/master.m3u8` succeeded, and the video played the trailer. `master-old.m3u8` won over `master.m3u8`.

**Cause** The command accepted a directory as soon as one of its titles had the directory's name, assuming that the gateway would choose that title.
The gateway prefers a multivariant playlist at any depth, and broke ties by byte order, in which `-` and a space precede `.`.

**Fix** With several titles, the command runs the gateway's selection (`hlspackage.FindEntry`), and refuses an entry of another title unless `--force` is given.
New uploads order playlists and MPDs without their extension. A conversion keeps the old order, so a stored package keeps its entry.
The gateway prefers a media playlist with a name such as `index.m3u8` to a nested multivariant playlist that is over 3 s shorter and does not list it.

**Test** `TestUploadRefusesEntryOfAnotherTitle` in `internal/cli`, and `TestOnlyNewPackagePrefersEntryWithoutSuffix` and `TestMediaPlaylistPrecedesANestedTrailer` in `internal/format/media`.
`TestArchiveUploadPlaysNoOtherTitle` in `internal/cli` covers a tar archive, which the command checks like a directory.
The bug is open for a tar archive that is sent over HTTP or through a pipe, if its nested title is not over 3 s shorter or its own playlist has another name. `TestArchivePlaysNoNestedTitle` in `internal/format/media` shows both cases.

**Cost** The command reads the playlists of such a directory once more. A tar archive that is sent over HTTP or through a pipe is not checked: it follows the documented rule, and gets the warning about unreachable files.
A gateway of v0.6.0 still chooses `master-old.m3u8`.

**What failed** Rejected without a trial: preferring every media playlist that is nearer to the root. It would play a stray `preview.m3u8` instead of `hls/master.m3u8`.

## Final fix

The gateway compares its choice with each valid title that is at least as near to the root, and answers 422 with the candidates unless shared segments, names or durations decide. `entry` names one.
The command calls the same function before its transfer, instead of a second implementation.

**Test.** `TestAmbiguousEntryIsRefusedUnlessItIsNamed`, `TestUnambiguousEntryNeedsNoName`, `TestAccess/Import/AmbiguousEntry`. **Cost.** `--force` no longer serves an arbitrary title, and `a.m3u8` beside `b.m3u8` needs `entry` even if both are encodings of one film.
