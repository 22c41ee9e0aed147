// Package importplan has the format of an import's plan: JSON Lines, with one Entry for each title or other key (docs/import.md).
package importplan

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/format/video"
)

// Version is that of the entries that this release writes. A reader refuses unknown fields, so a new optional
// field needs no new version; a new meaning of a field does.
const Version = 1

// Action is what applying an entry does.
type Action string

// The actions. Only Import and Reimport store a video.
const (
	Import   Action = "import"   // Store the title, unless its video was deleted or changed.
	Reimport Action = "reimport" // Store the title regardless of earlier imports.
	Review   Action = "review"   // Fail, until the operator has chosen another action.
	Fail     Action = "fail"     // The title is invalid, or a directory could not be listed.
	Omit     Action = "omit"     // The title has a file of a deleted or changed video.
	Ignore   Action = "ignore"   // The key belongs to no title.
)

var actions = []Action{Import, Reimport, Review, Fail, Omit, Ignore}

// IsStoring reports whether the action stores a video.
func (a Action) IsStoring() bool { return a == Import || a == Reimport }

// Entry is one line. It depends on no other line, so a plan can be filtered, sorted and split.
type Entry struct {
	Version int    `json:"version"`
	Action  Action `json:"action"`
	ID      string `json:"id,omitempty"`
	// Source is the s3:// URL of the directory to which all names are relative.
	Source string `json:"source"`
	Name   string `json:"name"`
	Reason string `json:"reason,omitempty"`
	// EntryPath is client.UploadOptions.EntryPath.
	EntryPath string   `json:"entry,omitempty"`
	Public    []string `json:"public,omitempty"`
	// Supersedes has the SHA-256 of each video, by ID, whose files are a part of this title. Its takedown omits the title.
	Supersedes map[string]string `json:"supersedes,omitempty"`
	// Prefix and SourceName are the arguments from which the ID was derived. Both are empty for a mapped ID.
	Prefix     string `json:"prefix,omitempty"`
	SourceName string `json:"source_name,omitempty"`
	// ShardKey and EntryNames are those of discovery.Title.
	ShardKey   string   `json:"shard_key,omitempty"`
	EntryNames []string `json:"entry_names,omitempty"`
	Files      []File   `json:"files,omitempty"`
}

// File is an object as it was listed. An object that has changed since fails its title.
type File struct {
	Name string `json:"name"`
	// Path is the name in the uploaded archive. It is empty for a file that is uploaded by itself.
	Path       string    `json:"path,omitempty"`
	Size       int64     `json:"size"`
	EntityTag  string    `json:"etag"`
	ModifiedAt time.Time `json:"modified,omitzero"`
}

// NewEntry returns the entry that imports title.
func NewEntry(source string, title *discovery.Title) *Entry {
	entry := &Entry{Version: Version, Action: Import, ID: title.ID, Source: source, Name: title.Name, SourceName: title.SourceName, ShardKey: title.ShardKey, EntryNames: title.EntryNames}
	if title.SourceName != "" { // A later walk must select the same shard, even if the ID is edited.
		entry.ShardKey = cmp.Or(title.ShardKey, title.ID)
	}
	for _, member := range title.Members {
		entry.Files = append(entry.Files, File{member.Name, member.Path, member.Size, member.EntityTag, member.ModifiedAt})
	}
	return entry
}

// GetTitle is the inverse of NewEntry.
func (e *Entry) GetTitle() *discovery.Title {
	title := &discovery.Title{ID: e.ID, Name: e.Name, SourceName: e.SourceName, ShardKey: e.ShardKey, EntryNames: e.EntryNames}
	for _, file := range e.Files {
		title.Members = append(title.Members, discovery.Member{File: discovery.File{Name: file.Name, Size: file.Size, EntityTag: file.EntityTag, ModifiedAt: file.ModifiedAt}, Path: file.Path})
	}
	return title
}

// IsInShard reports whether the process with this index applies the entry. It agrees with a sharded discovery.Walk.
func (e *Entry) IsInShard(index, count uint64) bool {
	return discovery.IsInShard(cmp.Or(e.ShardKey, e.ID, e.Name), index, count)
}

// Validate checks an entry that a user may have edited.
func (e *Entry) Validate() error {
	bucket, hasScheme := strings.CutPrefix(e.Source, "s3://")
	switch {
	case e.Version != Version:
		return fmt.Errorf("version is %d, expected %d", e.Version, Version)
	case !slices.Contains(actions, e.Action):
		return fmt.Errorf("action is %.40q, expected one of %q", e.Action, actions)
	case !hasScheme || strings.Index(bucket, "/") < 1 || !strings.HasSuffix(bucket, "/"):
		return fmt.Errorf("source is %.200q, expected s3://BUCKET/ or s3://BUCKET/PREFIX/", e.Source)
	case !e.Action.IsStoring():
		return nil
	case len(e.Files) == 0:
		return fmt.Errorf("the action %s needs files", e.Action)
	}
	if err := cmp.Or(video.ValidateID(e.ID), video.CheckNewPatterns(e.Public, nil)); err != nil {
		return err
	}
	for id := range e.Supersedes {
		if err := video.ValidateID(id); err != nil {
			return fmt.Errorf("supersedes: %w", err)
		}
	}
	isUsed := map[string]bool{}
	for _, file := range e.Files {
		if err := file.checkFields(len(e.Files) == 1, isUsed[file.Path]); err != nil {
			return fmt.Errorf("file %.200q: %w", file.Name, err)
		}
		isUsed[file.Path] = true
	}
	if e.EntryPath != "" && !isUsed[e.EntryPath] && !isUsed[""] {
		return fmt.Errorf("entry is %.200q, expected the path of one of its files", e.EntryPath)
	}
	return nil
}

func (f *File) checkFields(isOnlyFile, isDuplicate bool) error {
	switch {
	case f.Name == "" || f.Size < 0 || f.Size == 0 && f.EntityTag == "":
		return errors.New("expected the name, size and etag of an object, as in its listing")
	case f.Path == "" && !isOnlyFile || f.Path != "" && (f.Path == "." || !fs.ValidPath(f.Path)):
		return fmt.Errorf("path is %.200q, expected its relative path in the title", f.Path)
	case isDuplicate:
		return fmt.Errorf("another file has the path %.200q", f.Path)
	}
	return nil
}
