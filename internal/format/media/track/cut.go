package track

// The rules for cutting segments.
const (
	// minSegmentSeconds is slightly below 4, so that keyframes at rounded times still qualify.
	minSegmentSeconds = 3.9
	// MinLastSegmentSeconds is the duration below which a last segment joins the previous one.
	MinLastSegmentSeconds = 0.5
	// targetSegmentBytes ends a segment early at a keyframe.
	targetSegmentBytes = 16 << 20
	// MaxSegmentBytes ends a segment even without a keyframe.
	MaxSegmentBytes = 48 << 20
)

// ShouldCutAtKeyframe reports whether a segment of the given duration and size ends at a keyframe.
func ShouldCutAtKeyframe(seconds float64, byteCount int64) bool {
	return seconds >= minSegmentSeconds || byteCount >= targetSegmentBytes
}

// WarnAboutSegments adds the warnings for keyframes that are too far apart in the video track t.
func (m *Movie) WarnAboutSegments(t *Track, longestSeconds float64, hasDependentSegments bool) {
	const toleratedSeconds = 15
	if hasDependentSegments {
		m.AddWarning("some segments of %s do not start with a keyframe, because the track does not or a GOP exceeds %d bytes, so a seek may fail; convert it with: %s", t, MaxSegmentBytes, TranscodeCommand)
	}
	if longestSeconds > toleratedSeconds {
		m.AddWarning("%s has keyframes up to %.1f s apart, so starts and seeks will be slow; convert it with: %s", t, longestSeconds, TranscodeCommand)
	}
}
