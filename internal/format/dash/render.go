package dash

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/trickplay"
)

// maxPlayoutRate needs 16 pictures a second, which the decoder of an ordinary video exceeds.
const maxPlayoutRate = "64"

// Render returns an MPD for the segments that the playlists of m list. Its URLs are paths for hls.Resolve.
func Render(m *manifest.Manifest, read ResourceReader) ([]byte, error) {
	return render(m, read, nil, false)
}

// RenderWithTrickMode is Render with a trick-mode set for each video set, whose URLs are paths for trickplay.ResolveSource.
// hasFinalPicture repeats the last picture at the end of the video, because ffmpeg ends all streams at the last packet of any.
func RenderWithTrickMode(m *manifest.Manifest, read ResourceReader, hasFinalPicture bool) ([]byte, error) {
	return render(m, read, trickplay.ListVariants(m), hasFinalPicture)
}

func render(m *manifest.Manifest, read ResourceReader, trickVariants []hls.Reference, hasFinalPicture bool) ([]byte, error) {
	if m.Package == nil && !HasMPD(m) {
		return nil, fmt.Errorf("%w: not all of its segments are fragmented MP4", ErrNoMPD)
	}
	tracks, err := readTracks(m, read)
	var startMillis, longestMillis uint64
	if err == nil && m.Format == manifest.FormatPackage {
		startMillis, err = tracks[0].probeStart(m, read)
	}
	if err != nil {
		return nil, err
	}
	only, sets := period{level: level{ID: "0"}, Start: "PT0S"}, map[string]*adaptationSet{}
	hasTrickMode := map[*adaptationSet]bool{}
	for index, t := range tracks {
		if t.hasAmbiguousCodec && t.contentType == "audio" {
			if err := t.probeAudioCodec(m, read); err != nil {
				return nil, err
			}
		}
		key := strconv.Itoa(index)
		if t.IsVariant { // A player switches only among variants of one codec.
			key, _, _ = strings.Cut(t.codecs, ".")
		}
		if sets[key] == nil {
			sets[key] = t.newAdaptationSet(len(sets))
			only.AdaptationSets = append(only.AdaptationSets, sets[key])
		}
		representation, millis := t.newRepresentation(m, index, startMillis)
		if sets[key].Representations = append(sets[key].Representations, representation); t.contentType != "text" {
			longestMillis = max(longestMillis, millis)
		}
		hasTrickMode[sets[key]] = representation.Template != nil && slices.ContainsFunc(trickVariants, func(variant hls.Reference) bool { return variant.Path == t.Path })
	}
	for _, set := range only.AdaptationSets {
		if hasTrickMode[set] {
			only.AdaptationSets = append(only.AdaptationSets, newTrickModeSet(set, len(only.AdaptationSets), hasFinalPicture))
		}
	}
	encoded, err := xml.Marshal(document{
		Namespace: "urn:mpeg:dash:schema:mpd:2011", Profiles: "urn:mpeg:dash:profile:isoff-main:2011", Type: "static",
		Duration: fmt.Sprintf("PT%.3fS", float64(longestMillis)/1000), MinBufferTime: "PT4S", Periods: []period{only},
	})
	return append([]byte(xml.Header), encoded...), err
}

func (t *playlistTrack) newAdaptationSet(id int) *adaptationSet {
	set := &adaptationSet{ContentType: t.contentType, Language: t.GetAttribute("LANGUAGE"), level: level{ID: strconv.Itoa(id), MIMEType: t.contentType + "/mp4", Label: t.GetAttribute("NAME")}}
	roles, _ := t.GetRoles()
	names := roles.ListNames()
	if t.contentType == "text" {
		if set.MIMEType = "application/mp4"; t.init.Path == "" {
			set.MIMEType = "text/vtt"
		}
		if !roles.HasAny(manifest.RoleCaption | manifest.RoleForced) {
			names = append(names, "subtitle")
		}
	}
	for _, name := range names {
		set.Roles = append(set.Roles, descriptor{manifest.RoleScheme, name})
	}
	for _, name := range (roles & (manifest.RoleCaption | manifest.RoleDescription | manifest.RoleEnhancedSpeech)).ListNames() {
		set.Accessibility = append(set.Accessibility, descriptor{manifest.RoleScheme, name})
	}
	set.Accessibility = slices.Concat(set.Accessibility, t.describeCaptions(cea608Scheme, "CC", "CC%s=%s"), t.describeCaptions(cea708Scheme, "SERVICE", "%s=lang:%s"))
	if channels, _, _ := strings.Cut(t.GetAttribute("CHANNELS"), "/"); channels != "" {
		set.Channels = []descriptor{{channelScheme, channels}}
	}
	return set
}

