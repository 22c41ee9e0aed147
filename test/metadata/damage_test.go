package metadata_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// damageFixture is a group of members with one shard, and an entry that a test damages.
type damageFixture struct {
	*memberGroup
	records []*video.Record
	entry   *mvccpb.KeyValue // of records[0]
}

func newDamageFixture(t *testing.T, memberCount int) *damageFixture {
	f := &damageFixture{memberGroup: startMemberGroup(t, memberCount, 1)}
	for range 40 { // so that later commits do not rewrite the entry's page
		f.records = append(f.records, f.commitVideos()...)
	}
	var err error
	f.entry, err = f.readEntry(0)
	require.NoError(t, err)
	f.waitUntil(waitTimeout, "the databases hold all records", func([]kv.MemberStatus) bool {
		return !slices.ContainsFunc(f.listAll(), func(index int) bool {
			return !bytes.Contains(f.readDatabase(index), []byte("v/"+f.records[len(f.records)-1].ID))
		})
	})
	return f
}

func (f *damageFixture) readEntry(index int) (*mvccpb.KeyValue, error) {
	response, err := pb.NewKVClient(f.connectToShard(index, 0)).Range(f.t.Context(), &pb.RangeRequest{Key: []byte("v/" + f.records[0].ID)})
	if err != nil || len(response.Kvs) == 0 {
		return nil, err
	}
	return response.Kvs[0], nil
}

func (f *damageFixture) getDatabasePath(index int) string {
	return filepath.Join(f.getDataDirectory(index), "shard-000", "member", "snap", "db")
}

func (f *damageFixture) readDatabase(index int) []byte {
	image, err := os.ReadFile(f.getDatabasePath(index))
	require.NoError(f.t, err)
	return image
}

// entryDamages change an entry without changing its size. nil stands for the loss of its page.
var entryDamages = map[string]func(*mvccpb.KeyValue){
	"value":    func(entry *mvccpb.KeyValue) { entry.Value[10] ^= 1 },
	"key":      func(entry *mvccpb.KeyValue) { entry.Key[3] ^= 1 },
	"revision": func(entry *mvccpb.KeyValue) { entry.ModRevision ^= 1 },
	"page":     nil,
}

// damageEntry changes each image of the entry, also those in free pages.
func (f *damageFixture) damageEntry(kind string, indexes ...int) {
	intact, err := proto.Marshal(f.entry)
	require.NoError(f.t, err)
	replacement, alignment := make([]byte, os.Getpagesize()), os.Getpagesize()
	if change := entryDamages[kind]; change != nil {
		damaged := proto.CloneOf(f.entry)
		change(damaged)
		replacement, err = proto.Marshal(damaged)
		require.NoError(f.t, err)
		alignment = 1
	}
	for _, index := range indexes {
		file, err := os.OpenFile(f.getDatabasePath(index), os.O_WRONLY, 0)
		require.NoError(f.t, err)
		image := f.readDatabase(index)
		require.True(f.t, bytes.Contains(image, intact))
		for offset := bytes.LastIndex(image, intact); offset >= 0; offset = bytes.LastIndex(image[:offset], intact) {
			_, err = file.WriteAt(replacement, int64(offset-offset%alignment))
			require.NoError(f.t, err)
		}
		require.NoError(f.t, file.Close())
	}
}

// eraseChecksum makes a stopped member's database look like one of v0.6.0.
func (f *damageFixture) eraseChecksum(index int) {
	database, err := bolt.Open(f.getDatabasePath(index), 0, &bolt.Options{NoFreelistSync: true})
	require.NoError(f.t, err)
	require.NoError(f.t, database.Update(func(transaction *bolt.Tx) error {
		members := transaction.Bucket([]byte("members"))
		cursor := members.Cursor()
		for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
			if otherFields, _, isFound := strings.Cut(string(value), `,"vodstore_checksum"`); isFound {
				return members.Put(key, []byte(otherFields+"}"))
			}
		}
		return nil
	}))
	require.NoError(f.t, database.Close())
}

func (f *damageFixture) stopAll() {
	f.sendSignal(syscall.SIGTERM, f.listAll()...)
	for index, process := range f.processes {
		require.NoError(f.t, process.Wait())
		f.processes[index] = nil
	}
}

