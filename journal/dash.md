# DASH and DRM

**The token.** The first design answered a start with a redirect to the unchanged MPD under the stream's prefix. Shaka Player played it, but ffmpeg 5.1
got 403 for its first segment. The start now returns the MPD with a top-level `BaseURL` spliced in by byte offset, which keeps unknown DRM elements
and saves a round trip. The cost is that no proxy caches the MPD.

**One generator.** The MPD is rendered from the HLS playlists, not from the manifest's renditions, so single files, titles and uploaded fMP4 packages share
the code, and stored videos need no conversion. Playlists lack the first media time, which `presentationTimeOffset` needs, so for an uploaded
package a gateway reads one segment and caches the result. Encrypted playlists get no MPD: the key IDs and license URLs would be guesses.

**Uploaded MPDs** are expanded into the references that the HLS parser produces, so layout, limits and hidden files apply alike. No MPD library was available,
so this uses `encoding/xml`. A package that was valid as HLS stays valid with a broken MPD, and gets a warning. An MPD deeper than the entry playlist is ignored, because serving
it would publish, for example, a draft directory.

**DRM** needs only that key URIs are not treated as files. ffmpeg 5.1 is not used for CENC: the browser test encrypts the audio track itself. Widevine, PlayReady
and FairPlay are untested. Checked once, outside the suite: Shaka Packager 3.4.2 output (`SegmentBase`, `$Time$`, CENC video) in Shaka Player, and the unencrypted
packages and generated MPDs in dash.js 5.3.0.

**Nested BaseURLs.** The stream's prefix first went into one top-level `BaseURL`. Shaka Player resolved it, but ffmpeg 5.1 ignores a relative `BaseURL` above another,
so single-file and `SegmentBase` packages got 403. The prefix now extends the outermost `BaseURL` of each Representation. The gateway caches the cut MPD, so a start parses nothing.
