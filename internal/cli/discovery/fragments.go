package discovery

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
)

// A writer stores a package one file at a time, and its multivariant playlist or MPD may be the last. Until then, its
// renditions and segments would pass for titles (journal/import-plan.md).

// ErrMayBeIncomplete is wrapped by the result of Title.CheckComplete.
var ErrMayBeIncomplete = errors.New("it may be a part of a package whose multivariant playlist or MPD is not written yet")

const (
	// minSegmentSeconds exceeds the difference between the start times that one muxer gives to separate files.
	minSegmentSeconds, maxSegmentSeconds = 0.4, 30
	// maxSegmentDistance is the largest difference of two numbers whose files are compared.
	maxSegmentDistance = 100
	maxSegmentBytes    = 64 << 20
	maxInitBytes       = 16 << 10
	qualityExpression  = `(?:\d{3,4}p\d*|\d{3,4}x\d{3,4}|\d{2,}k(?:bps)?|lo|low|mid|medium|hi|high|[sh]d|[uf]hd)`
	audioExpression    = `(?:audio|aac|e?ac3)(?:[-_=]?\d+k?|[-_=][a-z]{2,3}|[-_=]only|[-_=]stereo)*`
)

var (
	renditionPattern = regexp.MustCompile(`(?i)^(?:(?:(?:video|stream|hls|h26[45]|avc|hevc|av1|vp9)[-_]?)?` + qualityExpression + `(?:[-_]` + qualityExpression + `)?|` + audioExpression +
		`|v?0|(?:r|vs|stream|media|variant|rendition)[-_]?\d|chunklist.*|media-\d)$`)
	audioPattern         = regexp.MustCompile(`(?i)^` + audioExpression + `$`)
	audioSuffixPattern   = regexp.MustCompile(`(?i)[-_.]` + audioExpression + `$`)
	qualitySuffixPattern = regexp.MustCompile(`(?i)[-_.](?:video|` + qualityExpression + `)$`)
	// packagerNamePattern matches the stems that packagers give to segments, and firstNumberPattern that of any first segment.
	packagerNamePattern = regexp.MustCompile(`(?i)^(?:index|master|playlist|seg|segment|chunk|fileSequence|stream_)[-_]?\d*$`)
	firstNumberPattern  = regexp.MustCompile(`(?:^|\D)0+$|(?:^0*|\D00+)1$`)
	initNamePattern     = regexp.MustCompile(`(?i)(?:^|[-_.])init(?:$|[-_.\d])`)
	lastNumberPattern   = regexp.MustCompile(`^(.*?)(\d+)(\.\w+)$`)
)

// FormatSeriesName replaces the number before the extension of name with *. It returns "" if there is none.
func FormatSeriesName(name string) string {
	series, _ := splitSeriesName(name)
	return series
}

func splitSeriesName(name string) (series string, number int) {
	directory, base := path.Split(name)
	match := lastNumberPattern.FindStringSubmatch(base)
	if match == nil {
		return "", 0
	}
	number, _ = strconv.Atoi(match[2]) // An overflow gives the maximum.
	return directory + match[1] + "*" + match[3], number
}

func newIncompleteError(format string, arguments ...any) error {
	return fmt.Errorf("%w, because %s", ErrMayBeIncomplete, fmt.Sprintf(format, arguments...))
}

func newSegmentNameError(file File) error {
	return newIncompleteError("no playlist references %q, which is named like a segment", file.Name)
}

func (p *presentation) hasOnlyMediaPlaylists() bool {
	return len(p.entries) > 0 && !slices.ContainsFunc(p.entries, func(entry *document) bool { return !entry.isMediaPlaylist })
}

// findRenditions returns an error for each presentation that is only a media playlist with the name of a rendition.
func findRenditions(presentations []*presentation, t *tree) map[*presentation]error {
	errs, byTitleName := map[*presentation]error{}, map[string][]*presentation{}
	for _, p := range presentations {
		if !p.hasOnlyMediaPlaylists() {
			continue
		}
		stem := TrimExtension(t.directory + p.entries[0].path)
		name := path.Base(stem)
		if IsGenericName(name) && !renditionPattern.MatchString(name) {
			name = path.Base(path.Dir(stem))
		}
		// An old title with one of the other names is more likely complete than the remainder of a crashed writer.
		if audioPattern.MatchString(name) || isRecent(t.files[p.entries[0].path]) && (renditionPattern.MatchString(name) || audioSuffixPattern.MatchString(path.Base(stem))) {
			errs[p] = newIncompleteError("no playlist references the media playlist %q, which is named like a rendition", t.directory+p.entries[0].path)
		} else if titleName := qualitySuffixPattern.ReplaceAllString(stem, ""); titleName != stem {
			byTitleName[titleName] = append(byTitleName[titleName], p)
		}
	}
	for _, group := range byTitleName {
		for _, p := range group {
			if len(group) > 1 {
				errs[p] = newIncompleteError("the media playlists %q and %q are named like its renditions", t.directory+group[0].entries[0].path, t.directory+group[1].entries[0].path)
			}
		}
	}
	return errs
}

