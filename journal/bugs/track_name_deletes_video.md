# track_name_deletes_video

**Found by** a model-run check of clients.

**Symptom.** `tracks remove ID ..` deleted the video.

**Cause.** `ServeMux` redirected the path to its clean form, and the client followed.

**Fix.** The gateway answers 400 for an API path with a dot segment or an empty one. The client does not send such a path, which a proxy might normalize, and follows no redirect of a write to another path.

**Test.** `TestRetriedWritesTakeEffectOnce/DotSegment` in `test/operations`. `TestNameWithADotSegmentIsNotSent`.

**Cost.** None.
