# quality_menu_changes_language

**Found by** a model-run check of the clients.

**Symptom.** With an AAC original and an Opus dub, the Quality menu listed each height twice, and choosing one changed the language.

**Cause.** It listed variants, and each video has one for each audio group.

**Fix.** It lists videos, and selects the variant that has the current audio track.

**Test.** `TestConsole/QualityMenu`.

**Cost.** While such a dub plays, Auto keeps the current variant, because adaptive switching could change the audio back.

**What failed.** Nothing.

## The first language returned after a switch to the dub

**Symptom.** `TestConsole/QualityMenu` failed intermittently: in 2 of 40 runs with random delays of the responses.

**Cause.** The switch to another codec recreates the buffers. If the position had changed by 0.1 s since the last `timeupdate`, hls.js then began to load again, from its `startLevel`:
the first variant that the viewer had selected, with the first language. That happened in 20 of the 40 runs. It returned to the dub after 100 ms,
unless a quality was selected in between, or the two codecs caused an append error.

**Fix.** The selection of the dub also sets `startLevel`. In 32 runs with the same delays, the first language was never loaded again.

**Test.** The end of `TestConsole/QualityMenu` seeks with the switch, and selects a quality when the new buffers open. It failed in 2 of 2 runs without the fix.

**What failed.** Wrong guess: that `hls.audioTrack` lags behind the selection. It changes synchronously.
