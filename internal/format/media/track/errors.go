package track

import (
	"errors"
	"fmt"
	"slices"
)

// The categories of refused input. Package media exports them.
var (
	ErrUnsupported = errors.New("unsupported media")
	ErrInvalid     = errors.New("invalid media")
	ErrTooLarge    = errors.New("media exceeds a limit")
)

// The parts of the commands. V excludes cover art, and crop rounds an odd size down, which libx264
// requires. With any other channel layout, ffmpeg writes AAC that browsers reject.
const (
	selectStreams = "ffmpeg -i INPUT -map '0:V:0?' -map '0:a?'"
	encodeVideo   = " -c:v libx264 -force_key_frames 'expr:gte(t,n_forced*4)' -vf "
	convertPixels = "format=yuv420p,crop"
	encodeAudio   = " -c:a aac -af 'aresample=async=1:first_pts=0,aformat=channel_layouts=mono|stereo|5.1|7.1'"
)

// The commands that error messages and warnings recommend.
const (
	RemuxCommand     = selectStreams + " -c copy -strict experimental OUTPUT.mp4"
	TranscodeCommand = selectStreams + encodeVideo + convertPixels + encodeAudio + " OUTPUT.mp4"
	AudioCommand     = selectStreams + " -c:v copy" + encodeAudio + " OUTPUT.mp4"
	PackageCommand   = "ffmpeg -i INPUT -sn" + encodeVideo + convertPixels + encodeAudio + " -f hls -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8 DIRECTORY/media.m3u8"
	SplitCommand     = selectStreams + " -c copy -f segment -segment_time 7200 -reset_timestamps 1 OUTPUT%03d.mkv"
)

// FormatPadVideoCommand returns a command that holds the first and the last picture, for a total of seconds.
func FormatPadVideoCommand(seconds float64) string {
	return fmt.Sprintf("%s%s,tpad=stop=-1:stop_mode=clone%s -t %.3f OUTPUT.mp4", selectStreams, encodeVideo+convertPixels, encodeAudio, seconds)
}

// chooseTranscodeCommand returns a command that converts video of videoRange to SDR.
func chooseTranscodeCommand(videoRange string) string {
	transfer, isHDR := map[string]string{"PQ": "smpte2084", "HLG": "arib-std-b67"}[videoRange]
	if !isHDR {
		return TranscodeCommand
	}
	return selectStreams + encodeVideo + "crop,setparams=color_primaries=bt2020:colorspace=bt2020nc:color_trc=" + transfer +
		",zscale=t=linear,tonemap=hable,zscale=p=709:t=709:m=709:r=tv," + convertPixels + encodeAudio + " OUTPUT.mp4"
}

// refusal is an error that ends with a command.
type refusal struct {
	error
	advice, command string
}

func (r *refusal) Error() string { return fmt.Sprintf("%v; %s with: %s", r.error, r.advice, r.command) }

func (r *refusal) Unwrap() error { return r.error }

func newRefusal(category error, advice, command, format string, arguments ...any) error {
	return &refusal{fmt.Errorf("%w: %s", category, fmt.Sprintf(format, arguments...)), advice, command}
}

// NewInvalidError returns an ErrInvalid for a damaged or truncated file.
func NewInvalidError(format string, arguments ...any) error {
	return newRefusal(ErrInvalid, "upload the complete file, or recover the readable part", RemuxCommand, format, arguments...)
}

// NewUnsupportedError returns an ErrUnsupported that recommends command.
func NewUnsupportedError(command, format string, arguments ...any) error {
	return newRefusal(ErrUnsupported, "convert it", command, format, arguments...)
}

// NewTooLargeError returns an ErrTooLarge that recommends command.
func NewTooLargeError(command, format string, arguments ...any) error {
	return newRefusal(ErrTooLarge, "reduce it", command, format, arguments...)
}

// NewUnservedError returns the ErrUnsupported for a track without which the file cannot be played.
func NewUnservedError(command string, t *Track) error {
	err := NewUnsupportedError(command, "%s cannot be served: %s", t, t.UnservedReason)
	if !t.isConvertible() {
		return ReplaceAdvice(err, "export an unencrypted, self-contained file")
	}
	return err
}

// ReplaceAdvice returns err with advice instead of its command, for a file that ffmpeg cannot read either.
func ReplaceAdvice(err error, advice string) error {
	if refused, found := errors.AsType[*refusal](err); found {
		return fmt.Errorf("%w; %s", refused.error, advice)
	}
	return err
}

// AdaptCommand makes err, which may be nil, recommend encoding if m has a track that cannot be copied to MP4.
func (m *Movie) AdaptCommand(err error) error {
	hasOtherCodec := func(kind Kind) bool {
		return slices.ContainsFunc(m.Tracks, func(t *Track) bool { return t.Kind == kind && ConfigBoxTypes[t.Codec] == "" })
	}
	switch refused, found := errors.AsType[*refusal](err); {
	case !found || refused.command != RemuxCommand:
	case hasOtherCodec(Video):
		refused.command = TranscodeCommand
	case hasOtherCodec(Audio):
		refused.command = AudioCommand
	}
	return err
}
