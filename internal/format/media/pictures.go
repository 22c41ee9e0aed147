package media

import (
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// declareVideo completes the first rendition and the warnings of template from the signals of t's pictures.
func declareVideo(template *manifest.Manifest, t *track.Track) {
	movie, rendition, covering := track.Movie{Warnings: template.Warnings}, &template.Renditions[0], t.CoverAllSequences()
	rendition.Codecs, rendition.Width, rendition.Height, rendition.Video = covering.CodecString, covering.Width, covering.Height, describeVideo(t)
	movie.WarnAboutCodec(covering)
	if t.Signals.HasOpenGOP {
		movie.WarnAboutOpenGOP(t)
		template.HasDependentSegments = true
	}
	if t.Signals.LacksParameterSets {
		movie.AddWarning("%s changes its parameter sets and does not repeat them, so a seek may fail; convert it with: %s", t, track.TranscodeCommand)
		template.HasDependentSegments = true
	}
	template.Warnings = movie.Warnings
}

func describeVideo(t *track.Track) manifest.VideoAttributes {
	return manifest.VideoAttributes{Range: t.GetVideoRange(), SupplementalCodecs: t.GetSupplementalCodecs(), CaptionChannels: t.Signals.CaptionChannels}
}
