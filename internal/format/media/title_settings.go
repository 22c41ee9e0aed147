package media

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// SettingsPath names the file of a title that overrides the attributes of its tracks.
	SettingsPath     = "vodstore-tracks.json"
	settingsVersion  = 1
	maxSettingsBytes = 256 << 10
	maxLabelBytes    = 64
)

// TrackAttributes are the values to set for one audio or subtitle track of a part. A nil field is unchanged.
type TrackAttributes struct {
	// Stream selects one of several tracks, such as audio:0 or subtitles:1.
	Stream   string  `json:"stream,omitempty"`
	Label    *string `json:"label,omitempty"`
	Language *string `json:"language,omitempty"`
	Role     *string `json:"role,omitempty"`
	Default  *bool   `json:"default,omitempty"`
	Forced   *bool   `json:"forced,omitempty"`
}

type trackSetting struct {
	Part string `json:"part"`
	TrackAttributes
}

// TitleSettings is the content of the file at SettingsPath. Its entries apply in order.
type TitleSettings struct {
	Version int            `json:"version"`
	Tracks  []trackSetting `json:"tracks"`
}

// findSettingsPath returns SettingsPath, unless only a subdirectory has a file of that name, as after `tar cf film.tar film/`.
func findSettingsPath(files, parts []*hlspackage.File) (string, error) {
	var paths []string
	isHidden := newHiddenPredicate(parts)
	for _, file := range files {
		if path.Base(file.Path) == SettingsPath && !isHidden(file) {
			paths = append(paths, file.Path)
		}
	}
	if len(paths) == 0 || slices.Contains(paths, SettingsPath) {
		return SettingsPath, nil
	} else if len(paths) > 1 {
		return "", fmt.Errorf("%w: the title has the settings %q and %q, expected one such file", ErrInvalid, paths[0], paths[1])
	}
	return paths[0], nil
}

// IsSettingsFile reports whether the file at filePath in the source of a stored title has its settings. It serves no such file.
func IsSettingsFile(stored *manifest.Package, filePath string) bool {
	return path.Base(filePath) == SettingsPath && stored.FindFile(filePath) == nil
}

