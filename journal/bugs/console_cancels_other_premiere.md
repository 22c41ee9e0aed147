# console_cancels_other_premiere

**Found by** a model-run check of the console.

**Symptom** Cancel removed a premiere that had been announced since the last refresh.

**Cause** The request was unconditional.

**Fix** The console reads the premiere again and refuses if it differs.

**Test** `TestOutdatedActions/Premiere` in `test/console`.

**Cost** One more request. The API has no precondition for premieres, so a change between the two requests is still missed.
