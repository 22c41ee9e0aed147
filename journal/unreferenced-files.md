# Unreferenced files of packages

**Problem.** On 7cb0049 a stream token opened every file of a package, such as `notes.txt` and
`master-source.mp4`. The fix must hold for stored packages, whose manifests are immutable.

| How to tell a referenced file | Outcome |
| --- | --- |
| Hide the manifest's kind "other" | Wrong: keys and session data have that kind too, so encrypted packages would stop playing |
| Allow extensions such as `.key` | Leaks unused keys, and misses keys without an extension |
| Add a flag to the manifest | Needs a new format, and a second mechanism for stored packages |
| Read the playlists at the first request for such a file | Chosen. Playlists and segments skip the check |

Playlists are packed into the first objects, so an encrypted package usually costs one more object read for each
gateway. The walk also follows what ingest does not validate: interstitials (`X-ASSET-URI`, `X-ASSET-LIST`) and the
images of a chapter list. It does not follow WebVTT thumbnail tracks or other JSON, whose targets need a mark.

**Marks** are patterns under a catalog key of the version, written in the upload's commit. The record's format is
unchanged, and a rollback restores the marks of its version. A new upload inherits none, because it may contain
other private files. A catalog that is rebuilt without a backup loses them, which hides files and leaks nothing.

Each request for an unreferenced file reads that key, so a change applies on every gateway at once: 2.6 ms
against 0.9 ms for a key file. While metadata is down, the last patterns that the gateway read answer.

**Proxies.** `/play-authorization` refuses a hidden file too. To keep cache hits independent of metadata it does
not open a version for a name that looks like a playlist or segment, so a hidden `draft/0.ts` that a proxy cached
earlier is refused only by gateways that have the version open. Purge the proxy to be sure.

Both exceptions for an outage were [removed in v0.6.0](takedowns.md#authorization-needs-positive-evidence).

**Listing** reads one manifest for each video, since a record does not tell its format. The first version opened each
video as a stream does, which would have used playback's disk class and filled the table of open versions.

**Timings** at a736d2d, on packages that 7cb0049 had stored (method: accidental-replacement.md), in ms. The command
line lists before it publishes, to print what changed.

| Operation | curl | Command line | Go client | Console |
| --- | --- | --- | --- | --- |
| List 1 / 20,000 files | 20 / 46 | 63 / 137 | 4 / 54 | 85 / 110 |
| Publish 1 / 20,000 files | 23 / 22 | 67 / 142 | 5 / 6 | |

## Hiding in retained versions

Patterns belong to a version, and only the current one could be changed. A stream that started before a conversion or a replacement therefore kept a
hidden file. Checking the current version's patterns too would have hidden a retained version's files at each upload, and would have republished them at a rollback.
Hiding now rewrites the patterns of every version, and repeats until a pass changes nothing, because a concurrent conversion copies them.
