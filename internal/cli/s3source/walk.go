package s3source

import (
	"context"
	"errors"
	"strings"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentListings = 16

// Visitor receives the entries of Walk concurrently.
type Visitor struct {
	// IsPlaylist selects the files that make their directory a package.
	IsPlaylist func(name string) bool
	// VisitTitle gets each package, and each object outside packages that is not hidden.
	VisitTitle func(*Title)
	// VisitFailure gets each name whose titles could not be found.
	VisitFailure func(name string, err error)
}

type walker struct {
	Visitor
	bucket *Bucket
	group  errgroup.Group
}

// Walk holds one page of each listing in progress, whatever the size of the bucket.
func (b *Bucket) Walk(ctx context.Context, visitor Visitor) {
	w := &walker{Visitor: visitor, bucket: b}
	w.group.SetLimit(maxConcurrentListings)
	w.startDirectory(ctx, "")
	_ = w.group.Wait() // VisitFailure has received the errors.
}

func (w *walker) startDirectory(ctx context.Context, directory string) {
	walk := func() error {
		if err := w.walkDirectory(ctx, directory); err != nil && ctx.Err() == nil {
			w.VisitFailure(directory, err)
		}
		return nil
	}
	if !w.group.TryGo(walk) {
		_ = walk()
	}
}

func (w *walker) walkDirectory(ctx context.Context, directory string) error {
	isPackage, err := w.containsPlaylist(ctx, directory)
	if err != nil {
		return err
	} else if isPackage {
		w.VisitTitle(&Title{Name: directory})
		return nil
	}
	for entry, err := range w.bucket.listObjects(ctx, directory, false) {
		switch {
		case err != nil:
			return err
		case isHidden(strings.TrimPrefix(entry.Key, directory)):
		case strings.HasSuffix(entry.Key, "/"):
			w.startDirectory(ctx, entry.Key)
		case w.IsPlaylist(entry.Key):
			w.VisitFailure(entry.Key, errors.New("the playlist's directory has too many entries for a package"))
		default:
			title := &Title{Name: entry.Key}
			title.addObject(&entry)
			w.VisitTitle(title)
		}
	}
	return nil
}

func (w *walker) containsPlaylist(ctx context.Context, directory string) (bool, error) {
	entryCount := 0
	for entry, err := range w.bucket.listObjects(ctx, directory, false) {
		if entryCount++; err != nil || entryCount > maxPackageFiles {
			return false, err
		} else if w.IsPlaylist(entry.Key) {
			return true, nil
		}
	}
	return false, nil
}
