package media

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// omitRepeatedAudio serves one copy of the audio that several renditions of a ladder contain. A later part's
// copy has other cache keys, so it replaces an earlier one only if its bitrate is a quarter higher.
func (b *titleBuilder) omitRepeatedAudio(settings TitleSettings) (err error) {
	b.allTracks = b.tracks
	b.recordAssignedAttributes(settings)
	var served []*titleTrack
	for _, t := range b.tracks {
		index := slices.IndexFunc(served, func(other *titleTrack) bool {
			if !t.resemblesAudio(other) {
				return false
			} else if !t.isDeclaredDistinct(other) {
				return true
			}
			err = cmp.Or(err, t.computeHash(), other.computeHash())
			return t.hash == other.hash
		})
		if index < 0 {
			served = append(served, t)
			continue
		} else if t.AverageBitrate > served[index].AverageBitrate*5/4 {
			t, served[index] = served[index], t
		}
		t.servedCopy = served[index]
		for field, value := range t.assigned {
			t.servedCopy.assigned[field] = cmp.Or(t.servedCopy.assigned[field], value)
		}
		b.Warnings = append(b.Warnings, fmt.Sprintf("%q: audio track %q is stored but not served: another rendition has a track of the same name and codec", t.part.Path, t.Name))
	}
	b.tracks = served
	return err
}

// recordAssignedAttributes sets titleTrack.assigned. applySettings reports the invalid entries.
func (b *titleBuilder) recordAssignedAttributes(settings TitleSettings) {
	for _, setting := range settings.Tracks {
		t, err := b.findTrack(setting)
		if err != nil {
			continue
		}
		if setting.Language != nil {
			setting.Language = new(track.NormalizeLanguage(*setting.Language))
		}
		for field, value := range []*string{setting.Label, setting.Language, setting.Role} {
			t.assigned[field] = *cmp.Or(value, &t.assigned[field])
		}
	}
}

// resemblesAudio compares what the files of two video parts tell about their audio.
func (t *titleTrack) resemblesAudio(other *titleTrack) bool {
	return t.isMuxedAudio && other.isMuxedAudio && other.Name == t.Name && other.Language == t.Language && other.Codecs == t.Codecs && other.ChannelCount == t.ChannelCount && other.Roles == t.Roles
}

// isDeclaredDistinct reports whether the settings tell the tracks apart. In a ladder, an attribute
// that only one copy has describes all of them. Parts with equivalent videos are no ladder.
func (t *titleTrack) isDeclaredDistinct(other *titleTrack) bool {
	for field, value := range t.assigned {
		if otherValue := other.assigned[field]; value != otherValue && (value != "" && otherValue != "" || areEquivalentVideos(t.partVideo, other.partVideo)) {
			return true
		}
	}
	return false
}
