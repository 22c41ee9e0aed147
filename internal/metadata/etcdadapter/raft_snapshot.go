package etcdadapter

import (
	"bytes"
	"encoding/binary"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

const (
	// unverifiedFile has a prefix that makes etcd delete it at a start.
	unverifiedFile = "tmp-unverified"
	// maxSnapshotMessageBytes bounds the Raft message that precedes the database. It lists the members.
	maxSnapshotMessageBytes = 1 << 20
)

// verifyRaftSnapshots passes on the database that a leader sends to a lagging replica only if it is intact.
func (s *Server) verifyRaftSnapshots(next http.Handler) http.Handler {
	var fileMutex sync.Mutex
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == rafthttp.RaftSnapshotPrefix {
			fileMutex.Lock()
			defer fileMutex.Unlock()
			path := filepath.Join(datadir.ToSnapDir(s.files.Directory), unverifiedFile)
			defer os.Remove(path)
			message, database, err := s.files.receiveRaftSnapshot(request.Body, path)
			if err != nil {
				s.etcd.Logger().Error("refused the leader's snapshot", zap.Error(err))
				http.Error(writer, err.Error(), http.StatusInternalServerError)
				return
			}
			defer database.Close()
			request = request.Clone(request.Context())
			request.Body = io.NopCloser(io.MultiReader(message, database))
		}
		next.ServeHTTP(writer, request)
	})
}

// receiveRaftSnapshot splits body into its length-prefixed message and its database, which it prepares at path.
func (f *Files) receiveRaftSnapshot(body io.Reader, path string) (message *bytes.Buffer, database *os.File, err error) {
	message = &bytes.Buffer{}
	var messageBytes uint64
	if err := binary.Read(io.TeeReader(body, message), binary.BigEndian, &messageBytes); err != nil {
		return nil, nil, err
	}
	if _, err := io.CopyN(message, io.LimitReader(body, maxSnapshotMessageBytes), int64(messageBytes)); err != nil {
		return nil, nil, err
	}
	var decoded raftpb.Message
	if err := proto.Unmarshal(message.Bytes()[binary.Size(messageBytes):], &decoded); err != nil {
		return nil, nil, err
	}
	if err := writeFile(path, body); err != nil {
		return nil, nil, err
	}
	if _, err := f.prepareDatabase(path, decoded.GetSnapshot().GetMetadata().GetIndex(), nil); err != nil {
		return nil, nil, err
	}
	database, err = os.Open(path)
	return message, database, err
}
