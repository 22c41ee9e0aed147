# The region in an error was ignored

**Found by:** A model-run black-box check of the use of libraries.

**Symptom:** Without `s3:GetBucketLocation` and `--region`, `mirror` failed with `AuthorizationHeaderMalformed` on every
run, and a restore said that the export contained no videos.

**Cause:** The library stores the region of that error for its own next attempt, which was disabled. `import` dropped
the error of its check for an export.

**Fix:** A first attempt whose error names a region is repeated, and `import` returns that error.

**Test:** `TestRegionOfAnErrorIsUsed`.

**Cost:** None.
