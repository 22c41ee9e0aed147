package checkpoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
)

// memberBucketName has keys of a member's hashed URL and a video ID, in the partition of the member's directory.
const memberBucketName = "members-1"

func formatMemberPrefix(url string) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.HashString(url))
}

// member is one key of the index.
type member struct{ id, url string }

// PutMembers durably adds id to the result of ListOwners for each of urls.
func (s *Store) PutMembers(id string, urls []string) error {
	var members []member
	for _, url := range urls {
		members = append(members, member{id, url})
	}
	return s.putMembers(members)
}

func (s *Store) putMembers(members []member) error {
	membersByPartition := map[uint64][]member{}
	for _, m := range members {
		partition := getPartition(path.Dir(m.url))
		membersByPartition[partition] = append(membersByPartition[partition], m)
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	for partition, members := range membersByPartition {
		// Unsorted keys make one large transaction quadratic.
		slices.SortFunc(members, func(x, y member) int { return cmp.Compare(xxh3.HashString(x.url), xxh3.HashString(y.url)) })
		putKeys := func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists([]byte(memberBucketName))
			for index := 0; index < len(members) && err == nil; index++ {
				err = bucket.Put(append(formatMemberPrefix(members[index].url), members[index].id...), nil)
			}
			return err
		}
		if err := s.usePartition(partition, false, func(database *bbolt.DB) error { return database.Update(putKeys) }); err != nil {
			return err
		}
	}
	return nil
}

// IndexEarlierReceipts adds the SourceURL of every receipt to the index, which releases up to v0.8.0 omitted. It does so once for each work directory.
func (s *Store) IndexEarlierReceipts() error {
	markerPath := filepath.Join(s.directory, "sources-indexed")
	if _, err := os.Stat(markerPath); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for partition := range uint64(partitionCount) {
		var members []member
		readSources := func(transaction *bbolt.Tx) error {
			bucket := transaction.Bucket([]byte(formatName))
			if bucket == nil {
				return nil
			}
			return bucket.ForEach(func(id, _ []byte) error {
				list, err := decodeReceipts(bucket, string(id))
				for _, receipt := range list {
					members = append(members, member{string(id), receipt.SourceURL})
				}
				return err
			})
		}
		if err := s.usePartition(partition, true, func(database *bbolt.DB) error { return database.View(readSources) }); err != nil {
			return err
		} else if err := s.putMembers(members); err != nil {
			return err
		}
	}
	return os.WriteFile(markerPath, nil, 0o600)
}

// ListOwners returns the IDs of the videos, in any cluster, that may have url as a member.
func (s *Store) ListOwners(url string) (ids []string, err error) {
	err = s.usePartition(getPartition(path.Dir(url)), true, func(database *bbolt.DB) error {
		return database.View(func(transaction *bbolt.Tx) error {
			if bucket := transaction.Bucket([]byte(memberBucketName)); bucket != nil {
				prefix, cursor := formatMemberPrefix(url), bucket.Cursor()
				for key, _ := cursor.Seek(prefix); bytes.HasPrefix(key, prefix); key, _ = cursor.Next() {
					ids = append(ids, string(key[len(prefix):]))
				}
			}
			return nil
		})
	})
	return ids, err
}
