package importer

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// downloadsPerTitle hides the latency of a package's many small objects.
const downloadsPerTitle = 8

// importWorkspace is what one import keeps in --work-dir.
type importWorkspace struct {
	receipts *checkpoint.Store
	// lock has no content. It is held while stagingDirectory is in use.
	lock             *bbolt.DB
	stagingDirectory string
}

// formatWorkspaceName returns the name of a shard's directory in --work-dir.
func (i *importer) formatWorkspaceName(purpose string) string {
	return fmt.Sprintf("import-%.8x", sha256.Sum256(fmt.Appendln([]byte(purpose), i.S3.Endpoint, i.bucket.FormatURL(""), i.ShardIndex, i.ShardCount)))
}

// openImportWorkspace removes the downloads that a killed import with the same name has left.
func openImportWorkspace(workDirectory, name, clusterID string) (*importWorkspace, error) {
	if workDirectory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("%w: pass --work-dir", err)
		}
		workDirectory = filepath.Join(cacheDirectory, "vodstore")
	}
	directory := filepath.Join(workDirectory, name)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	database, err := bbolt.Open(filepath.Join(directory, "state.db"), 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another import of this source and shard is using %s", directory)
	} else if err != nil {
		return nil, fmt.Errorf("open the state in %s: %w", directory, err)
	}
	w := &importWorkspace{checkpoint.Open(workDirectory, clusterID), database, filepath.Join(directory, "staging")}
	return w, errors.Join(os.RemoveAll(w.stagingDirectory), os.Mkdir(w.stagingDirectory, 0o700), w.receipts.IndexEarlierReceipts())
}

func (w *importWorkspace) close() {
	_ = errors.Join(os.RemoveAll(w.stagingDirectory), w.lock.Close()) // The next run removes what is left.
}

// findReceipts returns the video's receipt for the source of current, or nil, and those for other sources.
func findReceipts(list []checkpoint.Receipt, current checkpoint.Receipt) (own *checkpoint.Receipt, others []checkpoint.Receipt) {
	others = slices.Clone(list)
	index := slices.IndexFunc(others, current.HasSameListing)
	if index < 0 {
		index = slices.IndexFunc(others, current.HasSameSource)
	}
	if index >= 0 {
		own = new(others[index])
		return own, slices.DeleteFunc(others, own.HasSameListing)
	}
	return nil, others
}

// stageTitle downloads a title into directory, so that it is verified before any of it is sent, and a busy cluster
// causes no second download. The files are numbered, because keys need not be valid or distinct as local names.
func (t *titleImport) stageTitle(ctx context.Context, directory string) (upload.Job, error) {
	bucket, err := t.bucket.WithLocation(t.entry.Source)
	if err != nil {
		return upload.Job{}, err
	}
	title := t.title
	var receivedBytes atomic.Int64
	updateBar, removeBar := t.display.AddBar(title.ID+" (download)", title.GetSize())
	defer removeBar()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(downloadsPerTitle)
	files := make([]client.ArchiveFile, len(title.Members))
	for index, member := range title.Members {
		files[index] = client.ArchiveFile{Name: member.Path, Path: filepath.Join(directory, strconv.Itoa(index))}
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return bucket.DownloadFile(ctx, member.File, files[index].Path, func(byteCount int64) { updateBar(receivedBytes.Add(byteCount)) })
		})
	}
	job := upload.NewJob(title, directory, files)
	job.EntryPath = t.entry.EntryPath
	return job, group.Wait()
}