// requireReplaced checks that exactly the damaged members report damage, and that all serve the intact content.
func (f *damageFixture) requireReplaced(damaged ...int) {
	f.t.Helper()
	f.waitUntil(waitTimeout, fmt.Sprint("members ", damaged, " are replaced"), func(statuses []kv.MemberStatus) bool {
		return areServing(f.listAll()...)(statuses) &&
			!slices.ContainsFunc(f.listAll(), func(index int) bool {
				return slices.Contains(damaged, index) != (statuses[index].Shards[0].Damage != "")
			})
	})
	for index := range f.processes {
		entry, err := f.readEntry(index)
		require.NoError(f.t, err)
		require.True(f.t, proto.Equal(f.entry, entry), "member %d has %v, expected %v", index, entry, f.entry)
	}
	f.requireVideos(append(f.records, f.commitVideos()...))
}

func TestRunningMemberWithholdsDamagedEntry(t *testing.T) {
	for kind := range entryDamages {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newDamageFixture(t, 3)
			leader := f.findLeader()
			f.damageEntry(kind, leader)
			if entry, err := f.readEntry(leader); !proto.Equal(f.entry, entry) {
				require.Equal(t, codes.Unavailable, status.Code(err), "the entry is %v", entry)
			}
			f.requireReplaced(leader)
		})
	}
}

// The write goes to an intact member, so the damaged ones read the entry only for its condition.
func TestConditionOnDamagedEntryCausesNoDivergence(t *testing.T) {
	t.Parallel()
	f := newDamageFixture(t, 5)
	leader := f.findLeader()
	damaged := []int{(leader + 1) % 5, (leader + 2) % 5}
	f.damageEntry("revision", damaged...)
	stop := f.startWorkload()
	response, err := pb.NewKVClient(f.connectToShard(leader, 0)).Txn(t.Context(), &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: f.entry.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: f.entry.ModRevision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("any")}}}},
	})
	require.NoError(t, err)
	require.True(t, response.Succeeded)
	f.requireReplaced(damaged...)
	f.requireVideos(stop().acknowledged)
}

func TestScrubFindsDamageThatNoReadTouches(t *testing.T) {
	t.Parallel()
	f := newDamageFixture(t, 3)
	f.damageEntry("value", 1)
	f.requireReplaced(1)
}

// findStartOrder returns the stopped members in the order in which they would start from their disks.
func (f *damageFixture) findStartOrder() []int {
	positions := make([]control.LogPosition, len(f.processes))
	for index := range positions {
		state, err := etcdadapter.NewFiles(f.identity.Identity, f.identity.Members[index].Name, 0, f.getDataDirectory(index)).ReadState()
		require.NoError(f.t, err)
		positions[index] = state.Position
	}
	return slices.SortedStableFunc(slices.Values(f.listAll()), func(a, b int) int { return positions[b].Compare(positions[a]) })
}

func TestDamagedMemberThatStartsFirstIsReplaced(t *testing.T) {
	for _, kind := range []string{"key", "page"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			f := newDamageFixture(t, 3)
			f.stopAll()
			first := f.findStartOrder()[0]
			f.damageEntry(kind, first)
			f.start(f.listAll()...)
			f.requireReplaced(first)
		})
	}
}

// The third member must copy the second, so that they outvote the first.
func TestDamageFromBeforeChecksumsIsOutvoted(t *testing.T) {
	t.Parallel()
	f := newDamageFixture(t, 3)
	f.stopAll()
	first := f.findStartOrder()[0]
	f.damageEntry("value", first)
	for index := range f.processes {
		f.eraseChecksum(index)
	}
	f.start(f.listAll()...)
	f.requireReplaced(first)
}

func TestDamagedMajorityServesOnlyAfterForcedRecovery(t *testing.T) {
	t.Parallel()
	f := newDamageFixture(t, 3)
	f.stopAll()
	f.damageEntry("value", 0, 1)
	f.start(f.listAll()...)
	f.waitUntil(waitTimeout, "members 0 and 1 report damage", func(statuses []kv.MemberStatus) bool {
		return !slices.ContainsFunc(statuses[:2], func(status kv.MemberStatus) bool { return status.Err != nil || status.Shards[0].Damage == "" })
	})
	f.requireUnavailable()
	f.requireCatalogCommand("recover", "--accept-data-loss")
	for index := range f.processes {
		entry, err := f.readEntry(index)
		require.NoError(t, err)
		require.True(t, proto.Equal(f.entry, entry), "member %d has %v, expected %v", index, entry, f.entry)
	}
}
