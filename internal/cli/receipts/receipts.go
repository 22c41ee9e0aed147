// Package receipts records which source each imported video came from (journal/s3-import.md).
package receipts

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
)

const (
	// formatName ends with the format version, which also covers partitionCount.
	formatName     = "receipts-2"
	partitionCount = 64
	lockTimeout    = time.Minute
)

// Receipt states that a cluster had a video with the content of a source.
type Receipt struct {
	// ClusterID is empty if the cluster did not tell it. Such a receipt applies to any cluster.
	ClusterID string `json:"cluster_id"`
	SourceURL string `json:"source_url"`
	// Endpoint is the S3 server, and EntryURLs are those of discovery.Title.EntryNames. v0.6.0 wrote neither.
	Endpoint  string   `json:"endpoint,omitempty"`
	EntryURLs []string `json:"entry_urls,omitempty"`
	// Fingerprint is that of the source's listing, and SHA256 is that of the video, or empty if that was already deleted.
	Fingerprint string `json:"fingerprint"`
	SHA256      string `json:"sha256"`
	// MemberHashes identify the playlists and video files of a package: the low 32 bits of the XXH3 of each URL.
	MemberHashes []uint32 `json:"member_hashes,omitempty"`
	// PublicPatterns is the formatted list of the patterns that were published.
	PublicPatterns string `json:"public_patterns"`
}

// HasSameKey reports whether two receipts name the same title, perhaps on different servers.
func (r Receipt) HasSameKey(other Receipt) bool {
	return r.SourceURL == other.SourceURL && (len(r.EntryURLs) == 0 || len(other.EntryURLs) == 0 ||
		slices.ContainsFunc(r.EntryURLs, func(url string) bool { return slices.Contains(other.EntryURLs, url) }))
}

// HasSameSource is HasSameKey for one server.
func (r Receipt) HasSameSource(other Receipt) bool {
	return r.HasSameKey(other) && (r.Endpoint == other.Endpoint || r.Endpoint == "" || other.Endpoint == "")
}

// HasSameListing recognizes a source under another name of its server.
func (r Receipt) HasSameListing(other Receipt) bool {
	return r.SourceURL == other.SourceURL && r.Fingerprint == other.Fingerprint
}

// DescribeSource names the source in a message.
func (r Receipt) DescribeSource() string {
	url := r.SourceURL
	if len(r.EntryURLs) > 0 {
		url = r.EntryURLs[0] + ".*"
	}
	if r.Endpoint == "" {
		return url
	}
	return url + " at " + r.Endpoint
}

// Store maps video IDs to receipts. Processes share it: an operation locks one partition's file while it runs.
type Store struct {
	directory, clusterID string
	// mutexes spare this process's goroutines the polling for file locks.
	mutexes [partitionCount]sync.Mutex
}

// Open returns the receipts of one cluster in workDirectory.
func Open(workDirectory, clusterID string) *Store {
	return &Store{directory: filepath.Join(workDirectory, formatName), clusterID: clusterID}
}

func (s *Store) isOtherCluster(receipt Receipt) bool {
	return receipt.ClusterID != s.clusterID && receipt.ClusterID != "" && s.clusterID != ""
}

// List returns the receipts of a video, one for each source.
func (s *Store) List(id string) (list []Receipt, err error) {
	err = s.usePartition(id, true, func(database *bbolt.DB) error {
		return database.View(func(transaction *bbolt.Tx) error {
			list, err = decodeReceipts(transaction.Bucket([]byte(formatName)), id)
			return err
		})
	})
	return slices.DeleteFunc(list, s.isOtherCluster), err
}

// Put durably replaces the video's receipt for the same source.
func (s *Store) Put(id string, receipt Receipt) error {
	receipt.ClusterID = s.clusterID
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	return s.usePartition(id, false, func(database *bbolt.DB) error {
		return database.Update(func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists([]byte(formatName))
			if err != nil {
				return err
			}
			list, err := decodeReceipts(bucket, id)
			if err != nil {
				return err
			}
			list = slices.DeleteFunc(list, func(other Receipt) bool { return receipt.HasSameSource(other) && !s.isOtherCluster(other) })
			encoded, _ := json.Marshal(append(list, receipt)) // It has only strings.
			return bucket.Put([]byte(id), encoded)
		})
	})
}

func decodeReceipts(bucket *bbolt.Bucket, id string) (list []Receipt, err error) {
	if bucket != nil && bucket.Get([]byte(id)) != nil {
		err = json.Unmarshal(bucket.Get([]byte(id)), &list)
	}
	return list, err
}

// usePartition does not call use for a read of a partition that was never written.
func (s *Store) usePartition(id string, isReadOnly bool, use func(*bbolt.DB) error) error {
	// The seed makes partitions independent of import shards, which hash the ID too.
	index := xxh3.HashStringSeed(id, 1) % partitionCount
	s.mutexes[index].Lock()
	defer s.mutexes[index].Unlock()
	path := filepath.Join(s.directory, fmt.Sprintf("%02d.db", index))
	if info, err := os.Stat(path); isReadOnly && (errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0) {
		return nil
	}
	database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: isReadOnly})
	if err == nil {
		err = errors.Join(use(database), database.Close())
	}
	if err != nil {
		return fmt.Errorf("access the import receipts in %s: %w", path, err)
	}
	return nil
}
