package etcdadapter

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// syncIntervalBytes limits how much of a snapshot another replica's fsync on the disk waits for.
const syncIntervalBytes = 4 << 20

// initialPosition is the end of the log of an empty replica.
var initialPosition = control.LogPosition{Term: 1, Index: 1}

// IsInitial reports whether position is that of a replica that has never received an entry.
func IsInitial(position control.LogPosition) bool { return position == initialPosition }

func init() {
	// etcd preallocates two segments for each replica, 64 MB each by default.
	wal.SegmentSizeBytes = 8 << 20
}

// Files is the etcd data directory of one replica: a database and a write-ahead log.
type Files struct {
	Directory  string
	clusterID  uint64
	identity   credentials.Identity
	name       string // of the member
	shardIndex int
}

// NewFiles describes the replica of one shard on the member name. It performs no I/O.
func NewFiles(identity credentials.Identity, name string, shardIndex int, dataDirectory string) *Files {
	shardName := fmt.Sprintf("shard-%03d", shardIndex)
	return &Files{
		Directory: filepath.Join(dataDirectory, shardName), clusterID: xxh3.HashString(identity.ClusterID + "/" + shardName),
		identity: identity, name: name, shardIndex: shardIndex,
	}
}

// DiskState describes a stopped replica. It is zero if there is none.
type DiskState struct {
	Position control.LogPosition // the end of the log
	// LastWrite is the last entry since the log's snapshot that changes keys or members, or zero.
	LastWrite control.LogPosition
	// HasCommits means that a majority has held more than an empty replica does.
	HasCommits bool
	ReplicaID  uint64
	// Configuration includes the committed changes in the log. It is nil if the database is unreadable.
	Configuration *control.ShardConfiguration
}

// ReadState returns an error if the log is unreadable.
func (f *Files) ReadState() (DiskState, error) {
	logDirectory := datadir.ToWALDir(f.Directory)
	if _, err := os.Stat(datadir.ToBackendFileName(f.Directory)); errors.Is(err, fs.ErrNotExist) {
		return DiskState{}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	if err != nil || len(snapshots) == 0 {
		return DiskState{}, err
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, snapshot)
	if err != nil {
		return DiskState{}, err
	}
	defer log.Close()
	encodedHeader, hardState, entries, err := log.ReadAll()
	var header pb.Metadata
	if err = cmp.Or(err, proto.Unmarshal(encodedHeader, &header)); err != nil {
		return DiskState{}, err
	}
	state := DiskState{
		Position:   control.LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()},
		HasCommits: hardState.GetCommit() > initialPosition.Index, ReplicaID: header.GetNodeID(),
	}
	stored := readStoredMembers(f.findDatabase(snapshot.GetIndex()))
	for _, entry := range entries {
		state.Position = control.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
		if stored != nil && entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() <= hardState.GetCommit() {
			if err := stored.applyChange(entry.Data); err != nil {
				return DiskState{}, err
			}
		}
	}
	for _, entry := range slices.Backward(entries) {
		if isWrite(entry) {
			state.LastWrite = control.LogPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
			break
		}
	}
	if stored != nil && f.verifyMembers(stored) == nil {
		state.Configuration = f.newConfiguration(stored)
	}
	return state, nil
}

// isWrite is false for the entries that an election, a starting replica and a probe append.
func isWrite(entry *raftpb.Entry) bool {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, &request) != nil {
		return true
	}
	return request.Put != nil || request.Txn != nil || request.DeleteRange != nil && string(request.DeleteRange.Key) != probeKey
}

// Remove deletes the replica. After a crash it is whole or absent.
func (f *Files) Remove() error {
	replaced := f.Directory + ".old"
	if err := os.RemoveAll(replaced); err != nil {
		return err
	} else if err := os.Rename(f.Directory, replaced); err != nil {
		return err
	}
	return errors.Join(fsync.SyncPaths(filepath.Dir(f.Directory)), os.RemoveAll(replaced))
}

// Install replaces the replica by one that holds database, a snapshot from another member, or an
// empty catalog if database is nil. After a crash the replica is the old one, the new one or absent.
// A snapshot that is damaged or has not applied minIndex gives a *DamageError, and changes nothing.
// committed is as in prepareDatabase.
func (f *Files) Install(database io.Reader, minIndex uint64, committed *control.ShardConfiguration) error {
	staging, replaced := f.Directory+".new", f.Directory+".old"
	if err := errors.Join(os.RemoveAll(staging), os.RemoveAll(replaced), os.MkdirAll(datadir.ToSnapDir(staging), 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(staging) // after a failure, so that partial copies do not fill the disk
	if database != nil {
		if err := writeFile(datadir.ToBackendFileName(staging), database); err != nil {
			return err
		}
	}
	content, err := f.prepareDatabase(datadir.ToBackendFileName(staging), minIndex, committed)
	if err != nil {
		return err
	}
	if err := f.writeLog(staging, content.applied, f.newConfiguration(&content.members)); err != nil {
		return err
	}
	if err := fsync.SyncPaths(datadir.ToSnapDir(staging), datadir.ToMemberDir(staging), staging); err != nil {
		return err
	}
	if err := os.Rename(f.Directory, replaced); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(staging, f.Directory); err != nil {
		return err
	}
	return errors.Join(fsync.SyncPaths(filepath.Dir(f.Directory)), os.RemoveAll(replaced))
}

func writeFile(path string, content io.Reader) error {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	for writtenBytes := int64(syncIntervalBytes); err == nil && writtenBytes == syncIntervalBytes; {
		writtenBytes, err = io.Copy(file, io.LimitReader(content, syncIntervalBytes))
		err = errors.Join(err, file.Sync())
	}
	return errors.Join(err, file.Close())
}

// writeLog creates a log that starts with a snapshot at position.
func (f *Files) writeLog(directory string, position control.LogPosition, configuration *control.ShardConfiguration) error {
	header := pbutil.MustMarshalMessage(&pb.Metadata{NodeID: new(configuration.FindReplica(f.name).ID), ClusterID: &f.clusterID})
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), header)
	if err != nil {
		return err
	}
	return errors.Join(
		log.SaveSnapshot(&walpb.Snapshot{Index: &position.Index, Term: &position.Term, ConfState: newConfState(configuration)}),
		log.Save(&raftpb.HardState{Term: &position.Term, Commit: &position.Index}, nil),
		log.Close())
}
