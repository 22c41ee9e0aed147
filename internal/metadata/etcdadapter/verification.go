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
	"syscall"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"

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
	Checksum *storedChecksum `json:"vodstore_checksum,omitempty"`
}

// verifyFile reads the database at path, which must not be open. A damaged one gives a *DamageError.
func (f *Files) verifyFile(path string) (*databaseContent, error) {
	if info, err := os.Stat(path); err == nil && info.Size() == 0 {
		return nil, &DamageError{errors.New("the file is empty")}
	}
	database, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true})
	if code, isSystemError := errors.AsType[syscall.Errno](err); isSystemError && code != syscall.EIO {
		return nil, err
	} else if err != nil {
		return nil, &DamageError{err}
	}
	defer database.Close()
	return f.verifyDatabase(context.Background(), database)
}

// verifyDatabase checks the last commit of database. Without a stored checksum it can check only the structure.
func (f *Files) verifyDatabase(ctx context.Context, database *bolt.DB) (*databaseContent, error) {
	content := &databaseContent{}
	err := database.View(func(transaction *bolt.Tx) error {
		err := visitEntries(transaction, func(bucket, key, value []byte) error {
			return cmp.Or(ctx.Err(), content.addEntry(bucket, key, value))
		})
		if err = cmp.Or(err, f.verifyMembers(&content.members), content.verifyChecksum()); err != nil {
			return cmp.Or[error](ctx.Err(), &DamageError{err})
		}
		return nil
	})
	return content, err
}

// databaseContent is what verifyDatabase has read.
type databaseContent struct {
	members   storedMembers
	confState raftpb.ConfState
	table     checksumTable
	applied   control.LogPosition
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
	case isMeta && bytes.Equal(key, schema.MetaConfStateName):
		err = json.Unmarshal(value, &c.confState)
	case isMeta && bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		_, err = binary.Decode(value, binary.BigEndian, &c.applied.Index)
	case isMeta && bytes.Equal(key, schema.MetaTermKeyName):
		_, err = binary.Decode(value, binary.BigEndian, &c.applied.Term)
	default:
		err = c.members.addEntry(bucket, key, value)
	}
	return err
}

func (c *databaseContent) verifyChecksum() error {
	// A commit may fall between a change of the ConfState and that of the members, but a voter has been a learner before.
	for _, id := range c.confState.Voters {
		if c.members.byID[types.ID(id)] == nil {
			return fmt.Errorf("voter %x is not among its %d members", id, len(c.members.byID))
		}
	}
	switch actual, stored := (storedChecksum{contentChecksum: c.table.content, Applied: c.applied}), c.members.checksum; {
	case c.applied.Index == 0:
		return errors.New("its applied index is 0, expected at least 1")
	case stored == nil || *stored == actual:
		return nil
	case stored.Damage != "":
		return errors.New(stored.Damage)
	default:
		return fmt.Errorf("its checksum is %v, expected %v", actual, *stored)
	}
}
