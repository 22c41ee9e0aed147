package ingest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// newUploader returns an uploader with nodes 1 to nodeCount, which all have address.
func newUploader(nodeCount video.NodeID, address string) *Uploader {
	var servers []Server
	for node := range nodeCount {
		servers = append(servers, Server{Candidate: optimizer.Candidate{Node: node + 1, Weight: 1}, Address: address})
	}
	return &Uploader{Memory: NewMemory(1 << 30), Logger: slog.New(slog.DiscardHandler), ListServers: func() []Server { return servers }}
}

func newUploadState(nodeCount video.NodeID) *upload {
	return &upload{Uploader: newUploader(nodeCount, ""), failureCounts: map[video.NodeID]int{}, backlogs: map[video.NodeID]time.Duration{}}
}

func (u *upload) recordFailure(node video.NodeID, err error) {
	u.targets[0] = target{Server: u.ListServers()[node-1], maxWait: u.getMaxWait(node), err: err}
	u.releaseFailedTargets()
}

func TestServersWithALongerBacklogAreChosenLater(t *testing.T) {
	state := newUploadState(15)
	for node, seconds := range map[video.NodeID]time.Duration{1: 10, 2: 40, 3: 40, 4: 40} {
		state.recordFailure(node, transport.NewBacklogError(seconds*time.Second, ""))
	}
	require.Empty(t, state.failureCounts)
	require.Zero(t, state.getMaxWait(1))
	require.Equal(t, preferredWait, state.getMaxWait(5))
	const drawCount = 1000
	shares := map[video.NodeID]float64{}
	for range drawCount {
		chosen, err := state.chooseServers(t.Context(), video.TotalFragments)
		require.NoError(t, err)
		for _, server := range chosen {
			shares[server.Node] += 1.0 / drawCount
		}
	}
	// An equal draw would give each a share of 0.8.
	require.Greater(t, shares[1], 0.9)
	require.Less(t, shares[2]+shares[3]+shares[4], 0.3)
}

func TestBacklogIsReportedOnlyIfItCausedTheRefusal(t *testing.T) {
	state, backlog, failure := newUploadState(13), transport.NewBacklogError(time.Minute, ""), errors.New("connection refused")
	failNode := func(node video.NodeID, err error) error {
		state.recordFailure(node, err)
		state.recordFailure(node, err)
		_, err = state.chooseServers(t.Context(), video.TotalFragments)
		return err
	}
	require.NoError(t, failNode(1, backlog))
	err := failNode(2, failure)
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, err, backlog)
	err = failNode(3, failure)
	require.ErrorIs(t, err, failure)
	require.NotErrorIs(t, err, backlog)
}

// waitingSink takes no data until ctx ends, if isWaiting is set. A refusal fails it at its first heartbeat.
type waitingSink struct {
	ctx       context.Context
	isWaiting bool
	refusal   error
}

func (s waitingSink) ReceiveBlock(source io.Reader, length int) error {
	if s.isWaiting {
		<-s.ctx.Done()
		return s.ctx.Err()
	}
	_, err := io.CopyN(io.Discard, source, int64(length))
	return err
}

func (s waitingSink) Commit([]byte) error  { return nil }
func (s waitingSink) CheckProgress() error { return s.refusal }
func (s waitingSink) Close()               {}

// The first 12 copies never finish, so an upload ends only if one node's refusal interrupts them all.
func TestRefusalOfAWaitingCopyInterruptsTheOthers(t *testing.T) {
	store, backlog := catalogtest.Start(t, 1), transport.NewBacklogError(time.Minute, "")
	for name, test := range map[string]struct {
		nodeCount   video.NodeID
		size        int64
		isAvailable bool
	}{"during the commit": {13, 1000, true}, "during the blocks": {13, 64 << 20, true}, "no other node": {12, 1000, false}} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			var openCount, overloadedNode atomic.Uint32
			mux := http.NewServeMux()
			transport.HandleWrites(mux, func(copyContext context.Context, header transport.CopyHeader) (transport.CopySink, error) {
				isWaiting := openCount.Add(1) <= video.TotalFragments
				if overloadedNode.CompareAndSwap(0, uint32(header.Node)) {
					return waitingSink{ctx: copyContext, isWaiting: true, refusal: backlog}, nil
				} else if overloadedNode.Load() == uint32(header.Node) {
					return nil, backlog
				}
				return waitingSink{ctx: ctx, isWaiting: isWaiting}, nil
			})
			server := httptest.NewTLSServer(mux)
			defer server.Close()
			defer cancel()
			uploader := newUploader(test.nodeCount, server.Listener.Addr().String())
			uploader.Catalog, uploader.Client = store, server.Client()
			source := bytes.NewReader(make([]byte, test.size))
			_, err := uploader.Upload(ctx, Request{ID: "clip"}, source, test.size, func(source io.ReaderAt) (*media.Asset, error) { return media.OpenSynthetic(source, test.size, 2<<20) })
			if test.isAvailable {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, ErrUnavailable)
				require.ErrorContains(t, err, "write backlog")
			}
		})
	}
}
