package checkpoint

import (
	"bytes"
	"encoding/binary"
	"os"
	"path"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"
)

// memberBucketName has keys of a member's hashed URL and a video ID, in the partition of the member's directory.
const memberBucketName = "members-1"

func formatMemberPrefix(url string) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.HashString(url))
}

// PutMembers durably adds id to the result of ListOwners for each of urls.
func (s *Store) PutMembers(id string, urls []string) error {
	urlsByDirectory := map[string][]string{}
	for _, url := range urls {
		urlsByDirectory[path.Dir(url)] = append(urlsByDirectory[path.Dir(url)], url)
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	for directory, urls := range urlsByDirectory {
		putKeys := func(transaction *bbolt.Tx) error {
			bucket, err := transaction.CreateBucketIfNotExists([]byte(memberBucketName))
			for index := 0; index < len(urls) && err == nil; index++ {
				err = bucket.Put(append(formatMemberPrefix(urls[index]), id...), nil)
			}
			return err
		}
		if err := s.usePartition(directory, false, func(database *bbolt.DB) error { return database.Update(putKeys) }); err != nil {
			return err
		}
	}
	return nil
}

// ListOwners returns the IDs of the videos, in any cluster, that may have url as a member.
func (s *Store) ListOwners(url string) (ids []string, err error) {
	err = s.usePartition(path.Dir(url), true, func(database *bbolt.DB) error {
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
