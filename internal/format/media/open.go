package media

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"strings"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/demo"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/matroska"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// HeaderBytes is the length of the start of a file that tells its format.
const HeaderBytes = mpegts.HeaderBytes

// otherContainers has the names of the video formats that Open refuses, by signature.
var otherContainers = map[string]string{
	"FLV\x01": "Flash Video", "\x00\x00\x01\xba": "an MPEG program stream", "\x30\x26\xb2\x75": "ASF or WMV", "\x06\x0e\x2b\x34": "MXF",
}

// nonVideoBoxPattern matches the first box of an image or a media segment, from its type on.
var nonVideoBoxPattern = regexp.MustCompile(`^(ftyp(avi[fs]|hei.|m[is]f1|crx )|styp|moof)`)

// HasVideoSignature reports whether header starts a video file, even one that Open refuses.
func HasVideoSignature(header []byte) bool {
	const signatureBytes, riffHeaderBytes = 4, 12
	if len(header) < riffHeaderBytes {
		return false
	}
	_, isTransportStream := mpegts.DetectFraming(header)
	return isTransportStream || matroska.HasSignature(header) || mp4.HasSignature(header) && !nonVideoBoxPattern.Match(header[signatureBytes:]) ||
		otherContainers[string(header[:signatureBytes])] != "" || string(header[riffHeaderBytes-signatureBytes:riffHeaderBytes]) == "AVI "
}

// Open detects the format of source by its content and parses it. A tar archive is a package or the parts of a title.
// Work that reads all of source is left to Emit where the format allows it.
func Open(source io.ReaderAt, size int64) (*Asset, error) { return OpenWithEntry(source, size, "") }

// OpenWithEntry is Open for a package whose entry is the playlist or MPD at entryPath, unless that is empty.
func OpenWithEntry(source io.ReaderAt, size int64, entryPath string) (*Asset, error) {
	return openSource(source, size, entryPath, false)
}

// OpenRestored is OpenWithEntry for the source of an exported video. It also accepts what v0.8.0 has stored and a new upload
// may not have: concatenated MP4 recordings, parts that differ by up to 6 s, and unusable settings in a subdirectory.
func OpenRestored(source io.ReaderAt, size int64, entryPath string) (*Asset, error) {
	asset, err := OpenWithEntry(source, size, entryPath)
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupported) {
		return openSource(source, size, entryPath, true)
	}
	return asset, err
}

func openSource(source io.ReaderAt, size int64, entryPath string, isRestored bool) (*Asset, error) {
	if size <= 0 {
		return nil, errEmpty
	}
	header := make([]byte, min(size, HeaderBytes))
	if err := track.ReadFull(source, header, 0); err != nil {
		return nil, err
	}
	var result layout
	var err error
	switch framing, isTransportStream := mpegts.DetectFraming(header); {
	case hlspackage.HasSignature(header):
		result, err = layOutArchive(source, size, entryPath, isRestored)
	case entryPath != "":
		err = fmt.Errorf("%w: the entry is %.200q, but the file is no tar archive", ErrInvalid, entryPath)
	case mp4.HasSignature(header):
		result, err = layOutMovie(source, size, manifest.FormatMP4, mp4.Demux)
	case matroska.HasSignature(header):
		result, err = layOutMovie(source, size, manifest.FormatMatroska, matroska.Demux)
	case isTransportStream:
		result, err = openTransportStream(source, size, framing)
	default:
		err = describeUnknownFormat(string(header))
	}
	if err == nil && !isRestored {
		err = result.refusal
	}
	if err != nil {
		return nil, err
	}
	return &Asset{Warnings: result.template.Warnings, source: source, size: size, layout: result}, nil
}

func describeUnknownFormat(header string) error {
	const accepted = "MP4, MOV, Matroska, WebM, MPEG-TS, M2TS or a tar archive of an HLS or DASH directory"
	if strings.HasPrefix(header, "#EXTM3U") || strings.Contains(header, "<MPD") {
		return fmt.Errorf("%w: the file is an MPD or an HLS playlist without its segments; upload the whole directory with: vodstore upload ID DIRECTORY", ErrUnsupported)
	}
	if strings.HasPrefix(header, "--") && strings.Contains(header, "form-data") {
		return fmt.Errorf("%w: the body is a multipart form, expected the file's bytes alone; send them with: curl -T FILE", ErrUnsupported)
	}
	if strings.HasPrefix(header, "\x1f\x8b") || strings.HasPrefix(header, "PK\x03\x04") {
		return fmt.Errorf("%w: the file is compressed with gzip or ZIP, expected %s; extract it first", ErrUnsupported, accepted)
	}
	names := map[string]string{"RIFF": "AVI, WAV or WebP", "OggS": "Ogg", "ID3": "MP3", "\xff\xf1": "raw AAC (ADTS)", "fLaC": "FLAC", "GIF8": "GIF"}
	maps.Copy(names, otherContainers)
	for signature, name := range names {
		if strings.HasPrefix(header, signature) {
			return track.NewUnsupportedError(track.TranscodeCommand, "the file is %s, expected %s", name, accepted)
		}
	}
	return track.NewUnsupportedError(track.TranscodeCommand, "the container format is not recognized (the file starts with %.8x), expected %s", header, accepted)
}

// GenerateDemo returns a 24-second H.264 clip in fragmented MP4, which it renders and encodes.
func GenerateDemo() []byte { return demo.Generate() }
