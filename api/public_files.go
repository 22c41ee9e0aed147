package api

import (
	"path"
	"slices"
	"strings"
)

// PublicPatterns selects the files of a package that viewers may fetch although no playlist
// references them. A pattern has the syntax of path.Match, and selects a file or a whole directory.
type PublicPatterns struct {
	Patterns []string `json:"patterns"`
}

// InitialRevision is the PublicFiles.Revision of a version whose files nobody has published since its upload, in a video that never had a hide.
const InitialRevision = "0"

// PublicFilesUpdate is the body of PUT /v1/videos/{id}/public-files.
type PublicFilesUpdate struct {
	Patterns []string `json:"patterns"`
	// Additive publishes the files of Patterns, and changes no other file.
	Additive bool `json:"additive,omitempty"`
	// KeepHidden, with Additive, publishes no file that is on the video's list of hidden files.
	KeepHidden bool `json:"keep_hidden,omitempty"`
	// IfRevision, unless empty, refuses the update if PublicFiles.Revision differs. Send it with If-Match.
	IfRevision string `json:"if_revision,omitempty"`
}

// PublicFiles lists the unreferenced files of a video's current version, and which of them are public.
type PublicFiles struct {
	VideoID      string             `json:"video_id"`
	Version      string             `json:"version"`
	Patterns     []string           `json:"patterns"`
	Unreferenced []UnreferencedFile `json:"unreferenced"`
	// Revision changes with the patterns of Version, and with HiddenPatterns.
	Revision string `json:"revision,omitempty"`
	// MayBeInherited means that a track edit may have copied the patterns, so files may have been hidden even at InitialRevision.
	MayBeInherited bool `json:"may_be_inherited,omitempty"`
	// HidesAreListed means that no upload can publish a file that was hidden in Version. It is false
	// if v0.7.0, or a cluster in its upgrade, may have recorded a hide in the patterns alone.
	HidesAreListed bool `json:"hides_are_listed,omitempty"`
	// HiddenPatterns is the video's list of hidden files, which applies to every version and to later uploads.
	HiddenPatterns []string `json:"hidden_patterns,omitempty"`
}

// UnreferencedFile is a file of a package that no playlist references.
type UnreferencedFile struct {
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	Public bool   `json:"public"`
	// Denied means that the video's list of hidden files selects Path, so that no upload publishes it.
	Denied bool `json:"denied,omitempty"`
}

// HiddenFiles lists the files that a request has hidden in at least one version.
type HiddenFiles struct {
	Hidden []UnreferencedFile `json:"hidden"`
	// Unlisted means that the hide is in effect, but that Hidden is incomplete and a pattern may be
	// misspelled, because the catalog is being rebuilt or a version is unreadable.
	Unlisted bool `json:"unlisted,omitempty"`
	// Referenced has up to 100 matching files that a playlist references. They lose their file links, but streams still fetch them.
	Referenced []string `json:"referenced,omitempty"`
	// StoredVersionsOnly means that a node still runs v0.7.0, so the hide does not apply to later uploads.
	StoredVersionsOnly bool `json:"stored_versions_only,omitempty"`
}

var wildcardEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// BuildPublicPatterns selects exactly the public files, naming whole directories where it can.
func BuildPublicPatterns(files []UnreferencedFile) []string {
	hasHiddenFile := map[string]bool{}
	for _, file := range files {
		for directory := file.Path; !file.Public && directory != "."; {
			directory = path.Dir(directory)
			hasHiddenFile[directory] = true
		}
	}
	if len(hasHiddenFile) == 0 && len(files) > 0 {
		return []string{"*"}
	}
	patterns := []string{}
	for _, file := range files {
		if name := file.Path; file.Public {
			for !hasHiddenFile[path.Dir(name)] {
				name = path.Dir(name)
			}
			patterns = append(patterns, EscapePattern(name))
		}
	}
	return slices.Compact(patterns) // The files are sorted by path.
}

// EscapePattern returns the pattern that selects filePath literally.
func EscapePattern(filePath string) string { return wildcardEscaper.Replace(filePath) }
