package etcdadapter

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// DamageError means that a database does not hold what was written to it.
type DamageError struct{ Cause error }

func (e *DamageError) Error() string { return "the database is damaged: " + e.Cause.Error() }

// storedChecksum is written with each commit of a database.
type storedChecksum struct {
	contentChecksum
	Applied control.LogPosition `json:"applied"`
	// Damage is why the replica was stopped. What it applied last may be wrong.
	Damage string `json:"damage,omitempty"`
}

// memberEntry is a value of etcd's members bucket. The first member's holds the checksum: etcd ignores
// the field, and a release without checksums erases it before it changes the database.
type memberEntry struct {
	membership.Member
	Checksum *storedChecksum `json:"vodstore_checksum"`
}

// verifyFile reads the database at path, which must not be open. It returns its checksums and the
// position that it has applied, or a *DamageError.
func (f *Files) verifyFile(path string) (table *checksumTable, applied control.LogPosition, err error) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil, applied, &DamageError{errors.New("the file is empty")}
	}
	database, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if code, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && code != syscall.EIO {
		return nil, applied, err
	} else if err != nil {
		return nil, applied, &DamageError{err}
	}
	defer database.Close()
	return f.verifyDatabase(context.Background(), database)
}

// verifyDatabase checks the last commit of database. Without a stored checksum it can check only the structure.
func (f *Files) verifyDatabase(ctx context.Context, database *bolt.DB) (*checksumTable, control.LogPosition, error) {
	content := databaseContent{members: f.members}
	err := database.View(func(transaction *bolt.Tx) error {
		err := visitEntries(transaction, func(bucket, key, value []byte) error {
			return cmp.Or(ctx.Err(), content.addEntry(bucket, key, value))
		})
		if err = cmp.Or(err, content.verifyChecksum()); err != nil {
			return cmp.Or[error](ctx.Err(), &DamageError{err})
		}
		return nil
	})
	return &content.table, content.applied, err
}

// databaseContent is what verifyDatabase has read.
type databaseContent struct {
	members     []*membership.Member // expected
	memberCount int
	table       checksumTable
	applied     control.LogPosition
	stored      *storedChecksum
}

func (c *databaseContent) addEntry(bucket, key, value []byte) (err error) {
	c.table.recordPut(bucket, key, value)
	switch isMeta := bytes.Equal(bucket, schema.Meta.Name()); {
	case bytes.Equal(bucket, schema.Key.Name()):
		stored := storedRevision{revision: parseRevision(key)}
		if stored.revision.Main == 0 {
			return fmt.Errorf("key %.40x is not a revision", key)
		}
		err = stored.parse(value)
	case bytes.Equal(bucket, schema.Members.Name()):
		err = c.addMember(key, value)
	case isMeta && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		_, err = binary.Decode(value, binary.BigEndian, &c.applied.Index)
	case isMeta && bytes.Equal(key, schema.MetaTermKeyName):
		_, err = binary.Decode(value, binary.BigEndian, &c.applied.Term)
	}
	return err
}

func (c *databaseContent) addMember(key, value []byte) error {
	if !slices.ContainsFunc(c.members, func(member *membership.Member) bool { return member.ID.String() == string(key) }) {
		return fmt.Errorf("member %.40q does not belong to this shard", key)
	}
	var entry memberEntry
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entry); err != nil {
		return fmt.Errorf("decode member %s: %w", key, err)
	}
	c.stored = cmp.Or(entry.Checksum, c.stored)
	c.memberCount++
	return nil
}

func (c *databaseContent) verifyChecksum() error {
	switch actual := (storedChecksum{contentChecksum: c.table.content, Applied: c.applied}); {
	case c.memberCount != len(c.members) || c.applied.Index == 0:
		return fmt.Errorf("it has %d members and applied index %d, expected %d and at least 1", c.memberCount, c.applied.Index, len(c.members))
	case c.stored == nil || *c.stored == actual:
		return nil
	case c.stored.Damage != "":
		return errors.New(c.stored.Damage)
	default:
		return fmt.Errorf("its checksum is %v, expected %v", actual, *c.stored)
	}
}
