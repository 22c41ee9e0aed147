package manifest

import "slices"

// Roles is the set of purposes of an audio or text rendition.
type Roles uint16

// The numeric values are stored.
const (
	RoleDefault Roles = 1 << iota // It plays unless the viewer prefers another.
	RoleForced                    // Subtitles that are shown even if subtitles are off.
	RoleCaption
	RoleCommentary
	RoleDescription
	RoleDub
	RoleEasyReader
	RoleEnhancedSpeech
	// SelectionRoles tell when a rendition plays, and the others what it contains.
	SelectionRoles = RoleDefault | RoleForced
	// AuxiliaryRoles mark audio that only some viewers choose.
	AuxiliaryRoles = RoleCommentary | RoleDescription | RoleEnhancedSpeech
)

// RoleScheme is the namespace of the roles' names, in MPDs and in MP4 files.
const RoleScheme = "urn:mpeg:dash:role:2011"

// roleNames is indexed by a role's bit.
var roleNames = []string{"main", "forced-subtitle", "caption", "commentary", "description", "dub", "easyreader", "enhanced-audio-intelligibility"}

// ParseRole returns the role with a name of RoleScheme, or 0.
func ParseRole(name string) Roles {
	if index := slices.Index(roleNames, name); index >= 0 {
		return 1 << index
	}
	return 0
}

// HasAny reports whether the sets intersect.
func (r Roles) HasAny(other Roles) bool { return r&other != 0 }

// ListNames returns the names of the roles in RoleScheme.
func (r Roles) ListNames() (names []string) {
	for index, name := range roleNames {
		if r.HasAny(1 << index) {
			names = append(names, name)
		}
	}
	return names
}

// GetRank orders audio renditions, of which the first is the default.
func (r Roles) GetRank() int {
	return 4*convertBool(!r.HasAny(RoleDefault)) + 2*convertBool(r.HasAny(AuxiliaryRoles)) + convertBool(r.HasAny(RoleDub))
}

// HasRoles reports whether m needs format version 3, which v0.5.0 cannot read.
func (m *Manifest) HasRoles() bool {
	return slices.ContainsFunc(m.Renditions, func(r Rendition) bool { return r.Roles != 0 })
}
