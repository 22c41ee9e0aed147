package etcdadapter

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/pkg/v3/pbutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/sovira/vodstore/internal/metadata/kv"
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
	Directory string
	clusterID uint64
	// members are the shard's voters. Their IDs derive from their names and never change.
	members []*membership.Member
	self    *membership.Member
}

// NewFiles describes one member's replica of one shard. It performs no I/O.
func NewFiles(identity *credentials.Credentials, memberIndex, shardIndex int, dataDirectory string) (*Files, error) {
	shardName := fmt.Sprintf("shard-%03d", shardIndex)
	files := &Files{Directory: filepath.Join(dataDirectory, shardName), clusterID: xxh3.HashString(identity.ClusterID + "/" + shardName)}
	for _, member := range identity.Members {
		addresses, err := kv.GetShardAddresses(member.Address, shardIndex)
		if err != nil {
			return nil, err
		}
		files.members = append(files.members, &membership.Member{
			ID:             types.ID(xxh3.HashStringSeed(member.Name, files.clusterID)),
			RaftAttributes: membership.RaftAttributes{PeerURLs: []string{"https://" + addresses.Peer}},
			Attributes:     membership.Attributes{Name: member.Name, ClientURLs: []string{"https://" + addresses.Client}},
		})
	}
	files.self = files.members[memberIndex]
	return files, nil
}

// ReadPosition returns the end of the log, or the zero position if there is no replica. hasCommits
// means that a majority has held more than an empty replica does.
func (f *Files) ReadPosition() (position control.LogPosition, hasCommits bool, err error) {
	logDirectory := datadir.ToWALDir(f.Directory)
	if _, err := os.Stat(datadir.ToBackendFileName(f.Directory)); errors.Is(err, fs.ErrNotExist) {
		return control.LogPosition{}, false, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), logDirectory)
	if err != nil || len(snapshots) == 0 {
		return control.LogPosition{}, false, err
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), logDirectory, snapshot)
	if err != nil {
		return control.LogPosition{}, false, err
	}
	defer log.Close()
	_, state, entries, err := log.ReadAll()
	if err != nil {
		return control.LogPosition{}, false, err
	}
	hasCommits = state.GetCommit() > initialPosition.Index
	if len(entries) == 0 {
		return control.LogPosition{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}, hasCommits, nil
	}
	last := entries[len(entries)-1]
	return control.LogPosition{Term: last.GetTerm(), Index: last.GetIndex()}, hasCommits, nil
}

// Install replaces the replica by one that holds database, a snapshot from another member, or an
// empty catalog if database is nil. After a crash the replica is the old one, the new one or absent.
// A snapshot that is damaged or has not applied minIndex gives a *DamageError, and changes nothing.
func (f *Files) Install(database io.Reader, minIndex uint64) error {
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
	_, position, err := f.prepareDatabase(datadir.ToBackendFileName(staging), minIndex)
	if err != nil {
		return err
	}
	if err := f.writeLog(staging, position); err != nil {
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
func (f *Files) writeLog(directory string, position control.LogPosition) error {
	header := pbutil.MustMarshalMessage(&pb.Metadata{NodeID: new(uint64(f.self.ID)), ClusterID: &f.clusterID})
	log, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), header)
	if err != nil {
		return err
	}
	return errors.Join(
		log.SaveSnapshot(&walpb.Snapshot{Index: &position.Index, Term: &position.Term, ConfState: f.getConfState()}),
		log.Save(&raftpb.HardState{Term: &position.Term, Commit: &position.Index}, nil),
		log.Close())
}

func (f *Files) getConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range f.members {
		state.Voters = append(state.Voters, uint64(member.ID))
	}
	return state
}
