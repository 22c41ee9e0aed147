package hls

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/internal/format/manifest"
)

const (
	captionGroupID  = "captions"
	subtitleGroupID = "subtitles"
	// Apple's authoring rules require a LANGUAGE for every rendition.
	undeterminedLanguage = "und"
)

// RenderMultivariant returns the multivariant playlist. Each URI is uriPrefix, which is empty or
// ends with a slash, followed by a path for Resolve.
func RenderMultivariant(m *manifest.Manifest, uriPrefix string) []byte {
	if m.Package == nil {
		return RenderLadder(m, func(index int) string { return uriPrefix + strconv.Itoa(index) + "/" + mediaPlaylistName })
	}
	return []byte(RewriteURIs(m.Package.Multivariant, func(uri string) string { return uriPrefix + uri }))
}

// RenderLadder returns the multivariant playlist of m.Renditions, which are ordered by rank. getURI
// returns the URI of a rendition's media playlist.
func RenderLadder(m *manifest.Manifest, getURI func(renditionIndex int) string) []byte {
	playlist := append(make([]byte, 0, 512), "#EXTM3U\n"...)
	if !m.HasDependentSegments {
		playlist = append(playlist, "#EXT-X-INDEPENDENT-SEGMENTS\n"...)
	}
	for _, channel := range listCaptionChannels(m) {
		playlist = fmt.Appendf(playlist, "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=%q,NAME=%[2]q,LANGUAGE=%q,INSTREAM-ID=%[2]q\n", captionGroupID, channel, undeterminedLanguage)
	}
	var groups [][]int
	if len(m.Renditions) > 1 {
		groups = groupAudioRenditions(m)
	}
	playlist = appendSubtitles(appendAudioGroups(playlist, m, groups, getURI), m, getURI)
	if len(groups) == 0 {
		groups = [][]int{nil}
	}
	for groupIndex, group := range groups {
		for index := 0; index == 0 || index < len(m.Renditions) && m.Renditions[index].IsVideo(); index++ {
			playlist = appendVariant(playlist, m, index, groupIndex, group, getURI)
		}
	}
	return playlist
}

// listCaptionChannels returns the channels that any rendition has.
func listCaptionChannels(m *manifest.Manifest) (channels []string) {
	for index := range m.Renditions {
		for _, channel := range m.Renditions[index].Video.CaptionChannels {
			if !slices.Contains(channels, channel) {
				channels = append(channels, channel)
			}
		}
	}
	return channels
}

func appendSubtitles(playlist []byte, m *manifest.Manifest, getURI func(int) string) []byte {
	defaultIndex := slices.IndexFunc(m.Renditions, func(r manifest.Rendition) bool { return r.IsText && r.Roles.HasAny(manifest.RoleDefault) })
	var names []string
	var group []int
	for index := range m.Renditions {
		if r := &m.Renditions[index]; r.IsText {
			names, group = append(names, chooseDistinctName(r.Name, names)), append(group, index)
			playlist = fmt.Appendf(playlist, "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=%q,NAME=\"%s\"%s,LANGUAGE=\"%s\",URI=\"%s\"\n", subtitleGroupID, names[len(names)-1],
				formatSelection(m.Renditions, group, len(group)-1, index == defaultIndex), sanitizeAttribute(cmp.Or(r.Language, undeterminedLanguage)), getURI(index))
		}
	}
	return playlist
}

// appendAudioGroups appends groups of one codec each, because a player refuses a variant if it lacks any
// of its codecs. Only the first group has a default, or a player would choose the language by its
// preferred codec (journal/player-compatibility.md).
func appendAudioGroups(playlist []byte, m *manifest.Manifest, groups [][]int, getURI func(int) string) []byte {
	for groupIndex, group := range groups {
		var names []string
		for position, index := range group {
			names = append(names, chooseDistinctName(m.Renditions[index].Name, names))
			selection := formatSelection(m.Renditions, group, position, groupIndex == 0 && position == 0)
			playlist = appendAudioRendition(playlist, &m.Renditions[index], groupIndex, names[position], selection, getURI(index))
		}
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

func appendAudioRendition(playlist []byte, r *manifest.Rendition, groupIndex int, name, selection, uri string) []byte {
	playlist = fmt.Appendf(playlist, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio%d",NAME="%s"%s,LANGUAGE="%s"`,
		groupIndex, name, selection, sanitizeAttribute(cmp.Or(r.Language, undeterminedLanguage)))
	if r.ChannelCount > 0 {
		playlist = fmt.Appendf(playlist, `,CHANNELS="%d"`, r.ChannelCount)
	}
	return fmt.Appendf(playlist, ",URI=\"%s\"\n", uri)
}

// appendVariant appends the variant that combines rendition mainIndex with the audio renditions in group.
func appendVariant(playlist []byte, m *manifest.Manifest, mainIndex, groupIndex int, group []int, getURI func(int) string) []byte {
	main := &m.Renditions[mainIndex]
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
	if len(listCaptionChannels(m)) > 0 {
		playlist = fmt.Appendf(playlist, ",CLOSED-CAPTIONS=%q", captionGroupID)
	}
	if main.Width > 0 && main.Height > 0 {
		playlist = fmt.Appendf(playlist, ",RESOLUTION=%dx%d", main.Width, main.Height)
	}
	if main.FrameRateMilli > 0 {
		playlist = appendThousandths(append(playlist, ",FRAME-RATE="...), int64(main.FrameRateMilli))
	}
	if len(group) > 0 {
		playlist = fmt.Appendf(playlist, `,AUDIO="audio%d"`, groupIndex)
	}
	if m.Renditions[len(m.Renditions)-1].IsText {
		playlist = fmt.Appendf(playlist, ",SUBTITLES=%q", subtitleGroupID)
	}
	return fmt.Appendf(playlist, "\n%s\n", getURI(mainIndex))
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
