// Package discovery divides the files of a directory or a bucket into titles (journal/s3-import.md).
package discovery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"strconv"
	"strings"
	"time"
)

// File is an entry of a listing.
type File struct {
	// Name is relative to the root of the source. That of a directory ends with a slash.
	Name        string
	IsDirectory bool
	Size        int64
	EntityTag   string
	ModifiedAt  time.Time
}

// Source is a tree of files.
type Source interface {
	// ListFiles yields the entries of directory, which is empty for the root. A recursive listing has no directories.
	ListFiles(ctx context.Context, directory string, isRecursive bool) iter.Seq2[File, error]
	// ReadStart returns the first maxBytes of a file, or all of a shorter one.
	ReadStart(ctx context.Context, file File, maxBytes int64) ([]byte, error)
}

// Member is a file of a title.
type Member struct {
	File
	// Path is the name in the uploaded archive. It is empty if the file is uploaded by itself.
	Path string
	// IsReferenced is true for an entry of a package and for what it references, unless Options.IsKnown has accepted the title.
	IsReferenced bool
}

// Title is the files of one video.
type Title struct {
	ID string
	// SourceName is the argument of video.DeriveID, or empty for a mapped ID.
	SourceName string
	// Name is that of the title's directory, playlist or file.
	Name    string
	Members []Member
	// EntryNames identify a package by its playlists: two packages with one Name are the same if they share one.
	// It is empty for other titles, and for one that Options.IsKnown has accepted.
	EntryNames []string
	// ShardKey, unless empty, selects the shard instead of ID. All titles of a directory with playlists have the same.
	ShardKey string
	// CheckComplete, unless nil, fails with ErrMayBeIncomplete if the title looks like a part of a package. It may read from the source.
	CheckComplete func(context.Context) error
	// CheckOverwrite, unless nil, fails with ErrMayBeMixed if a writer may be replacing the files that were imported at importedAt.
	// importedKeyCount is the number of the keys that wasImported accepts, or 0 if that is unknown.
	CheckOverwrite func(ctx context.Context, importedAt time.Time, importedKeyCount int, wasImported func(key string) bool) error
	// Err is the reason why the title cannot be uploaded. ID is empty if a directory could not be listed.
	Err error
}

// GetSize returns the total size of the members in bytes.
func (t *Title) GetSize() (size int64) {
	for _, member := range t.Members {
		size += member.Size
	}
	return size
}

// ComputeFingerprint returns a value that changes with the title's content. Import receipts store it.
func (t *Title) ComputeFingerprint() string {
	digest := sha256.New()
	var modifiedAt time.Time
	for _, member := range t.Members {
		fmt.Fprintf(digest, "%q %q %d\n", member.Name, member.EntityTag, member.Size)
		if t.Name+member.Path != member.Name {
			fmt.Fprintf(digest, "as %q\n", member.Path)
		}
		if member.ModifiedAt.After(modifiedAt) {
			modifiedAt = member.ModifiedAt
		}
	}
	return fmt.Sprintf("%x-%d", digest.Sum(nil), modifiedAt.Unix())
}

// Fingerprint is the parts of a result of ComputeFingerprint.
type Fingerprint struct {
	// Digest covers the names and the content.
	Digest string
	// ModifiedAt is that of the newest member, in whole seconds.
	ModifiedAt time.Time
}

// ParseFingerprint takes a result of ComputeFingerprint.
func ParseFingerprint(text string) Fingerprint {
	digest, suffix, _ := strings.Cut(text, "-")
	seconds, _ := strconv.ParseInt(suffix, 10, 64) // With 0, every file counts as later.
	return Fingerprint{digest, time.Unix(seconds, 0)}
}

// IsLaterThan compares whole seconds, like a Fingerprint.
func (f File) IsLaterThan(moment time.Time) bool { return f.ModifiedAt.Unix() > moment.Unix() }

// ListOtherNames returns the names of the members that are neither Name nor below it.
func (t *Title) ListOtherNames() (names []string) {
	for _, member := range t.Members {
		if isBelow := isDirectoryName(t.Name) && strings.HasPrefix(member.Name, t.Name); !isBelow && member.Name != t.Name {
			names = append(names, member.Name)
		}
	}
	return names
}
