package media

import (
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// inspectPictures fills t.Signals, and reports whether a sync sample of H.264 or HEVC is not an IDR
// picture. It examines the first frames and the keyframes, and every frame after caption data.
func inspectPictures(reader *track.Reader, t *track.Track) (hasOpenGOP bool) {
	const leadingFrameCount, maxKeyframeCount = 2000, 4000
	keyframeCount := 0
	for index, sample := range t.Samples {
		if sample.IsSync {
			keyframeCount++
		}
		if index >= leadingFrameCount && !t.Signals.HasCaptionData && (!sample.IsSync || keyframeCount > maxKeyframeCount) {
			continue
		}
		syntax, _ := t.GetSyntax()
		for role, unit := range t.ListLeadingUnits(reader, sample) {
			t.Signals.ReadUnit(syntax, role, unit)
			hasOpenGOP = hasOpenGOP || (sample.IsSync && role.IsSlice() && role != track.RoleKeyframeSlice)
		}
	}
	return hasOpenGOP
}

func describeVideo(t *track.Track) manifest.VideoAttributes {
	return manifest.VideoAttributes{Range: t.GetVideoRange(), SupplementalCodecs: t.GetSupplementalCodecs(), CaptionChannels: t.Signals.CaptionChannels}
}
