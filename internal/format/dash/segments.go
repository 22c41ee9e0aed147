package dash

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
)

const (
	maxTemplateBytes = 1000
	// roundingSeconds is how far a period may extend past its last segment.
	roundingSeconds   = 0.5
	minSegmentSeconds = 0.01
)

// segmentLister collects the references of one representation. It retains its first error.
type segmentLister struct {
	*parser
	addressing
	own           *level
	basePath      string
	periodSeconds float64
	references    []hls.Reference
	// absentURI is the first segment that a nominal duration implies and the package lacks.
	absentURI    string
	driftSeconds float64
	err          error
}

// addReferences takes the levels from the MPD down to the Representation.
func (p *parser) addReferences(r *Representation, mpdPath string, periodSeconds float64, levels ...*level) error {
	l := segmentLister{parser: p, addressing: addressing{Timescale: 1}, own: levels[len(levels)-1], basePath: mpdPath, periodSeconds: periodSeconds}
	for _, current := range levels {
		if err := l.enterLevel(current); err != nil {
			return err
		}
	}
	if l.InitTemplate != "" {
		l.addReference(hls.KindInit, l.expandTemplate(l.InitTemplate, 0, 0), "", 0)
	} else if l.Initialization != nil && l.Initialization.URL == "" && l.basePath == mpdPath && len(l.URLs) > 0 { // as Shaka Packager writes for subtitles
		l.addReference(hls.KindInit, l.URLs[0].URL, l.Initialization.Range, 0)
	} else if l.Initialization != nil {
		l.addReference(hls.KindInit, l.Initialization.URL, l.Initialization.Range, 0)
	} else if indexOffset, _, _ := parseRange(l.IndexRange); indexOffset > 0 {
		l.addReference(hls.KindInit, "", formatRange(0, indexOffset), 0)
	}
	switch {
	case l.MediaTemplate != "" || len(l.URLs) > 0:
		if l.addListedSegments(); l.Timeline == nil {
			l.checkNominalSegments()
		}
	case l.basePath == mpdPath:
		return errors.New("it has no SegmentTemplate, SegmentList or BaseURL")
	case l.IndexRange != "" && l.openRange == nil:
		l.addReference(hls.KindSegment, "", "", periodSeconds)
	case l.IndexRange != "":
		l.addIndexedSegments()
	default: // A player reads the whole file before it plays, as for subtitles.
		l.addReference(hls.KindInit, "", "", 0)
	}
	if l.Index != nil {
		l.addReference(hls.KindInit, l.Index.URL, l.Index.Range, 0)
	}
	r.References, r.TimeOffsetSeconds, r.DriftSeconds = l.references, float64(l.TimeOffset)/float64(l.Timescale), l.driftSeconds
	return l.err
}

func (l *segmentLister) enterLevel(current *level) (err error) {
	if len(current.BaseURLs) > 1 {
		return errors.New("alternative BaseURL elements are not supported")
	}
	if base := strings.TrimSpace(strings.Join(current.BaseURLs, "")); base != "" {
		if l.basePath, err = l.resolveURI(base); err != nil {
			return err
		} else if _, name := path.Split(base); name == "" || name == "." || name == ".." {
			l.basePath += "/"
		}
	}
	if child := cmp.Or(current.Template, current.List, current.Base); child != nil {
		l.inherit(child)
	}
	if current.Link+l.Link != "" {
		return errRemoteElement
	} else if length := len(l.basePath) + len(l.InitTemplate) + len(l.MediaTemplate) + len(current.ID); length > maxTemplateBytes {
		return fmt.Errorf("its ID, BaseURL and templates have %d bytes, expected at most %d", length, maxTemplateBytes)
	}
	return nil
}

func (a *addressing) inherit(child *addressing) {
	parent := *a
	*a = *child
	a.Timescale, a.TimeOffset, a.Duration = cmp.Or(a.Timescale, parent.Timescale), cmp.Or(a.TimeOffset, parent.TimeOffset), cmp.Or(a.Duration, parent.Duration)
	a.StartNumber, a.EndNumber = cmp.Or(a.StartNumber, parent.StartNumber), cmp.Or(a.EndNumber, parent.EndNumber)
	a.InitTemplate, a.MediaTemplate = cmp.Or(a.InitTemplate, parent.InitTemplate), cmp.Or(a.MediaTemplate, parent.MediaTemplate)
	a.IndexRange, a.Initialization = cmp.Or(a.IndexRange, parent.IndexRange), cmp.Or(a.Initialization, parent.Initialization)
	if a.Index != nil && a.Index.URL == "" {
		a.IndexRange, a.Index = a.Index.Range, nil
	}
	if a.Timeline == nil {
		a.Timeline = parent.Timeline
	}
}

