package server

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	snapshotPath = "/vodstore.v1.Metadata/Snapshot/"
	probeTimeout = 2 * time.Second
	// transferStallTimeout ends a transfer whose other side is paused or cut off.
	transferStallTimeout = 5 * time.Second
	// maxConcurrentCopies bounds the load on the serving members, and the disk space of the copies.
	maxConcurrentCopies = 2
)

// serveSnapshot commits a probe and then sends the shard's database, which has applied the probe.
func (m *member) serveSnapshot(writer http.ResponseWriter, request *http.Request) {
	index, err := strconv.Atoi(request.PathValue("shard"))
	if err != nil || index < 0 || index >= len(m.replicas) {
		http.Error(writer, fmt.Sprintf("shard is %q, expected 0 to %d", request.PathValue("shard"), len(m.replicas)-1), http.StatusNotFound)
		return
	}
	if err := m.replicas[index].verifyRequester(request.URL.Query()); err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
		return
	}
	server := m.replicas[index].server.Load()
	if server == nil {
		http.Error(writer, "the replica is not running", http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
	defer cancel()
	if err := server.CommitProbe(ctx); err != nil {
		http.Error(writer, "the other members did not commit a probe: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	snapshot := server.OpenSnapshot()
	defer snapshot.Close()
	writer.Header().Set("Content-Length", strconv.FormatInt(snapshot.Size(), 10))
	if _, err := snapshot.WriteTo(deadlineWriter{writer}); err != nil {
		m.replicas[index].logger.Warn("send snapshot", "error", err)
	}
}

// verifyRequester refuses a replaced member. A majority of them would otherwise elect a leader of
// its own, because their copies of identity.json agree.
func (r *replica) verifyRequester(query url.Values) error {
	if configuration := r.getStatus().Configuration; configuration != nil {
		if requester := configuration.FindReplica(query.Get("member")); requester != nil {
			return r.member.peers.VerifyProcess(requester.Member, query.Get("process"))
		}
	}
	return fmt.Errorf("member %.80q is not in the configuration of shard %d", query.Get("member"), r.shardIndex)
}

// copyShard replaces the replica by a copy from a member that others agree with. At least one report has a leader.
func (r *replica) copyShard(ctx context.Context, reports []report) error {
	if err := r.member.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.member.copySlots.Release(1)
	serving := slices.DeleteFunc(slices.Clone(reports), func(other report) bool { return !other.HasLeader })
	sources, err := r.selectSources(ctx, reports, serving[rand.N(len(serving))].Member)
	if err != nil {
		return err
	}
	sourceName := sources[rand.N(len(sources))].Name
	source := reports[slices.IndexFunc(reports, func(other report) bool { return other.Name == sourceName })]
	r.committed = nil // The copy includes a probe, and so every earlier change.
	if err := r.copyFrom(ctx, source.Member, source.AppliedIndex); err != nil {
		return fmt.Errorf("copy from %s failed: %w", source.Name, err)
	}
	return nil
}

// copyFrom replaces the replica by a snapshot that source takes after a probe.
func (r *replica) copyFrom(ctx context.Context, source credentials.Member, minIndex uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(transferStallTimeout, cancel)
	defer stallTimer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+source.Address+snapshotPath+strconv.Itoa(r.shardIndex), nil)
	if err != nil {
		return err
	}
	request.URL.RawQuery = url.Values{"member": {r.member.config.Name}, "process": {r.member.peers.processID}}.Encode()
	response, err := r.member.node.Client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // the status suffices
		return fmt.Errorf("status %d: %s", response.StatusCode, strings.TrimSpace(string(text)))
	}
	stallTimer.Stop()
	return r.installFiles(timedReader{response.Body, stallTimer}, minIndex)
}

// deadlineWriter fails a write that takes longer than transferStallTimeout.
type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(transferStallTimeout)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// timedReader fires stallTimer during a read that takes longer than transferStallTimeout.
type timedReader struct {
	io.Reader
	stallTimer *time.Timer
}

func (r timedReader) Read(data []byte) (int, error) {
	r.stallTimer.Reset(transferStallTimeout)
	defer r.stallTimer.Stop()
	return r.Reader.Read(data)
}
