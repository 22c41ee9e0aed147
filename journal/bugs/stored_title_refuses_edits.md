# stored_title_refuses_edits

**Found by** a model-run check of the media fixes.

**Symptom.** Adding subtitles got 422 in a title that v0.6.0 had stored with a trimmed video and a longer dub.

**Cause.** The edit compared the durations by the current rules, before it had found the parts that keep those of v0.6.0.

**Fix.** Durations are compared only for the result.

**Test.** `TestEditAcceptsTheDurationsOfAnEarlierRelease`.

**Cost.** Parts of different durations are hashed before they are refused.

**What failed.** Nothing.