// resolveURI is stricter for an upload than for a stored MPD.
func (l *segmentLister) resolveURI(uri string) (string, error) {
	resolved, err := hls.ResolveURI(l.basePath, uri)
	if err == nil && l.openRange != nil {
		err = hls.CheckPathSegments(uri)
	}
	return resolved, err
}

// addReference takes an empty uri for the BaseURL, and an empty byteRange for the whole file.
func (l *segmentLister) addReference(kind hls.Kind, uri, byteRange string, seconds float64) {
	reference := hls.Reference{Path: l.basePath, Kind: kind, Seconds: seconds}
	if l.remainingCount--; l.err == nil && (l.remainingCount < 0 || len(uri) > maxTemplateBytes) {
		l.err = hls.ErrTooManyReferences
	}
	if l.err == nil && uri != "" {
		reference.Path, l.err = l.resolveURI(uri)
	}
	if l.err == nil && !l.hasFile(reference.Path) {
		l.err = fmt.Errorf("it lists %.200q, which is missing", reference.Path)
	}
	if l.err == nil && byteRange != "" {
		reference.Offset, reference.Length, l.err = parseRange(byteRange)
	}
	l.references = append(l.references, reference)
}

func parseRange(text string) (offset, length int64, err error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 48)
	last, lastErr := strconv.ParseUint(lastText, 10, 48)
	if firstErr != nil || lastErr != nil || last < first {
		return 0, 0, fmt.Errorf("byte range %.40q is not FIRST-LAST", text)
	}
	return int64(first), int64(last - first + 1), nil
}

func formatRange(offset, length int64) string {
	if length == 0 {
		return ""
	}
	return fmt.Sprintf("%d-%d", offset, offset+length-1)
}

var identifierPattern = regexp.MustCompile(`\$(|RepresentationID|Number|Time|Bandwidth)(%0\d{1,2}d)?\$`)

func (l *segmentLister) expandTemplate(template string, number, time uint64) string {
	return identifierPattern.ReplaceAllStringFunc(template, func(identifier string) string {
		match := identifierPattern.FindStringSubmatch(identifier)
		switch format := cmp.Or(match[2], "%d"); match[1] {
		case "RepresentationID":
			return l.own.ID
		case "Number":
			return fmt.Sprintf(format, number)
		case "Time":
			return fmt.Sprintf(format, time)
		case "Bandwidth":
			return fmt.Sprintf(format, l.own.Bandwidth)
		}
		return "$"
	})
}

// addListedSegments adds the segments of a SegmentTemplate or SegmentList.
func (l *segmentLister) addListedSegments() {
	timeline, timescale := l.Timeline, float64(l.Timescale)
	if timeline == nil {
		timeline = []timelineEntry{{Time: &l.TimeOffset, Duration: cmp.Or(l.Duration, uint64(math.Ceil(l.periodSeconds*timescale))), RepeatCount: -1}}
	}
	var index, time uint64
	for position, entry := range timeline {
		time = *cmp.Or(entry.Time, &time)
		end := float64(l.TimeOffset) + l.periodSeconds*timescale
		if position+1 < len(timeline) && timeline[position+1].Time != nil {
			end = float64(*timeline[position+1].Time)
		}
		isOpen := entry.RepeatCount < 0
		for count := int32(0); l.err == nil && (count <= entry.RepeatCount || isOpen && (float64(time) < end || l.Timeline == nil)); count++ {
			// Packagers round the duration of a period, so its last segment may be absent or follow its end.
			isOptional := isOpen && end-float64(time) < roundingSeconds*timescale
			seconds := float64(entry.Duration) / timescale
			if isOpen {
				seconds = min(seconds, max((end-float64(time))/timescale, minSegmentSeconds))
			}
			if !l.addSegment(index, time, seconds, isOptional) {
				return
			}
			index, time = index+1, time+entry.Duration
		}
	}
}

// addSegment reports whether the representation has a segment at index.
func (l *segmentLister) addSegment(index, time uint64, seconds float64, isOptional bool) bool {
	if l.MediaTemplate == "" {
		if index < uint64(len(l.URLs)) {
			l.addReference(hls.KindSegment, l.URLs[index].URL, l.URLs[index].Range, seconds)
		}
		return index < uint64(len(l.URLs))
	}
	number := uint64(*cmp.Or(l.StartNumber, new(uint32(1)))) + index
	uri := l.expandTemplate(l.MediaTemplate, number, time)
	if l.EndNumber != nil && number > uint64(*l.EndNumber) {
		return false
	}
	if index > 0 && (isOptional || l.Timeline == nil) {
		if target, _ := hls.ResolveURI(l.basePath, uri); !l.hasFile(target) || isOptional && target == l.references[len(l.references)-1].Path {
			if !isOptional {
				l.absentURI = uri
			}
			return false
		}
	}
	l.addReference(hls.KindSegment, uri, "", seconds)
	return true
}
