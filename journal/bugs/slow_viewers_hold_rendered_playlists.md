# slow_viewers_hold_rendered_playlists

**Found by** a model-run check of the limits.

**Symptom.** With `--memory-bytes 256MiB`, 1,000 slow viewers of the playlist of a 48-hour video took 1,078 MiB.

**Cause.** A response counted and spilled only its cache entries. A rendered playlist is none, and it was rendered before the request had waited for anything.

**Fix.**

| Site | Change |
| --- | --- |
| Media and I-frame playlists, decompressed playlists of packages, gzip's output, MPDs | A response counts all its bytes, and spills from 16 KiB of them. The request keeps no reference to them. |
| Rendering | A playlist of 16 KiB or more first waits for the budget of reads, so a slow spool cannot let them accumulate. Routing renders nothing. |
| A range of a file that holds a whole rendition | The request keeps only its own slices, not the list of all segments. |
| A version that is evicted during a slow response | It stays in the table, and counts there, until the response ends. |

**Test.** `TestSlowViewersHoldNoPlaylist`, `TestLongPlaylistWaitsForItsMemory`, and `TestMemoryFollowsTheAudienceInsteadOfTheUptime` for the last row. The third row has no test. The script's peak is now 129 MiB.

**Cost.** While the budget of reads is used up, the playlist of a file of over 43 minutes waits as an urgent read does.

**What failed.** Nothing. Copying the playlist into an entry, as for a picture, was rejected: each request would have held its rendered copy while it waited.
