package metadata

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// A state stream is an HTTP connection to a member's control port, upgraded to stateProtocol. The
// client sends a gob list of shard indexes, and the member answers with the raftState of each.
const (
	statePath     = "/vodstore.v1.Metadata/RaftStates/"
	stateProtocol = "vodstore-raft-states-1"
	// exchangeTimeout ends a stream whose other side is paused or cut off.
	exchangeTimeout   = 2 * time.Second
	reconnectInterval = 200 * time.Millisecond
	maxQueuedQueries  = 4096
)

// stateQuery asks for a state that is sampled after the query was queued. answers has free capacity.
type stateQuery struct {
	shardIndex int
	answers    chan<- raftState
}

// peer is the client of another member's state stream. One exchange carries all queued queries.
type peer struct {
	memberIndex int
	queries     chan stateQuery
	isConnected atomic.Bool
}

// enqueue reports whether it has accepted query. An accepted query is lost if the stream fails.
func (p *peer) enqueue(query stateQuery) bool {
	if !p.isConnected.Load() {
		return false
	}
	select {
	case p.queries <- query:
		return true
	default:
		return false
	}
}

// maintainStateStream answers the peer's queries until ctx ends.
func (m *member) maintainStateStream(ctx context.Context, p *peer) {
	target := m.node.Credentials.Members[p.memberIndex]
	url := "https://" + target.Address + statePath + target.Name
	for {
		err := p.runStream(ctx, m.node.Client, url)
		if p.isConnected.Swap(false) && ctx.Err() == nil {
			m.node.Logger.Info("state stream ended", "member", target.Name, "error", err)
		}
		if !wait.Sleep(ctx, reconnectInterval) {
			return
		}
	}
}

func (p *peer) runStream(ctx context.Context, client *http.Client, url string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(exchangeTimeout, cancel)
	defer stallTimer.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header = http.Header{"Connection": {"Upgrade"}, "Upgrade": {stateProtocol}}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	stream, isUpgraded := response.Body.(io.ReadWriteCloser)
	if !isUpgraded {
		_, _ = io.Copy(io.Discard, response.Body) // keeps the connection for the next attempt
		return fmt.Errorf("status is %d, expected %d", response.StatusCode, http.StatusSwitchingProtocols)
	}
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	p.isConnected.Store(true)
	encoder, decoder := gob.NewEncoder(stream), gob.NewDecoder(stream)
	var batch []stateQuery
	for {
		stallTimer.Stop()
		select {
		case query := <-p.queries:
			batch = append(batch[:0], query)
		case <-ctx.Done():
			return ctx.Err()
		}
		for range len(p.queries) {
			batch = append(batch, <-p.queries)
		}
		stallTimer.Reset(exchangeTimeout)
		if err := exchangeStates(encoder, decoder, batch); err != nil {
			return err
		}
	}
}

func exchangeStates(encoder *gob.Encoder, decoder *gob.Decoder, batch []stateQuery) error {
	var shardIndexes []int
	for _, query := range batch {
		if !slices.Contains(shardIndexes, query.shardIndex) {
			shardIndexes = append(shardIndexes, query.shardIndex)
		}
	}
	if err := encoder.Encode(shardIndexes); err != nil {
		return err
	}
	var states []raftState // not reused: gob leaves the fields whose value is 0 unchanged
	if err := decoder.Decode(&states); err != nil {
		return err
	}
	if len(states) != len(shardIndexes) {
		return fmt.Errorf("the answer has %d states, expected %d", len(states), len(shardIndexes))
	}
	for _, query := range batch {
		query.answers <- states[slices.Index(shardIndexes, query.shardIndex)]
	}
	return nil
}

// serveStateStream answers until the client closes the stream. It checks the member's name, so
// that a wrong address cannot make one member count twice in a majority.
func (m *member) serveStateStream(writer http.ResponseWriter, request *http.Request) {
	if name := request.PathValue("member"); name != m.config.Name {
		http.Error(writer, fmt.Sprintf("member is %q, expected %q", name, m.config.Name), http.StatusNotFound)
		return
	}
	writer.Header().Set("Connection", "Upgrade")
	writer.Header().Set("Upgrade", stateProtocol)
	writer.WriteHeader(http.StatusSwitchingProtocols)
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		m.node.Logger.Warn("open state stream", "error", err)
		return
	}
	defer connection.Close()
	encoder, decoder := gob.NewEncoder(connection), gob.NewDecoder(buffered)
	var shardIndexes []int
	for decoder.Decode(&shardIndexes) == nil {
		states := make([]raftState, len(shardIndexes))
		for index, shardIndex := range shardIndexes {
			if shardIndex >= 0 && shardIndex < len(m.replicas) {
				states[index] = m.replicas[shardIndex].getRaftState()
			}
		}
		if encoder.Encode(states) != nil {
			return
		}
	}
}