// newTrickModeSet returns the set of the first pictures of main's segments. Players without trick play ignore it.
func newTrickModeSet(main *adaptationSet, id int, hasFinalPicture bool) *adaptationSet {
	set := &adaptationSet{ContentType: main.ContentType, level: level{ID: strconv.Itoa(id), MIMEType: main.MIMEType, Essential: []descriptor{{trickModeScheme, main.ID}}}}
	for _, representation := range main.Representations {
		if representation.Template == nil {
			continue
		}
		template := *representation.Template
		template.MediaTemplate = trickplay.DerivePath(template.MediaTemplate)
		if hasFinalPicture {
			template.Timeline = append(slices.Clip(template.Timeline), timelineEntry{Duration: 1})
		}
		representation.ID, representation.Template = "trick"+representation.ID, &template
		representation.MaxPlayoutRate, representation.CodingDependency = maxPlayoutRate, "false"
		set.Representations = append(set.Representations, representation)
	}
	return set
}

// describeCaptions lists the channels whose INSTREAM-ID has idPrefix. entryFormat takes the number and the language.
func (t *playlistTrack) describeCaptions(scheme, idPrefix, entryFormat string) []descriptor {
	var entries []string
	for _, rendition := range t.captions {
		if number, found := strings.CutPrefix(rendition.GetAttribute("INSTREAM-ID"), idPrefix); found {
			entries = append(entries, fmt.Sprintf(entryFormat, number, cmp.Or(rendition.GetAttribute("LANGUAGE"), "und")))
		}
	}
	if entries == nil {
		return nil
	}
	return []descriptor{{scheme, strings.Join(entries, ";")}}
}

// GetMergedSubtitlePath names the file that ingest may generate from the WebVTT segments of a playlist.
func GetMergedSubtitlePath(playlistPath string) string { return playlistPath + "_dash.vtt" }

func (t *playlistTrack) newRepresentation(m *manifest.Manifest, id int, startMillis uint64) (representation level, durationMillis uint64) {
	segments := &addressing{Timescale: 1000, TimeOffset: startMillis}
	sizes, seconds := make([]hls.SegmentSize, len(t.segments)), 0.0
	for index, segment := range t.segments {
		seconds += segment.Seconds
		millis := max(uint64(math.Round(1000*seconds)), durationMillis+1) - durationMillis
		if last := len(segments.Timeline) - 1; last >= 0 && segments.Timeline[last].Duration == millis {
			segments.Timeline[last].RepeatCount++
		} else {
			segments.Timeline = append(segments.Timeline, timelineEntry{Duration: millis})
		}
		sizes[index], durationMillis = hls.SegmentSize{ByteCount: segment.Length, Duration: time.Duration(millis) * time.Millisecond}, durationMillis+millis
		if segment.Length == 0 {
			resource := resolveReference(m, segment)
			sizes[index].ByteCount = resource.Size()
		}
	}
	segments.Timeline[0].Time = &startMillis
	peakBitrate, _ := hls.ComputeBitrates(sizes)
	representation = level{ID: strconv.Itoa(id), Bandwidth: uint32(min(int64(peakBitrate), math.MaxUint32))}
	_, _ = fmt.Sscanf(t.GetAttribute("RESOLUTION"), "%dx%d", &representation.Width, &representation.Height) // The attribute is optional.
	if t.init.Path != "" {
		representation.Codecs = t.codecs
	}
	switch mergedPath := GetMergedSubtitlePath(t.Path); {
	case t.init.Path == "" && m.Package != nil && m.Package.FindFile(mergedPath) != nil:
		representation.BaseURLs = []string{hls.EscapePath(mergedPath)}
	case t.init.Path == "" && len(t.segments) == 1:
		representation.BaseURLs = []string{hls.EscapePath(t.segments[0].Path)}
	case t.setTemplate(segments):
		representation.Template = segments
	default:
		representation.List = segments
		if t.init.Path != "" {
			segments.Initialization = &initialization{hls.EscapePath(t.init.Path), formatRange(t.init.Offset, t.init.Length)}
		}
		for _, segment := range t.segments {
			segments.URLs = append(segments.URLs, segmentURL{hls.EscapePath(segment.Path), formatRange(segment.Offset, segment.Length)})
		}
	}
	return representation, durationMillis
}

var numberedPathPattern = regexp.MustCompile(`^(.*?)(\d{1,9})(\.\w+)$`)

// setTemplate reports whether the segments are whole files with consecutive numbers.
func (t *playlistTrack) setTemplate(segments *addressing) bool {
	match := numberedPathPattern.FindStringSubmatch(t.segments[0].Path)
	if match == nil || strings.Contains(match[1]+t.init.Path, "$") {
		return false
	}
	first, _ := strconv.Atoi(match[2])
	padding := ""
	if len(match[2]) > 1 {
		padding = fmt.Sprintf("%%0%dd", len(match[2]))
	}
	for index, segment := range t.segments {
		if segment.Length+t.init.Length > 0 || segment.Path != match[1]+fmt.Sprintf(cmp.Or(padding, "%d"), first+index)+match[3] {
			return false
		}
	}
	segments.StartNumber, segments.InitTemplate = new(uint32(first)), hls.EscapePath(t.init.Path)
	segments.MediaTemplate = hls.EscapePath(match[1]) + "$Number" + padding + "$" + match[3]
	return true
}
