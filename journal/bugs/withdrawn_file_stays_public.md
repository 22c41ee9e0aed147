# withdrawn_file_stays_public

**Found by** a model-run check of request histories.

**Symptom** A file that `PUT …/public-files` had withdrawn stayed public in a version that a concurrent upload had replaced.

**Cause** The retained versions were listed before the current one was written, and lost only what the current version's previous list selected.

**Fix** All versions are edited in one transaction ([hiding_applies_despite_412](hiding_applies_despite_412.md)). Retained versions also lose each file of the current version that the list omits, and an empty list hides all of their files.

**Test** `TestHides/Rollback` in `test/operations`. `TestEditOfPatternsCoversAConcurrentUploadAndTheVersionThatItReplaces` covers the race.

**Cost** A `PUT` on a video with retained versions reads the current manifest, for at most 10 s.