// segmentSeries is the transport streams of a directory whose names differ only in their last number.
type segmentSeries struct {
	// first has the two files with the lowest numbers, in order.
	first   []File
	numbers []int
	once    sync.Once
	err     error
}

type seriesSet map[string]*segmentSeries

func (s seriesSet) addFile(file File) {
	if !hasExtension(file.Name, ".ts") {
		return
	}
	name, number := splitSeriesName(file.Name)
	if name == "" {
		return
	} else if s[name] == nil {
		s[name] = &segmentSeries{}
	}
	series := s[name]
	index, _ := slices.BinarySearch(series.numbers, number)
	count := min(len(series.first)+1, 2)
	series.first, series.numbers = slices.Insert(series.first, index, file)[:count], slices.Insert(series.numbers, index, number)[:count]
}

// checkSeparate fails if the files seem to be the segments of one stream.
func (s *segmentSeries) checkSeparate(ctx context.Context, source Source) error {
	if len(s.first) == 1 || s.numbers[1]-s.numbers[0] > maxSegmentDistance {
		if isRecent(s.first[0]) && s.first[0].Size <= maxSegmentBytes && firstNumberPattern.MatchString(TrimExtension(path.Base(s.first[0].Name))) {
			return newSegmentNameError(s.first[0])
		}
		return nil
	}
	var starts [2]float64
	for index, file := range s.first {
		header, err := source.ReadStart(ctx, file, media.HeaderBytes)
		var found bool
		if starts[index], found = mpegts.ReadStartSeconds(header); err != nil || !found {
			return err
		}
	}
	if seconds := starts[1] - starts[0]; seconds > minSegmentSeconds && seconds <= float64(maxSegmentSeconds*(s.numbers[1]-s.numbers[0])) {
		return newIncompleteError("no playlist references %q, and %q continues it after %.1f s like a segment", s.first[0].Name, s.first[1].Name, seconds)
	}
	return nil
}

// checkFileComplete is Title.CheckComplete for a single file.
func checkFileComplete(ctx context.Context, source Source, file File, allSeries seriesSet) error {
	stem := TrimExtension(path.Base(file.Name))
	if hasExtension(file.Name, ".ts") && packagerNamePattern.MatchString(stem) || file.Size <= maxInitBytes && initNamePattern.MatchString(stem) {
		return newSegmentNameError(file)
	} else if series := allSeries[FormatSeriesName(file.Name)]; series != nil {
		series.once.Do(func() { series.err = series.checkSeparate(ctx, source) })
		return series.err
	}
	hasRenditionName := stem == "video" || renditionPattern.MatchString(stem) || audioSuffixPattern.MatchString(stem) || qualitySuffixPattern.MatchString(stem)
	if !hasRenditionName || !hasExtension(file.Name, ".mp4", ".m4a", ".m4v") {
		return nil
	}
	header, err := source.ReadStart(ctx, file, media.HeaderBytes)
	if brand := findStreamingBrand(header); err == nil && brand != "" {
		return newIncompleteError("no playlist references %q, which is named like a rendition and has the brand %q", file.Name, brand)
	}
	return err
}

// findStreamingBrand returns a brand in the ftyp box that marks a track of DASH or CMAF, or "".
func findStreamingBrand(header []byte) string {
	const brandBytes, boxHeaderBytes = 4, 8
	if len(header) < boxHeaderBytes || !strings.HasSuffix(string(header[:boxHeaderBytes]), "ftyp") {
		return ""
	}
	for brand := range slices.Chunk(header[:min(int64(binary.BigEndian.Uint32(header)), int64(len(header)))], brandBytes) {
		if slices.Contains([]string{"dash", "cmfc", "cmf2"}, string(brand)) {
			return string(brand)
		}
	}
	return ""
}
