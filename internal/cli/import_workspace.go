package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/receipts"
)

// downloadsPerTitle hides the latency of a package's many small objects.
const downloadsPerTitle = 8

// importWorkspace is what one import keeps in --work-dir.
type importWorkspace struct {
	receipts *receipts.Store
	// database locks stagingDirectory. It also holds the receipts of v0.5.0.
	database         *bbolt.DB
	stagingDirectory string
	workDirectory    string
}

// formatWorkspaceName returns the name of a shard's directory in --work-dir. v0.6.0 used the same.
func (i *importer) formatWorkspaceName(shardIndex uint64) string {
	return fmt.Sprintf("import-%.8x", sha256.Sum256(fmt.Appendln(nil, i.S3.Endpoint, i.bucket.FormatURL(""), shardIndex, i.ShardCount)))
}

// hasOtherWorkspaces reports whether --work-dir was ever used with another endpoint, source or --shard-count.
func (i *importer) hasOtherWorkspaces() (bool, error) {
	entries, err := os.ReadDir(i.workspace.workDirectory)
	for shardIndex := range i.ShardCount {
		name := i.formatWorkspaceName(shardIndex)
		entries = slices.DeleteFunc(entries, func(entry os.DirEntry) bool {
			return entry.Name() == name || !entry.IsDir() || !strings.HasPrefix(entry.Name(), "import-")
		})
	}
	return len(entries) > 0, err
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
	w := &importWorkspace{receipts.Open(workDirectory, clusterID), database, filepath.Join(directory, "staging"), workDirectory}
	return w, errors.Join(os.RemoveAll(w.stagingDirectory), os.Mkdir(w.stagingDirectory, 0o700))
}

// findReceipts returns the video's receipt for the source of current, or nil, and those for other sources.
func (w *importWorkspace) findReceipts(id string, current receipts.Receipt) (own *receipts.Receipt, others []receipts.Receipt, err error) {
	if others, err = w.receipts.List(id); err != nil {
		return nil, nil, err
	}
	index := slices.IndexFunc(others, current.HasSameListing)
	if index < 0 {
		index = slices.IndexFunc(others, current.HasSameSource)
	}
	if index >= 0 {
		own = new(others[index])
		return own, slices.DeleteFunc(others, own.HasSameListing), nil
	}
	err = w.database.View(func(transaction *bbolt.Tx) error {
		if bucket := transaction.Bucket([]byte("receipts-1")); bucket != nil {
			if fields := strings.SplitN(string(bucket.Get([]byte(current.SourceURL))), " ", 3); len(fields) == 3 {
				own = &receipts.Receipt{SourceURL: current.SourceURL, Fingerprint: fields[0], SHA256: fields[1], PublicPatterns: fields[2]}
			}
		}
		return nil
	})
	return own, others, err
}

// stageTitle downloads a title into directory, so that it is verified before any of it is sent, and a busy cluster
// causes no second download. The files are numbered, because keys need not be valid or distinct as local names.
func (i *importer) stageTitle(ctx context.Context, title *discovery.Title, directory string) (uploadJob, error) {
	var receivedBytes atomic.Int64
	updateBar, removeBar := i.display.addBar(title.ID+" (download)", title.GetSize())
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
			return i.bucket.DownloadFile(ctx, member.File, files[index].Path, func(byteCount int64) { updateBar(receivedBytes.Add(byteCount)) })
		})
	}
	return newUploadJob(title, directory, files), group.Wait()
}
