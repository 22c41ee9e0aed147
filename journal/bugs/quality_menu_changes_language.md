# quality_menu_changes_language

**Found by** a model-run check of the clients.

**Symptom.** With an AAC original and an Opus dub, the Quality menu listed each height twice, and choosing one changed the language.

**Cause.** It listed variants, and each video has one for each audio group.

**Fix.** It lists videos, and selects the variant that has the current audio track.

**Test.** `TestConsole/QualityMenu`.

**Cost.** While such a dub plays, Auto keeps the current variant, because adaptive switching could change the audio back.

**What failed.** Nothing.

**Open.** The test once got the first language back on loaded cores. By reading, a quality that is chosen before the audio switch has completed uses the previous track. The test now waits for the switch, so it no longer covers that.
