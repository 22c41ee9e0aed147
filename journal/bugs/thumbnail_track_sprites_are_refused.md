# A thumbnail track's sprites got 403

**Symptom.** A player resolves `sprite.jpg` against the track's file link, whose signature covers only the track's name.

**Fix.** The link of a `.vtt`, `.webvtt` or `.json` file has a second token, which is valid for the video's public images. It is issued once no node of v0.7.0 is registered.

**Test.** `TestLinkOfAThumbnailTrackCoversOnlyImages`, and the black-box script of this name, which failed before.

**Rejected without a trial.** One token for all public files would also open a published key or document. Rewriting the track changes the served bytes.
Searching the tracks for the requested name would keep old links working, but lets an invalid signature cause disk reads.
