# remux_loses_aspect_ratio

**Found by** a model-run check of the media formats.

**Symptom.** An anamorphic transport stream was shown with square pixels after a remux.

**Cause.** Only the SPS had the aspect ratio, and Chromium ignores it.

**Fix.** `addAspectRatio` writes a `pasp` box for any H.264 or HEVC track whose container states no other shape.

**Test.** `TestRemuxKeepsAspectRatio`.

**Cost.** The next edit of a stored title with such an MP4 part changes the cache keys of that video once.
