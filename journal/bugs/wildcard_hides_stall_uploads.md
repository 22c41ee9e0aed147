# Wildcard hides made an upload compute for minutes

**Found by:** A model-run black-box check of the guards.

**Symptom:** With 1,000 hides such as `*/*/*scene0123*` and a package of 99,000 files, the upload and each listing got
no answer within 30 s, and the gateway kept a core busy after the client had left.

**Cause:** Each wildcard went through `path.Match` for each ancestor of each file, and the loop ignored its context.

**Fix:** A wildcard is compared only with names of its depth that contain all its literal parts, and the loop ends with
its request.

**Test:** `TestMarkingFilesEndsWithItsRequest`; `TestWildcardAgreesWithPathMatch` covers the filters.

**Cost:** None. Patterns without any literal part are as slow as before, but end with their request.

**What failed:** The first filter took its literal parts from a substring that could end within an escape, which
`TestWildcardAgreesWithPathMatch` showed.
