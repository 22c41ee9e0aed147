package hls

import (
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// characteristic is a Media Characteristic Tag of RFC 8216 or of Apple's AVFoundation.
type characteristic struct {
	role manifest.Roles
	tag  string
}

var characteristics = []characteristic{
	{manifest.RoleCaption, "public.accessibility.transcribes-spoken-dialog"},
	{manifest.RoleCaption, "public.accessibility.describes-music-and-sound"},
	{manifest.RoleCommentary, "public.auxiliary-content"},
	{manifest.RoleDescription, "public.accessibility.describes-video"},
	{manifest.RoleDub, "public.translation.dubbed"},
	{manifest.RoleEasyReader, "public.easy-to-read"},
	{manifest.RoleEnhancedSpeech, "public.accessibility.enhances-speech-intelligibility"},
}

// formatSelection returns the attributes by which a player selects renditions[group[position]]. Only the first of a
// language and purpose has AUTOSELECT, as RFC 8216 recommends, and a commentary has it only as the default.
func formatSelection(renditions []manifest.Rendition, group []int, position int, isDefault bool) (attributes string) {
	r := &renditions[group[position]]
	isRepeated := slices.ContainsFunc(group[:position], func(index int) bool {
		return renditions[index].Language == r.Language && (renditions[index].Roles^r.Roles)&^manifest.RoleDefault == 0
	})
	isForced := r.IsText && r.Roles.HasAny(manifest.RoleForced)
	if isDefault {
		attributes = ",AUTOSELECT=YES,DEFAULT=YES"
	} else if isForced || !isRepeated && !r.Roles.HasAny(manifest.RoleCommentary) {
		attributes = ",AUTOSELECT=YES"
	}
	if isForced {
		attributes += ",FORCED=YES"
	}
	var tags []string
	for _, known := range characteristics {
		if r.Roles.HasAny(known.role) {
			tags = append(tags, known.tag)
		}
	}
	if tags != nil {
		attributes += `,CHARACTERISTICS="` + strings.Join(tags, ",") + `"`
	}
	return attributes
}

// GetRoles returns the roles in an EXT-X-MEDIA tag, and the characteristics that have none.
func (r *Reference) GetRoles() (roles manifest.Roles, otherTags []string) {
	if r.GetAttribute("DEFAULT") == "YES" {
		roles |= manifest.RoleDefault
	}
	if r.GetAttribute("FORCED") == "YES" {
		roles |= manifest.RoleForced
	}
	for tag := range strings.FieldsSeq(strings.ReplaceAll(r.GetAttribute("CHARACTERISTICS"), ",", " ")) {
		if index := slices.IndexFunc(characteristics, func(known characteristic) bool { return known.tag == tag }); index >= 0 {
			roles |= characteristics[index].role
		} else {
			otherTags = append(otherTags, tag)
		}
	}
	return roles, otherTags
}
