package dash

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// The schemes of descriptors.
const (
	channelScheme   = "urn:mpeg:dash:23003:3:audio_channel_configuration:2011"
	trickModeScheme = "http://dashif.org/guidelines/trickmode"
	purposeScheme   = "urn:tva:metadata:cs:AudioPurposeCS:2007"
	transferScheme  = "urn:mpeg:mpegB:cicp:TransferCharacteristics"
	cea608Scheme    = "urn:scte:dash:cc:cea-608:2015"
	cea708Scheme    = "urn:scte:dash:cc:cea-708:2015"
)

var (
	rolesByPurpose   = map[string]manifest.Roles{"1": manifest.RoleDescription, "2": manifest.RoleCaption}
	rangesByTransfer = map[string]string{"16": "PQ", "18": "HLG"}
	// captionNumberPattern matches the start of "CC3=deu" and of "2=lang:deu".
	captionNumberPattern = regexp.MustCompile(`^\s*(?:CC)?([1-9]\d?)=`)
)

// maxOtherRoleCount bounds Representation.OtherRoles, which each representation of a set inherits.
const maxOtherRoleCount = 8

// describeRepresentation takes the result of the set's descriptors as inherited.
func describeRepresentation(set *adaptationSet, inherited *Representation, own *level) Representation {
	r := Representation{ID: own.ID, MIMEType: cmp.Or(own.MIMEType, set.MIMEType), IsEncrypted: cmp.Or(own.Protection, set.Protection) != nil}
	r.Rendition = manifest.Rendition{
		IsAudioOnly: strings.HasPrefix(r.MIMEType, "audio/"), Codecs: fmt.Sprintf("%.100s", cmp.Or(own.Codecs, set.Codecs)),
		Language: track.NormalizeLanguage(set.Language), Name: fmt.Sprintf("%.64s", cmp.Or(set.Label, own.Label, set.LabelAttribute, set.Language, own.ID, "Track")),
		PeakBitrate: int(own.Bandwidth), AverageBitrate: int(own.Bandwidth),
		Width: int(cmp.Or(own.Width, set.Width)), Height: int(cmp.Or(own.Height, set.Height)),
	}
	r.IsText = set.ContentType == "text" || strings.HasPrefix(r.MIMEType, "text/") || r.MIMEType == "application/ttml+xml" || textCodecPattern.MatchString(r.Codecs)
	r.IsPreview = inherited.IsPreview || strings.HasPrefix(r.MIMEType, "image/")
	r.Roles, r.OtherRoles, r.ChannelCount = inherited.Roles, slices.Clip(inherited.OtherRoles), inherited.ChannelCount
	r.Video.Range, r.Video.CaptionChannels = inherited.Video.Range, slices.Clip(inherited.Video.CaptionChannels)
	r.applyDescriptors(own)
	return r
}

func (r *Representation) applyDescriptors(current *level) {
	for _, property := range slices.Concat(current.Channels, current.Essential, current.Supplemental, current.Accessibility, current.Roles) {
		r.applyDescriptor(property)
	}
}

func (r *Representation) applyDescriptor(property descriptor) {
	switch property.Scheme {
	case manifest.RoleScheme:
		name := strings.ReplaceAll(property.Value, "_", "-") // Some packagers write forced_subtitle.
		if r.Roles |= manifest.ParseRole(name); manifest.ParseRole(name) == 0 && name != "subtitle" && len(r.OtherRoles) < maxOtherRoleCount {
			r.OtherRoles = append(r.OtherRoles, name)
		}
	case purposeScheme:
		r.Roles |= rolesByPurpose[property.Value]
	case channelScheme:
		count, _ := strconv.ParseUint(property.Value, 10, 8) // 0 is unknown.
		r.ChannelCount = int(count)
	case trickModeScheme:
		r.IsPreview = true
	case transferScheme:
		r.Video.Range = cmp.Or(rangesByTransfer[property.Value], r.Video.Range)
	case cea608Scheme:
		r.addCaptionChannels(property.Value, "CC", 4)
	case cea708Scheme:
		r.addCaptionChannels(property.Value, "SERVICE", 63)
	}
}

// addCaptionChannels takes a list of SCTE 214-1, whose entries without a number count from 1.
func (r *Representation) addCaptionChannels(list, prefix string, maxNumber int) {
	for index, entry := range strings.SplitN(list, ";", maxNumber) {
		number := index + 1
		if match := captionNumberPattern.FindStringSubmatch(entry); match != nil {
			number, _ = strconv.Atoi(match[1])
		}
		if channel := prefix + strconv.Itoa(number); number <= maxNumber && !slices.Contains(r.Video.CaptionChannels, channel) {
			r.Video.CaptionChannels = append(r.Video.CaptionChannels, channel)
		}
	}
}
