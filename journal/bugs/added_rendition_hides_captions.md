# added_rendition_hides_captions

**Found by** a model-run check of the media formats.

**Symptom.** Adding a lower rendition without captions removed their declaration.

**Cause.** `RenderLadder` read only the first rendition.

**Fix.** It declares the channels of all renditions. Stored playlists are unchanged.

**Test.** `TestLadderDeclaresTheCaptionsOfAnyRendition`.

**Cost.** None.
