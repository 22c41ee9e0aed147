package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// receiptBucket maps a title's name to its receipt. The suffix is the format version.
var receiptBucket = []byte("receipts-1")

// importState lets a repeated import skip titles without downloading them. A receipt counts only if
// it matches both the bucket and the cluster, so a stale or lost state costs only time.
type importState struct {
	database         *bbolt.DB
	stagingDirectory string
}

// openImportState removes the downloads that a killed import with the same identity has left.
func openImportState(workDirectory, identity string) (*importState, error) {
	if workDirectory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("%w: pass --work-dir", err)
		}
		workDirectory = filepath.Join(cacheDirectory, "vodstore")
	}
	directory := filepath.Join(workDirectory, fmt.Sprintf("import-%.8x", sha256.Sum256([]byte(identity))))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	database, err := bbolt.Open(filepath.Join(directory, "state.db"), 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another import of this source and shard is using %s", directory)
	} else if err != nil {
		return nil, fmt.Errorf("open the state in %s, which is safe to delete: %w", directory, err)
	}
	state := &importState{database: database, stagingDirectory: filepath.Join(directory, "staging")}
	return state, errors.Join(os.RemoveAll(state.stagingDirectory), os.Mkdir(state.stagingDirectory, 0o700))
}

func (s *importState) hasReceipt(name, receipt string) (found bool) {
	_ = s.database.View(func(transaction *bbolt.Tx) error { // After an error, the title is compared by content.
		bucket := transaction.Bucket(receiptBucket)
		found = bucket != nil && string(bucket.Get([]byte(name))) == receipt
		return nil
	})
	return found
}

func (s *importState) putReceipt(name, receipt string) error {
	return s.database.Batch(func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(receiptBucket)
		if err != nil {
			return err
		}
		return bucket.Put([]byte(name), []byte(receipt))
	})
}
