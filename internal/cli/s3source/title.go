package s3source

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

const (
	// maxPackageFiles is the gateways' limit, and bounds the memory of one title.
	maxPackageFiles = 100_000
	// downloadsPerTitle hides the latency of a package's many small objects.
	downloadsPerTitle = 8
)

type object struct {
	name, entityTag string
	size            int64
}

// Title is one object, or the objects of one package.
type Title struct {
	// Name is relative to the bucket's prefix. That of a package is empty or ends with a slash.
	Name string
	// Size and ModifiedAt of a package are set by ListFiles.
	Size       int64
	ModifiedAt time.Time
	objects    []object
}

// IsPackage reports whether the title is a directory.
func (t *Title) IsPackage() bool { return t.Name == "" || strings.HasSuffix(t.Name, "/") }

func (t *Title) addObject(listed *minio.ObjectInfo) {
	t.objects, t.Size = append(t.objects, object{listed.Key, listed.ETag, listed.Size}), t.Size+listed.Size
	if listed.LastModified.After(t.ModifiedAt) {
		t.ModifiedAt = listed.LastModified
	}
}

// ComputeFingerprint returns a value that changes with the title's content.
func (t *Title) ComputeFingerprint() string {
	digest := sha256.New()
	for _, file := range t.objects {
		fmt.Fprintf(digest, "%q %q %d\n", file.name, file.entityTag, file.size)
	}
	return fmt.Sprintf("%x-%d", digest.Sum(nil), t.ModifiedAt.Unix())
}

func isHidden(relativeName string) bool { return strings.Contains("/"+relativeName, "/.") }

// ListFiles completes the title of a package. Like an upload of a directory, it omits hidden files.
func (b *Bucket) ListFiles(ctx context.Context, title *Title) error {
	if !title.IsPackage() {
		return nil
	}
	for listed, err := range b.listObjects(ctx, title.Name, true) {
		switch {
		case err != nil:
			return err
		case len(title.objects) == maxPackageFiles:
			return fmt.Errorf("the package has more than %d files", maxPackageFiles)
		case !isHidden(strings.TrimPrefix(listed.Key, title.Name)):
			title.addObject(&listed)
		}
	}
	return nil
}

// Download creates the file or directory localPath. It calls addProgress concurrently.
func (b *Bucket) Download(ctx context.Context, title *Title, localPath string, addProgress func(byteCount int64)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadsPerTitle)
	for _, source := range title.objects {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			file, err := createFile(localPath, strings.TrimPrefix(source.name, title.Name))
			if err != nil {
				return fmt.Errorf("store %s locally: %w", b.FormatURL(source.name), err)
			}
			return errors.Join(b.downloadObject(ctx, source, file, addProgress), file.Close())
		})
	}
	return group.Wait()
}

// createFile fails if two keys map to one file, as on a file system that ignores case.
func createFile(root, relativeName string) (*os.File, error) {
	name, err := filepath.Localize(path.Clean(relativeName))
	if err != nil {
		return nil, err
	}
	name = filepath.Join(root, name)
	if err := os.MkdirAll(filepath.Dir(name), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}
