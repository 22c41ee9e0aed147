# empty_file_flag_links_video

**Found by** a model-run check of the clients.

**Symptom.** `link ID --file ""` printed a link that plays the whole video.

**Cause.** The command did not distinguish an empty flag from a missing one.

**Fix.** It refuses an empty path.

**Test.** `TestLinkRefusesEmptyFilePath`.

**Cost.** None.
