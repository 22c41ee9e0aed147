// Package checkpoint records which source each imported video came from (journal/s3-import.md).
package checkpoint

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/sovira/vodstore/internal/cli/discovery"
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
	// MemberHashes identify the playlists, video files and series of segments of a package: the sorted results of HashURL.
	MemberHashes []uint32 `json:"member_hashes,omitempty"`
	// PublicPatterns is the formatted list of the patterns that were published.
	PublicPatterns string `json:"public_patterns"`
	// IsRenamed means that an edited plan chose the ID, instead of the one that was derived with Prefix.
	IsRenamed bool   `json:"renamed,omitempty"`
	Prefix    string `json:"prefix,omitempty"`
	// HasOrigin means that the cluster has the api.Origin of this listing with its server, and that ListOwners finds SourceURL.
	HasOrigin bool `json:"has_origin_2,omitempty"`
	// IsPackage means that the title has a playlist. A mapped one has no EntryURLs.
	IsPackage bool `json:"package,omitempty"`
	// EntryPath is the playlist that a plan has selected.
	EntryPath string `json:"entry,omitempty"`
	// PlaylistURLs are those of all playlists and MPDs, without their extensions. They are not stored.
	PlaylistURLs []string `json:"-"`
}

// HashURL returns an element of MemberHashes.
func HashURL(url string) uint32 { return uint32(xxh3.HashString(url)) }

// Contains reports whether the title had the playlist or video file at url.
func (r Receipt) Contains(url string) bool {
	_, found := slices.BinarySearch(r.MemberHashes, HashURL(url))
	return found || r.SourceURL == url
}

// IsEntry takes a file that the title contains, and reports whether it is an entry playlist or the title has none.
func (r Receipt) IsEntry(url string) bool {
	if len(r.EntryURLs) == 0 {
		return !r.IsPackage || discovery.IsPlaylist(url)
	}
	return discovery.IsPlaylist(url) && slices.Contains(r.EntryURLs, strings.TrimSuffix(url, path.Ext(url)))
}

// HasSameKey reports whether two receipts name the same title, perhaps on different servers. A title
// stays the same when its entry becomes a rendition of a new one.
func (r Receipt) HasSameKey(other Receipt) bool {
	return r.SourceURL == other.SourceURL && (len(r.EntryURLs) == 0 || len(other.EntryURLs) == 0 || r.hasEntryOf(other) || other.hasEntryOf(r))
}

func (r Receipt) hasEntryOf(other Receipt) bool {
	return slices.ContainsFunc(other.EntryURLs, func(url string) bool {
		return slices.Contains(r.EntryURLs, url) || slices.Contains(r.PlaylistURLs, url)
	})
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
func (s *Store) List(id string) ([]Receipt, error) {
	lists, err := s.ListAll([]string{id})
	return lists[id], err
}

// ListAll is List for several videos. It opens each partition once, and omits the videos without receipts.
func (s *Store) ListAll(ids []string) (map[string][]Receipt, error) {
	lists, idsByPartition := map[string][]Receipt{}, map[uint64][]string{}
	for _, id := range ids {
		idsByPartition[getPartition(id)] = append(idsByPartition[getPartition(id)], id)
	}
	for partition, ids := range idsByPartition {
		readLists := func(transaction *bbolt.Tx) error {
			for _, id := range ids {
				list, err := decodeReceipts(transaction.Bucket([]byte(formatName)), id)
				if err != nil {
					return err
				} else if list = slices.DeleteFunc(list, s.isOtherCluster); len(list) > 0 {
					lists[id] = list
				}
			}
			return nil
		}
		if err := s.usePartition(partition, true, func(database *bbolt.DB) error { return database.View(readLists) }); err != nil {
			return nil, err
		}
	}
	return lists, nil
}

// Put durably replaces the video's receipt for the same source.
func (s *Store) Put(id string, receipt Receipt) error {
	receipt.ClusterID = s.clusterID
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	return s.usePartition(getPartition(id), false, func(database *bbolt.DB) error {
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

// getPartition has a seed that makes it independent of import shards, which hash the ID too.
func getPartition(id string) uint64 { return xxh3.HashStringSeed(id, 1) % partitionCount }

// usePartition does not call use for a read of a partition that was never written.
func (s *Store) usePartition(index uint64, isReadOnly bool, use func(*bbolt.DB) error) error {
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
