# import_stores_rendition_of_paused_encoder

**Found by** a model-run review of [import plans](../import-plan.md#packages-in-progress).

**Symptom** If an encoder paused for over 10 s after `english.m3u8`, `import` stored that audio rendition as the episode, and exited with 0.

**Cause** Only names and a wait told a rendition from a title.

**Fix** A media playlist that nothing references is a title only if its first segment declares video and audio. Otherwise it needs a review, at any age, and the reason names the other unreferenced playlists.
One with encrypted segments cannot be inspected, and needs a review for its first 24 hours.

| Option | Outcome |
| --- | --- |
| Refuse every media playlist without a multivariant one | Exact, but that is ffmpeg's default output. |
| Refuse those of the last 24 hours | A longer timeout, and it refuses a bucket that was just copied. |
| **Require video and audio** | Chosen. A rung that has both is the whole programme, like `film_360p.mp4`, and its package later replaces or supersedes it. |

**Test** `TestConcurrentImports/paused`, `TestMediaPlaylistNeedsVideoAndAudio`.

**Cost** One ranged GET for each such playlist. A silent video or a podcast without a multivariant playlist needs `--complete`, or the action `import` in a plan.

## A rendition with video and audio

**Found by** the black-box check of the clients and connectors.

**Symptom** `episode/mobile.m3u8`, with video and audio, became the episode, and the complete package later failed without `--replace`.

**Cause** Any playlist with both tracks was a title.

**Fix** For 24 hours, such a playlist needs a review if it would take the ID of a directory with another name. A package also replaces, without `--replace`, a video that is only its own unchanged rendition.

**Test** `TestNewMediaPlaylistWithAnotherNameDoesNotTakeTheIDOfItsDirectory`, `TestImportKeepsTakedownsAndWholeVideos/grown`.

**Cost** A freshly copied `film/movie.m3u8` needs `--complete`. Two such renditions without a multivariant playlist still look like two episodes; their package later supersedes them.

## Several such renditions

**Fix** For 24 hours, the unreferenced media playlists of a directory need a review if all have one duration, within 0.2 s.

**Test** `TestNewMediaPlaylistsOfOneDurationNeedAReview`, which failed without it.

**Cost** Freshly copied episodes of exactly one length need `--complete`. Comparing pairs was rejected, because a directory of many clips nearly always has two of one length.

**Still open** after a pause of over a day, and for renditions beside other titles or in directories of their own. Those buckets equal ones with episodes of one length. The subtest `PauseOfOverADay` is the expected failure.
