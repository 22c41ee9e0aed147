# How long a replaced version is kept

**Problem.** A stream plays one version, but gateways are stateless: nothing records that a stream of
the old version exists.

| Option | Why not |
| --- | --- |
| A lease in the record that starts renew | With a long-tailed catalog most of 3,000 starts/s would become writes |
| Delete once no gateway has reported demand for some minutes | A viewer who pauses for longer loses the film; a gateway cut off from the controller looks idle |
| Keep it for the lifetime of a stream token (24 h) | Chosen. It costs a day's overwrites in space |

Deleting an ID ends its streams and frees all its versions within a minute, which is what a takedown
needs. Operators who overwrite a lot lower `--stream-lifetime`.

The playback path names only the ID, so a link survives an overwrite. The stream token is a path
component after the version, so a CDN drops that one component from its cache key, and media
playlists are identical for all viewers.
