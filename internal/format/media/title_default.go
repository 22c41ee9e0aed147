package media

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// audioIdentity identifies a served audio track of a title.
type audioIdentity struct {
	part, stream, hash string
	// hasSelection means that a setting or a file name states whether the track is the default.
	hasSelection bool
	// hasOmittedCopy means that it is served in place of another part's track.
	hasOmittedCopy bool
}

// listAudioIdentities follows hashTracks. The default is first.
func (b *titleBuilder) listAudioIdentities() (identities []audioIdentity) {
	for _, t := range b.tracks {
		if !t.IsAudioOnly {
			continue
		}
		firstIndex := slices.IndexFunc(b.allTracks, func(other *titleTrack) bool { return other.part == t.part && other.IsAudioOnly })
		identities = append(identities, audioIdentity{
			part: t.part.Path, stream: fmt.Sprintf("audio:%d", slices.Index(b.allTracks, t)-firstIndex), hash: t.hash,
			hasSelection:   t.isNotDefault || t.Roles.HasAny(manifest.RoleDefault),
			hasOmittedCopy: slices.ContainsFunc(b.allTracks, func(other *titleTrack) bool { return other.servedCopy == t && other.part != t.part }),
		})
	}
	return identities
}

// FindDisplacedDefault returns the part and the attributes that restore the default audio of previous, or "" unless
// the asset, an edit of previous, has another default that nothing selects. addedPart is the part that previous lacks, or "".
func (a *Asset) FindDisplacedDefault(previous *manifest.Manifest, addedPart string) (part string, attributes TrackAttributes) {
	tracks, hash := a.audioIdentities, findDefaultAudioHash(previous)
	if len(tracks) == 0 || tracks[0].hasSelection {
		return "", attributes
	}
	index := slices.IndexFunc(tracks, func(t audioIdentity) bool { return t.hash == hash })
	if index < 0 && !tracks[0].hasOmittedCopy { // A first edit or an earlier part changes the hashes.
		index = slices.IndexFunc(tracks, func(t audioIdentity) bool { return t.part != addedPart || t.hasOmittedCopy })
	}
	if index <= 0 || tracks[index].hasSelection {
		return "", attributes
	}
	return tracks[index].part, TrackAttributes{Stream: tracks[index].stream, Default: new(true)}
}

// findDefaultAudioHash returns "" unless m is a title with audio.
func findDefaultAudioHash(m *manifest.Manifest) string {
	if m.Format != manifest.FormatTitle {
		return ""
	}
	playlist, err := hls.ParsePlaylist("", m.Package.Multivariant, manifest.MaxObjectCount)
	if err != nil {
		return ""
	}
	for _, tag := range playlist.Renditions {
		if tag.GetAttribute("TYPE") == "AUDIO" && tag.GetAttribute("DEFAULT") == "YES" {
			return manifest.GetTrackHash(tag.GetAttribute("URI"))
		}
	}
	return ""
}

// AddPart lets a new part with a name such as fr.default.m4a override the result of FindDisplacedDefault.
func (s *TitleSettings) AddPart(part string) {
	if _, _, roles := parsePartName(part); !roles.HasAny(manifest.RoleDefault) || (&hlspackage.File{Path: part}).HasExtension(subtitleExtensions...) {
		return
	}
	for index := range s.Tracks {
		if setting := &s.Tracks[index]; strings.HasPrefix(setting.Stream, "audio:") && setting.Default != nil && *setting.Default {
			setting.Default = nil
		}
	}
}