// ReadTitleSettings parses the file at filePath, whose paths are relative to its directory. Those of the result are relative to the root.
func ReadTitleSettings(source io.Reader, filePath string) (settings TitleSettings, err error) {
	data, err := io.ReadAll(io.LimitReader(source, maxSettingsBytes))
	if err != nil {
		return settings, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil {
		return settings, fmt.Errorf("%w: %s is not valid JSON of at most %d bytes: %.200s", ErrInvalid, SettingsPath, maxSettingsBytes, err.Error())
	} else if settings.Version != settingsVersion {
		return settings, fmt.Errorf("%w: %s has version %d, expected %d", ErrInvalid, SettingsPath, settings.Version, settingsVersion)
	}
	directory, _ := path.Split(filePath)
	for index := range settings.Tracks {
		settings.Tracks[index].Part = directory + settings.Tracks[index].Part
	}
	return settings, nil
}

// Encode returns the file at SettingsPath, or nil if there are no settings.
func (s *TitleSettings) Encode() (data []byte) {
	if len(s.Tracks) > 0 {
		data, _ = json.MarshalIndent(TitleSettings{settingsVersion, s.Tracks}, "", "  ") // It has only strings and Booleans.
	}
	return data
}

// RemovePart removes the settings of a part's tracks.
func (s *TitleSettings) RemovePart(part string) {
	s.Tracks = slices.DeleteFunc(s.Tracks, func(setting trackSetting) bool { return setting.Part == part })
}

// SetAttributes appends attributes, so that they override every entry for the track, however that addresses it.
// It removes the values that they replace.
func (s *TitleSettings) SetAttributes(part string, attributes TrackAttributes) {
	for index := range s.Tracks {
		if earlier := &s.Tracks[index]; earlier.Part == part && earlier.Stream == attributes.Stream {
			clearIfReplaced(&earlier.Label, attributes.Label)
			clearIfReplaced(&earlier.Language, attributes.Language)
			clearIfReplaced(&earlier.Role, attributes.Role)
			clearIfReplaced(&earlier.Default, attributes.Default)
			clearIfReplaced(&earlier.Forced, attributes.Forced)
		}
	}
	empty := trackSetting{part, TrackAttributes{Stream: attributes.Stream}}
	s.Tracks = append(slices.DeleteFunc(s.Tracks, func(setting trackSetting) bool { return setting == empty }), trackSetting{part, attributes})
}

func clearIfReplaced[T any](field **T, replacement *T) {
	if replacement != nil {
		*field = nil
	}
}

// Validate checks the values, but not whether they suit a track.
func (a *TrackAttributes) Validate() error {
	switch {
	case a.Label != nil && (strings.TrimSpace(*a.Label) == "" || len(*a.Label) > maxLabelBytes || !utf8.ValidString(*a.Label) || strings.ContainsFunc(*a.Label, unicode.IsControl)):
		return fmt.Errorf("label is %.100q, expected 1 to %d bytes of UTF-8 without control characters", *a.Label, maxLabelBytes)
	case a.Language != nil && *a.Language != "und" && track.NormalizeLanguage(*a.Language) == "":
		return fmt.Errorf("language is %.40q, expected a tag such as en, pt-BR or und", *a.Language)
	case a.Role != nil && *a.Role != "none" && manifest.ParseRole(*a.Role)&^manifest.SelectionRoles == 0:
		return fmt.Errorf("role is %.40q, expected none, %s", *a.Role, strings.Join((^manifest.SelectionRoles).ListNames(), ", "))
	}
	return nil
}

func (b *titleBuilder) applySettings(settings TitleSettings) error {
	for _, setting := range settings.Tracks {
		t, err := b.findTrack(setting)
		if err = cmp.Or(err, setting.Validate()); err == nil && !t.IsText && setting.Forced != nil {
			if err = errors.New("only subtitles can be forced"); setting.Stream == "" {
				err = &StreamError{err, setting.Part, []string{"audio:0"}} // The setting may be for the subtitles of a replaced file.
			}
		}
		if err != nil {
			return fmt.Errorf("%w: the attributes of part %.200q: %w", ErrInvalid, setting.Part, err)
		}
		b.applyAttributes(t, setting.TrackAttributes)
		if setting.Stream == "" {
			b.implicitStreamParts = append(b.implicitStreamParts, setting.Part)
		}
	}
	return nil
}

// findTrack returns the served copy of audio that several parts repeat.
func (b *titleBuilder) findTrack(setting trackSetting) (*titleTrack, error) {
	var matches []*titleTrack
	var choices, streams []string
	counts := map[string]int{}
	for _, t := range b.allTracks {
		if t.part.Path != setting.Part || t.IsVideo() {
			continue
		}
		kind := "audio"
		if t.IsText {
			kind = "subtitles"
		}
		stream := fmt.Sprintf("%s:%d", kind, counts[kind])
		if counts[kind]++; setting.Stream == "" || setting.Stream == stream {
			matches = append(matches, t)
		}
		choices, streams = append(choices, fmt.Sprintf("%s (%q)", stream, t.Name)), append(streams, stream)
	}
	if len(choices) == 0 {
		return nil, &StreamError{errors.New("the title has no such part with audio or subtitles"), setting.Part, nil}
	} else if len(matches) != 1 {
		return nil, &StreamError{fmt.Errorf("stream is %.40q, expected one of %s", setting.Stream, strings.Join(choices, ", ")), setting.Part, streams}
	}
	t := matches[0]
	for t.servedCopy != nil {
		t = t.servedCopy
	}
	return t, nil
}

func (b *titleBuilder) applyAttributes(t *titleTrack, attributes TrackAttributes) {
	setRole := func(role manifest.Roles, isSet *bool) {
		if isSet != nil && *isSet {
			t.Roles |= role
		} else if isSet != nil {
			t.Roles &^= role
		}
	}
	for _, other := range b.tracks {
		if attributes.Default != nil && *attributes.Default && other.IsText == t.IsText {
			other.Roles &^= manifest.RoleDefault
		}
	}
	setRole(manifest.RoleDefault, attributes.Default)
	setRole(manifest.RoleForced, attributes.Forced)
	if attributes.Forced != nil {
		t.leadingRoles &^= manifest.RoleForced
	}
	if attributes.Default != nil {
		t.isNotDefault = !*attributes.Default
	}
	if t.Name = *cmp.Or(attributes.Label, &t.Name); attributes.Language != nil {
		t.Language, t.conflictingTag, t.possibleLanguages = track.NormalizeLanguage(*attributes.Language), "", nil
	}
	if attributes.Role != nil {
		t.Roles, t.maxRank = t.Roles&manifest.SelectionRoles|manifest.ParseRole(*attributes.Role), math.MaxInt
		t.leadingRoles &= manifest.SelectionRoles
	}
}
