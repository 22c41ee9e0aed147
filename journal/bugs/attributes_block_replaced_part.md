# attributes_block_replaced_part

**Found by** a model-run check of the command line.

**Symptom.** After `tracks set film main.mp4 --language en`, `tracks add --replace` of that part got 422 if the new file also had subtitles, or had no audio. No request removes a setting, and a title's only part cannot be removed.

**Cause.** The stored entries of `vodstore-tracks.json` were validated against the new file. An entry without a stream then selected several tracks, and others selected none.

**Fix.** After that error, the gateway parses the replaced file, gives each entry the stream that it selected there, removes those whose stream the new file lacks, and builds the title again. Attributes in the request itself are still refused if they select no single track.

**Test.** `TestReplacedPartKeepsTheAttributesOfItsRemainingTracks`.

**Cost.** Such an edit parses the parts twice. The attributes of a track that a replacement lacks do not return with a later one.
