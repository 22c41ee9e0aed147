package track

import (
	"errors"
	"fmt"
)

// The categories of refused input. Package media exports them.
var (
	ErrUnsupported = errors.New("unsupported media")
	ErrInvalid     = errors.New("invalid media")
	ErrTooLarge    = errors.New("media exceeds a limit")
)

// The commands that error messages and warnings recommend. V excludes cover art, and crop rounds
// an odd size down, which libx264 requires.
const (
	RemuxCommand     = "ffmpeg -i INPUT -map '0:V:0?' -map '0:a?' -c copy OUTPUT.mp4"
	TranscodeCommand = "ffmpeg -i INPUT -map '0:V:0?' -map '0:a?' -c:v libx264 -vf format=yuv420p,crop -g 96 -c:a aac OUTPUT.mp4"
	AudioCommand     = "ffmpeg -i INPUT -map '0:V:0?' -map '0:a?' -c:v copy -c:a aac OUTPUT.mp4"
	PadAudioCommand  = "ffmpeg -i INPUT -map '0:V:0?' -map '0:a?' -c:v copy -af aresample=async=1:first_pts=0 -c:a aac OUTPUT.mp4"
	SplitCommand     = "ffmpeg -i INPUT -c copy -f segment -segment_time 7200 -reset_timestamps 1 OUTPUT%03d.mp4"
)

// NewInvalidError returns an ErrInvalid for a damaged or truncated file.
func NewInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; upload the complete file, or recover the readable part with: %s", ErrInvalid, fmt.Sprintf(format, arguments...), RemuxCommand)
}

// NewUnsupportedError returns an ErrUnsupported that recommends command.
func NewUnsupportedError(command, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; convert it with: %s", ErrUnsupported, fmt.Sprintf(format, arguments...), command)
}

// NewTooLargeError returns an ErrTooLarge that recommends command.
func NewTooLargeError(command, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s; reduce it with: %s", ErrTooLarge, fmt.Sprintf(format, arguments...), command)
}
