package hls

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/sovira/vodstore/internal/format/manifest"
)

const (
	captionGroupID = "captions"
	// Apple's authoring rules require a LANGUAGE for every rendition.
	undeterminedLanguage = "und"
)

// RenderMultivariant returns the multivariant playlist. Each URI is uriPrefix, which is empty or
// ends with a slash, followed by a path for Resolve.
func RenderMultivariant(m *manifest.Manifest, uriPrefix string) []byte {
	if m.Package != nil {
		return []byte(RewriteURIs(m.Package.Multivariant, func(uri string) string { return uriPrefix + uri }))
	}
	playlist := append(make([]byte, 0, 512), "#EXTM3U\n"...)
	if !m.HasDependentSegments {
		playlist = append(playlist, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	for _, channel := range m.Renditions[0].Video.CaptionChannels {
		playlist = fmt.Appendf(playlist, "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=%q,NAME=%[2]q,LANGUAGE=%q,INSTREAM-ID=%[2]q\n", captionGroupID, channel, undeterminedLanguage)
	}
	if len(m.Renditions) == 1 {
		return appendVariant(playlist, m, "", nil, uriPrefix)
	}
	// A group holds one codec, because a player refuses a variant if it lacks any of its codecs. Only
	// the first group has a default, or a player would choose the language by its preferred codec
	// (journal/player-compatibility.md).
	groups := groupAudioRenditions(m)
	for groupIndex, group := range groups {
		var names []string
		for position, index := range group {
			names = append(names, chooseDistinctName(m.Renditions[index].Name, names))
			selection := ""
			if !slices.ContainsFunc(group[:position], func(other int) bool { return m.Renditions[other].Language == m.Renditions[index].Language }) {
				selection = ",AUTOSELECT=YES"
			}
			if groupIndex == 0 && position == 0 {
				selection += ",DEFAULT=YES"
			}
			playlist = appendAudioRendition(playlist, &m.Renditions[index], index, groupIndex, names[position], selection, uriPrefix)
		}
	}
	for groupIndex, group := range groups {
		playlist = appendVariant(playlist, m, "audio"+strconv.Itoa(groupIndex), group, uriPrefix)
	}
	return playlist
}

// chooseDistinctName returns a sanitized NAME that is not in existing. Different names can be equal once sanitized.
func chooseDistinctName(name string, existing []string) string {
	name = sanitizeAttribute(name)
	for slices.Contains(existing, name) {
		name = fmt.Sprintf("%s (%d)", name, len(existing)+1)
	}
	return name
}

func groupAudioRenditions(m *manifest.Manifest) [][]int {
	var groups [][]int
	for index, rendition := range m.Renditions {
		if !rendition.IsAudioOnly {
			continue
		}
		groupIndex := slices.IndexFunc(groups, func(group []int) bool {
			return getCodecFamily(m.Renditions[group[0]].Codecs) == getCodecFamily(rendition.Codecs)
		})
		if groupIndex < 0 {
			groupIndex, groups = len(groups), append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], index)
	}
	return groups
}

// getCodecFamily maps the AAC profiles, which share a decoder, to one value.
func getCodecFamily(codec string) string {
	if codec == "mp4a.40.5" || codec == "mp4a.40.29" {
		return "mp4a.40.2"
	}
	return codec
}

func appendAudioRendition(playlist []byte, r *manifest.Rendition, index, groupIndex int, name, selection, uriPrefix string) []byte {
	playlist = fmt.Appendf(playlist, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio%d",NAME="%s"%s,LANGUAGE="%s"`,
		groupIndex, name, selection, sanitizeAttribute(cmp.Or(r.Language, undeterminedLanguage)))
	if r.ChannelCount > 0 {
		playlist = fmt.Appendf(playlist, `,CHANNELS="%d"`, r.ChannelCount)
	}
	return fmt.Appendf(playlist, ",URI=\"%s%d/%s\"\n", uriPrefix, index, mediaPlaylistName)
}

// appendVariant appends the variant that combines the first rendition with the audio renditions in group.
func appendVariant(playlist []byte, m *manifest.Manifest, groupID string, group []int, uriPrefix string) []byte {
	mainIndex, main := 0, &m.Renditions[0]
	if main.IsAudioOnly && len(group) > 0 {
		mainIndex, main = group[0], &manifest.Rendition{}
	}
	var codecs []string
	if main.Codecs != "" {
		codecs = append(codecs, main.Codecs)
	}
	var audioPeak, audioAverage int
	for _, index := range group {
		audio := &m.Renditions[index]
		audioPeak, audioAverage = max(audioPeak, audio.PeakBitrate), max(audioAverage, audio.AverageBitrate)
		if !slices.Contains(codecs, audio.Codecs) {
			codecs = append(codecs, audio.Codecs)
		}
	}
	playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:BANDWIDTH=%d,AVERAGE-BANDWIDTH=%d", main.PeakBitrate+audioPeak, main.AverageBitrate+audioAverage)
	// hls.js 1.7 drops an audio group whose codec the browser lacks in MP4, as Chromium does MP3, even if it is packed audio.
	if hasPackedAudio := len(group) > 0 && isPackedAudio(&m.Renditions[group[0]]); len(codecs) > 0 && !hasPackedAudio {
		playlist = fmt.Appendf(playlist, `,CODECS="%s"`, sanitizeAttribute(strings.Join(codecs, ",")))
	}
	if main.Video.SupplementalCodecs != "" {
		playlist = fmt.Appendf(playlist, ",SUPPLEMENTAL-CODECS=%q", main.Video.SupplementalCodecs)
	}
	if main.Video.Range != "" {
		playlist = append(append(playlist, ",VIDEO-RANGE="...), main.Video.Range...)
	}
	if len(main.Video.CaptionChannels) > 0 {
		playlist = fmt.Appendf(playlist, ",CLOSED-CAPTIONS=%q", captionGroupID)
	}
	if main.Width > 0 && main.Height > 0 {
		playlist = fmt.Appendf(playlist, ",RESOLUTION=%dx%d", main.Width, main.Height)
	}
	if main.FrameRateMilli > 0 {
		playlist = appendThousandths(append(playlist, ",FRAME-RATE="...), int64(main.FrameRateMilli))
	}
	if groupID != "" {
		playlist = fmt.Appendf(playlist, `,AUDIO="%s"`, groupID)
	}
	return fmt.Appendf(playlist, "\n%s%d/%s\n", uriPrefix, mainIndex, mediaPlaylistName)
}

// syntaxReplacer covers a quoted-string's quote and variable references. hls.js also finds a tag in
// the middle of a line, and ffmpeg reads a backslash as an escape.
var syntaxReplacer = strings.NewReplacer(`"`, "'", "{$", "{ $", "#EXT", "# EXT", `\`, "/")

// sanitizeAttribute returns text as the content of a quoted-string that no player interprets.
func sanitizeAttribute(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Cc, unicode.Zl, unicode.Zp) {
			return ' '
		}
		return character
	}, syntaxReplacer.Replace(text))
}

func renderMediaPlaylist(m *manifest.Manifest, renditionIndex int) []byte {
	rendition := &m.Renditions[renditionIndex]
	segmentCount := m.CountSegments(renditionIndex)
	var longest time.Duration
	for index := range segmentCount {
		_, _, duration := m.GetSegment(renditionIndex, index)
		longest = max(longest, duration)
	}
	version, mapTag := 3, ""
	if rendition.Init.Length > 0 {
		version, mapTag = 6, `#EXT-X-MAP:URI="`+initSegmentName+"\"\n"
	}
	playlist := fmt.Appendf(make([]byte, 0, 160+25*segmentCount),
		"#EXTM3U\n#EXT-X-VERSION:%d\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-PLAYLIST-TYPE:VOD\n%s",
		version, int(computeTargetDuration(longest)/time.Second), mapTag)
	extension, _ := getSegmentType(m.Format, rendition)
	for index := range segmentCount {
		_, _, duration := m.GetSegment(renditionIndex, index)
		playlist = appendThousandths(append(playlist, "#EXTINF:"...), duration.Milliseconds())
		playlist = strconv.AppendInt(append(playlist, ",\n"...), int64(index), 10)
		playlist = append(append(playlist, extension...), '\n')
	}
	return append(playlist, "#EXT-X-ENDLIST\n"...)
}

func appendThousandths(text []byte, value int64) []byte {
	text = strconv.AppendInt(text, value/1000, 10)
	return append(text, '.', byte('0'+value/100%10), byte('0'+value/10%10), byte('0'+value%10))
}
