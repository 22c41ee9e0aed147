package dash

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxLevelCount bounds the memory of a decoded document.
const maxLevelCount = 100_000

// Files gives Parse the files of a package.
type Files interface {
	HasFile(path string) bool
	// OpenRange returns the bytes of a reference to an existing file.
	OpenRange(reference hls.Reference) *track.Reader
}

// Representation is one track of one period.
type Representation struct {
	// Rendition has the attributes only.
	manifest.Rendition
	ID, MIMEType string
	IsEncrypted  bool
	// IsPreview marks thumbnails and trick mode.
	IsPreview bool
	// OtherRoles are the roles that manifest.Roles lacks, such as alternate and sign.
	OtherRoles []string
	// TimeOffsetSeconds is the media time at which the period starts.
	TimeOffsetSeconds float64
	// DriftSeconds is how far the MPD misstates the time of a segment, or 0 within the standard's tolerance.
	DriftSeconds float64
	// StartSeconds and EndSeconds are the interval of the period.
	StartSeconds, EndSeconds float64
	// References are the init segment, the index and the media segments, in playback order.
	References []hls.Reference
}

type parser struct {
	hasFile func(path string) bool
	// openRange is nil if only the paths are needed.
	openRange      func(hls.Reference) *track.Reader
	remainingCount int // of references
	// sampleCount is the number of samples that the measured segments declare.
	sampleCount int
}

// Parse returns the representations of the MPD at mpdPath, which may have up to maxReferences segments.
func Parse(mpdPath, text string, files Files, maxReferences int) ([]Representation, error) {
	return (&parser{hasFile: files.HasFile, openRange: files.OpenRange, remainingCount: maxReferences}).parseMPD(mpdPath, text)
}

// ListReferences is Parse without reading other files, so a file with an index is one segment,
// and a template with a nominal duration ends at the first absent file.
func ListReferences(mpdPath, text string, hasFile func(path string) bool, maxReferences int) ([]Representation, error) {
	return (&parser{hasFile: hasFile, remainingCount: maxReferences}).parseMPD(mpdPath, text)
}

func (p *parser) parseMPD(mpdPath, text string) (result []Representation, err error) {
	if strings.Count(text, "Representation")+strings.Count(text, "AdaptationSet")+strings.Count(text, "Period") > maxLevelCount || strings.Count(text, "<") > p.remainingCount+maxLevelCount {
		return nil, hls.ErrTooManyReferences
	}
	var root document
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.CharsetReader = func(string, io.Reader) (io.Reader, error) { return nil, errors.New("expected UTF-8") }
	if err := decoder.Decode(&root); err != nil {
		return nil, fmt.Errorf("it is not a valid MPD: %.200s", err.Error())
	} else if root.Type == "dynamic" {
		return nil, errors.New(`its type is "dynamic" (live), expected "static"`)
	} else if len(root.Locations) > 0 {
		return nil, errors.New("it has a Location element, whose target cannot be checked")
	}
	startSeconds := 0.0
	for index := range root.Periods {
		current := &root.Periods[index]
		var seconds float64
		if startSeconds, seconds, err = root.getPeriodInterval(index, startSeconds); err != nil {
			return nil, err
		}
		for _, set := range current.AdaptationSets {
			var inherited Representation
			inherited.applyDescriptors(&set.level)
			for position := range set.Representations {
				own := &set.Representations[position]
				representation := describeRepresentation(set, &inherited, own)
				representation.StartSeconds, representation.EndSeconds = startSeconds, startSeconds+seconds
				if err := p.addReferences(&representation, mpdPath, seconds, &level{BaseURLs: root.BaseURLs}, &current.level, &set.level, own); err != nil {
					return nil, fmt.Errorf("representation %.40q: %w", own.ID, err)
				}
				result = append(result, representation)
			}
		}
		startSeconds += seconds
		if current.Link != "" {
			return nil, errRemoteElement
		}
	}
	if len(result) == 0 {
		return nil, errors.New("it has no Representation")
	}
	return result, nil
}

var errRemoteElement = errors.New("xlink:href is not supported, because its target cannot be checked")

func (d *document) getPeriodInterval(index int, previousEnd float64) (start, seconds float64, err error) {
	current, endText := &d.Periods[index], d.Duration
	if index+1 < len(d.Periods) {
		endText = d.Periods[index+1].Start
	}
	if start = previousEnd; current.Start != "" {
		if start, err = parseDuration(current.Start); err != nil {
			return 0, 0, err
		}
	}
	if seconds, err = parseDuration(cmp.Or(current.Duration, endText)); current.Duration == "" {
		seconds -= start
	}
	if err == nil && (seconds <= 0 || start+seconds > track.MaxDuration.Seconds()) {
		err = fmt.Errorf("period %d starts at %g s and lasts %g s, expected an interval within %g s", index+1, start, seconds, track.MaxDuration.Seconds())
	}
	return start, seconds, err
}

var durationPattern = regexp.MustCompile(`^P(?:0+Y)?(?:0+M)?(?:(\d{1,9})D)?(?:T(?:(\d{1,9})H)?(?:(\d{1,9})M)?(?:(\d{1,9}(?:\.\d*)?)S)?)?$`)

func parseDuration(text string) (seconds float64, err error) {
	match := durationPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("a period's start or duration is %.40q, expected a value such as PT1M30.5S", text)
	}
	for index, unit := range []float64{86400, 3600, 60, 1} {
		value, _ := strconv.ParseFloat(match[index+1], 64) // An absent field is 0.
		seconds += unit * value
	}
	return seconds, nil
}
