# damaged_webm_package_is_unreadable

**Found by** a model-run check of the media formats.

**Symptom.** A DASH package with a TimestampScale of 0 and an infinite Duration got 201, and then 500 on every read.

**Cause.** Their product is NaN, which passed the comparison with the longest duration and became 2^63 in the manifest.

**Fix.** `addMPD` refuses NaN with 422. `Decode` reads the stored value as 0, so the source of such a package can be downloaded. For the check before the commit see [title_with_shared_video_is_unreadable](title_with_shared_video_is_unreadable.md).

**Test.** `TestPackageWithUndefinedDurationIsRefused`, `TestDefectiveManifestsAreReadAndNotWritten`.

**Cost.** None.
