# package_plays_interstitial

**Found by** a model-run check of the other causes of [package_plays_nested_trailer](package_plays_nested_trailer.md).

**Symptom** A package whose playlist lists `ad/master.m3u8` as an interstitial played only the interstitial, if the film had no multivariant playlist, or one at the same depth that sorted later.

**Cause** Every playlist was a candidate for the entry, even one that another references.

**Fix** If the selected playlist is an interstitial, a new upload selects again without the interstitials, and takes the result unless that is deeper. A conversion keeps the old rule.

**Test** `TestInterstitialIsNoEntry` in `internal/format/media`.

**Cost** Playlists with interstitials are read once more. Such a package is refused while a node of v0.4.0 remains, because its later conversion would change the entry.

**What failed** Nothing.
