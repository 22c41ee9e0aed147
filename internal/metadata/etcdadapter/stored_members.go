package etcdadapter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/sovira/vodstore/internal/rpc/control"
)

// storedMembers is a shard's configuration as etcd keeps it.
type storedMembers struct {
	byID      map[types.ID]*membership.Member
	isRemoved map[types.ID]bool
	checksum  *storedChecksum // of the whole database
}

func (s *storedMembers) allocateMaps() {
	if s.byID == nil {
		s.byID, s.isRemoved = map[types.ID]*membership.Member{}, map[types.ID]bool{}
	}
}

// addEntry ignores the entries of other buckets.
func (s *storedMembers) addEntry(bucket, key, value []byte) error {
	s.allocateMaps()
	switch {
	case bytes.Equal(bucket, schema.MembersRemoved.Name()):
		id, err := types.IDFromString(string(key))
		s.isRemoved[id] = true
		return err
	case bytes.Equal(bucket, schema.Members.Name()):
		entry, err := decodeMemberEntry(key, value)
		if s.byID[entry.ID] = &entry.Member; entry.Checksum != nil {
			s.checksum = entry.Checksum
		}
		return err
	}
	return nil
}

func decodeMemberEntry(key, value []byte) (entry memberEntry, err error) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&entry); err != nil {
		return entry, fmt.Errorf("decode member %.40q: %w", key, err)
	} else if entry.ID.String() != string(key) {
		return entry, fmt.Errorf("member %.40q has ID %s", key, entry.ID)
	}
	return entry, nil
}

// applyChange has the effect of a Raft entry on etcd. An ID only advances, so it does not matter
// which later changes s has already.
func (s *storedMembers) applyChange(encoded []byte) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(encoded, &change); err != nil {
		return err
	}
	switch id := types.ID(change.GetNodeId()); {
	case s.isRemoved[id]:
	case change.GetType() == raftpb.ConfChangeRemoveNode:
		delete(s.byID, id)
		s.isRemoved[id] = true
	case change.GetType() == raftpb.ConfChangeAddLearnerNode && s.byID[id] == nil:
		s.byID[id] = &membership.Member{}
		return json.Unmarshal(change.Context, s.byID[id])
	case change.GetType() == raftpb.ConfChangeAddNode && s.byID[id] != nil:
		s.byID[id].IsLearner = false
	}
	return nil
}

// readStoredMembers returns nil unless the database at path is closed and these buckets are readable.
func readStoredMembers(path string) *storedMembers {
	stored := &storedMembers{}
	var err error
	guardRead(func(cause error) { err = cause }, func() {
		var database *bolt.DB
		if database, err = bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: lockTimeout}); err != nil {
			return
		}
		defer database.Close()
		err = database.View(func(transaction *bolt.Tx) (err error) {
			for _, name := range [][]byte{schema.Members.Name(), schema.MembersRemoved.Name()} {
				bucket := openCheckedBucket(transaction, name)
				newPathChecker(transaction).checkRange(bucket, nil, []byte{0xff}, 0)
				err = errors.Join(err, bucket.ForEach(func(key, value []byte) error { return stored.addEntry(name, key, value) }))
			}
			return err
		})
	})
	if err != nil || len(stored.byID) == 0 {
		return nil
	}
	return stored
}

// verifyMembers checks that each ID derives from its member's name and from this shard.
func (f *Files) verifyMembers(stored *storedMembers) error {
	if len(stored.byID) == 0 {
		return errors.New("it has 0 members, expected at least 1")
	}
	for id, member := range stored.byID {
		if id != f.deriveID(member.Name, stored.isRemoved) {
			return fmt.Errorf("member %s does not belong to this shard", id)
		}
	}
	return nil
}

// saveMembers replaces previous by configuration, in one commit.
func (f *Files) saveMembers(database backend.Backend, previous storedMembers, configuration *control.ShardConfiguration) (saved storedMembers, err error) {
	saved.allocateMaps()
	for _, replica := range configuration.Replicas {
		if saved.byID[types.ID(replica.ID)], err = f.newEtcdMember(replica); err != nil {
			return saved, err
		}
	}
	transaction := database.BatchTx()
	transaction.LockOutsideApply()
	defer transaction.Unlock()
	for id := range previous.byID {
		if saved.byID[id] == nil {
			transaction.UnsafeDelete(schema.Members, schema.BackendMemberKey(id))
		}
	}
	for id, member := range saved.byID {
		value, _ := json.Marshal(member) // Strings and integers cannot fail.
		transaction.UnsafePut(schema.Members, schema.BackendMemberKey(id), value)
	}
	for _, id := range configuration.RemovedIDs {
		saved.isRemoved[types.ID(id)] = true
		transaction.UnsafePut(schema.MembersRemoved, schema.BackendMemberKey(types.ID(id)), []byte("removed"))
	}
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), transaction, newConfState(configuration))
	return saved, nil
}

// storeChecksum puts checksum into the first member's entry, and erases it in one that was the first before.
func storeChecksum(transaction backend.UnsafeReadWriter, checksum *storedChecksum) error {
	var changed []memberEntry
	err := transaction.UnsafeForEach(schema.Members, func(key, value []byte) error {
		entry, err := decodeMemberEntry(key, value)
		if entry.Checksum != checksum {
			changed = append(changed, memberEntry{entry.Member, checksum})
		}
		checksum = nil
		return err
	})
	for index := 0; index < len(changed) && err == nil; index++ {
		value, _ := json.Marshal(changed[index]) // Strings and integers cannot fail.
		transaction.UnsafePut(schema.Members, schema.BackendMemberKey(changed[index].ID), value)
	}
	return err
}
