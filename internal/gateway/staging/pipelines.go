package staging

import (
	"cmp"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

// ffmpeg exits while its persistent connection still has unread requests. Each was sent at an unknown time after the
// connection began, so it may be older than any write of its key since then.

// Connection is a connection of ffmpeg. Only the handler of its current request may use it.
type Connection struct {
	AcceptedAt time.Time
	// clusterTime is converted once, because it also identifies the connection.
	clusterTime position
}

// SetConnection precedes PutObject. isPipelined means that the request may have waited behind earlier ones.
func (w *PlainWrite) SetConnection(connection *Connection, isPipelined bool) {
	if w.pendingPut != nil {
		w.pendingPut.connection, w.pendingPut.isPipelined = connection, isPipelined
	}
}

// ReportUnreadWrites takes the bucket/key of the last request of a pipeline that the gateway has closed. That key stands for
// the unknown ones that follow, so it counts as lost.
func (s *Store) ReportUnreadWrites(lastPath string) {
	bucket, key, _ := strings.Cut(lastPath, "/")
	write := s.BeginPlainWrite(bucket, key, false, true)
	write.MarkUnattended()
	write.End(net.ErrClosed)
}

func (s *Store) getConnectionTime(connection *Connection) position {
	if connection.clusterTime == 0 {
		connection.clusterTime = s.convertToClusterTime(connection.AcceptedAt)
	}
	return connection.clusterTime
}

// recordLaterWrite takes the staged object that o replaces, or nil.
func (o *Object) recordLaterWrite(previous *Object) {
	switch {
	case previous == nil || !o.IsPipelined:
	case cmp.Or(previous.ConnectedAt, previous.Position) > o.ConnectedAt:
		o.LaterETag = previous.ETag
	case previous.ConnectedAt == o.ConnectedAt:
		o.LaterETag = previous.LaterETag
	}
}

// checkLaterWrites refuses an object whose pipeline has overwritten other content that may be newer.
func (p *commitPlan) checkLaterWrites() error {
	for _, object := range p.next.Objects {
		if object.LaterETag != "" && object.LaterETag != object.ETag {
			return api.NewProblem(http.StatusConflict, "ffmpeg has overwritten %q, which another client wrote after ffmpeg had connected: write the keys of that client again, or discard the prefix", object.Key)
		}
	}
	return nil
}
