package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxServerFailures is how often one upload tries one server.
	maxServerFailures = 2
	// maxFailures bounds the failed writes of one upload on a large cluster.
	maxFailures = 200
	// An upload prefers servers with a backlog of at most preferredWait (journal/upload-overload.md).
	preferredWait = 3 * time.Second
	// Among the others, twice the backlog divides the weight by 2^backlogExponent.
	backlogExponent = 4
	// maxBacklogRefusals ends the search for servers with a short backlog.
	maxBacklogRefusals = 24
	// probeTimeout equals the time that maxServerFailures writes wait for a silent server.
	probeTimeout = 6 * time.Second
)

var errNoWriter = errors.New("all writers of the pass have failed")

// upload is the state of one call of Upload.
type upload struct {
	*Uploader
	asset           *media.Asset
	record          video.Record
	manifest        *manifest.Manifest
	encodedManifest []byte
	hasIntent       atomic.Bool
	sentObjectCount atomic.Int64

	targets       [video.TotalFragments]target
	failureCounts map[video.NodeID]int
	// backlogs holds the reported backlogs that exceed preferredWait.
	backlogs map[video.NodeID]time.Duration
	// overloaded lists the servers that have refused a copy without a MaxWait for their backlog.
	overloaded   []video.NodeID
	startedAt    time.Time
	failureTotal int
	lastFailure  error
	backlogErr   error
}

// target is the write of one fragment. It is unassigned, open (writer is set) or durable.
type target struct {
	Server
	writer    *transport.CopyWriter
	maxWait   time.Duration
	isDurable bool
	err       error
}

func (t target) isAssigned() bool { return t.writer != nil || t.isDurable }
func (t target) isWritable() bool { return t.writer != nil && t.err == nil }

// writeCopies makes all 12 copies durable. A server that fails is replaced, and the source is
// encoded again for the replacements only.
func (u *upload) writeCopies(ctx context.Context) error {
	u.startedAt = time.Now()
	for ctx.Err() == nil {
		var unassigned []uint8
		isComplete := true
		for fragment, target := range u.targets {
			isComplete = isComplete && target.isDurable
			if !target.isAssigned() {
				unassigned = append(unassigned, uint8(fragment))
			}
		}
		var err error
		switch {
		case isComplete:
			return nil
		case len(unassigned) > 0:
			err = u.openWriters(ctx, unassigned)
		default:
			err = u.sendObjects(ctx)
		}
		if err != nil {
			return err // Ending ctx aborts the open writers.
		}
		u.releaseFailedTargets()
	}
	return ctx.Err()
}

func (u *upload) releaseFailedTargets() {
	for fragment, failed := range u.targets {
		if failed.err == nil {
			continue
		}
		u.Logger.Debug("replacing a server of an upload", "video_id", u.record.ID, "error", failed.err)
		u.targets[fragment] = target{}
		refusal, isBacklog := errors.AsType[*transport.BacklogError](failed.err)
		switch {
		case errors.Is(failed.err, transport.ErrWriteFinished): // The pass was interrupted.
		case isBacklog && failed.maxWait > 0:
			u.backlogs[failed.Node] = max(refusal.Backlog, preferredWait)
		case isBacklog:
			u.overloaded, u.backlogErr = append(u.overloaded, failed.Node), failed.err
			u.failureTotal++
		default:
			u.failureCounts[failed.Node]++
			u.failureTotal++
			u.lastFailure = failed.err
		}
	}
}

// getMaxWait returns 0, which accepts any backlog, once the search for a shorter one is over.
func (u *upload) getMaxWait(node video.NodeID) time.Duration {
	if u.backlogs[node] > 0 || len(u.backlogs) >= maxBacklogRefusals {
		return 0
	}
	return preferredWait
}

// chooseServers prefers servers that are believed healthy and have not failed in this upload.
func (u *upload) chooseServers(ctx context.Context, count int) ([]Server, error) {
	var assigned, candidates, overloaded []optimizer.Candidate
	var doubtful []Server
	for _, target := range u.targets {
		if target.isAssigned() {
			assigned = append(assigned, target.Candidate)
		}
	}
	servers := u.ListServers()
	for _, server := range servers {
		switch {
		case slices.Contains(u.overloaded, server.Node):
			server.Weight = 1
			overloaded = append(overloaded, server.Candidate)
		case u.failureCounts[server.Node] >= maxServerFailures || u.failureTotal >= maxFailures:
		case server.Weight > 0 && u.failureCounts[server.Node] == 0:
			if backlog := u.backlogs[server.Node]; backlog > 0 {
				// It stays a candidate, because the zone rule outranks a wait.
				server.Weight *= 1e-3 * math.Pow(preferredWait.Seconds()/backlog.Seconds(), backlogExponent)
			}
			candidates = append(candidates, server.Candidate)
		default:
			doubtful = append(doubtful, server)
		}
	}
	chosen, err := optimizer.ChooseServers(candidates, assigned, count, nil)
	if err != nil {
		rand.Shuffle(len(doubtful), func(a, b int) { doubtful[a], doubtful[b] = doubtful[b], doubtful[a] })
		for ready := range u.probeServers(ctx, doubtful[:min(len(doubtful), maxFailures)]) {
			ready.Weight = 1e-12
			candidates = append(candidates, ready.Candidate)
			if chosen, err = optimizer.ChooseServers(candidates, assigned, count, nil); err == nil {
				break
			}
		}
	}
	if err != nil {
		// A backlog is the cause only if the overloaded servers would have sufficed.
		cause := cmp.Or(u.lastFailure, err)
		if _, err := optimizer.ChooseServers(append(candidates, overloaded...), assigned, count, nil); err == nil {
			cause = u.backlogErr
		}
		return nil, errors.Join(fmt.Errorf("%w: fewer than %d storage nodes accept a fragment (%d are registered and not draining)", ErrUnavailable, video.TotalFragments, len(servers)), cause)
	}
	result := make([]Server, count)
	for index, candidate := range chosen {
		result[index] = servers[slices.IndexFunc(servers, func(server Server) bool { return server.Node == candidate.Node })]
	}
	return result, nil
}

// probeServers yields the servers that are ready. It asks all at once, because trying paused
// servers in turn would cost one timeout each.
func (u *upload) probeServers(ctx context.Context, servers []Server) iter.Seq[Server] {
	return func(yield func(Server) bool) {
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		results := make(chan *Server, len(servers))
		for _, server := range servers {
			go func() {
				if control.IsReady(ctx, u.Client, server.Address) {
					results <- &server
				} else {
					results <- nil
				}
			}()
		}
		for range servers {
			if ready := <-results; ready != nil && !yield(*ready) {
				return
			}
		}
	}
}

// openWriters assigns servers to fragments. The intent names each copy before it is written.
func (u *upload) openWriters(ctx context.Context, fragments []uint8) error {
	servers, err := u.chooseServers(ctx, len(fragments))
	if err != nil {
		return err
	}
	copies := make([]video.Copy, len(fragments))
	for index, fragment := range fragments {
		copies[index] = video.Copy{Node: servers[index].Node, Fragment: fragment}
		u.record.Homes[fragment], u.targets[fragment].Server = copies[index], servers[index]
	}
	register := u.Catalog.UpdateUpload
	if !u.hasIntent.Load() {
		register = u.Catalog.BeginUpload
	}
	if err := register(ctx, u.record.Reference(), copies); err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	u.hasIntent.Store(true)
	var group sync.WaitGroup
	for _, home := range copies {
		target := &u.targets[home.Fragment]
		target.maxWait = u.getMaxWait(home.Node)
		header := transport.CopyHeader{
			Node: home.Node, Key: home.Key(u.record.Version), VideoID: u.record.ID, ExpectedBytes: u.record.Size / video.DataFragments,
			Age: time.Since(u.startedAt), MaxWait: target.maxWait,
		}
		group.Go(func() { target.writer, target.err = transport.OpenCopyWriter(ctx, u.Client, target.Address, header) })
	}
	group.Wait()
	return nil
}

// interruptOnBacklog aborts all open writers when a node refuses one of them. The upload may now
// fail, so it must not use other disks until it has 12 servers again. It keeps its rank on them.
func (u *upload) interruptOnBacklog() {
	var writers []*transport.CopyWriter
	for _, target := range u.targets {
		if target.writer != nil {
			writers = append(writers, target.writer)
		}
	}
	for _, writer := range writers {
		context.AfterFunc(writer.Context(), func() {
			if _, found := errors.AsType[*transport.BacklogError](context.Cause(writer.Context())); found {
				for _, other := range writers {
					other.Abort()
				}
			}
		})
	}
}

// sendObjects encodes the source, sends it to the open writers and commits them.
func (u *upload) sendObjects(ctx context.Context) error {
	u.interruptOnBacklog()
	objectIndex := 0
	emitted, err := u.asset.Emit(ctx, func(object []byte) error {
		if !slices.ContainsFunc(u.targets[:], target.isWritable) {
			return errNoWriter
		}
		blocks := erasure.Encode(u.record.Version, objectIndex, object)
		defer blocks.Release()
		objectIndex++
		u.sentObjectCount.Add(1)
		for fragment := range u.targets {
			if target := &u.targets[fragment]; target.isWritable() {
				target.err = target.writer.WriteBlock(blocks.Block(fragment), blocks.Buffer)
			}
		}
		for fragment := range u.targets {
			if target := &u.targets[fragment]; target.isWritable() && len(object) > maxPipelinedObjectBytes {
				target.err = target.writer.Flush()
			}
		}
		return nil
	})
	if errors.Is(err, errNoWriter) || errors.Is(err, media.ErrLayoutChanged) {
		for fragment := range u.targets {
			if target := &u.targets[fragment]; target.isWritable() {
				target.writer.Abort()
				target.err = transport.ErrWriteFinished
			}
		}
		return nil
	} else if err != nil {
		return err
	}
	// Copies from different passes decode together only if the passes produced the same objects.
	if u.manifest != nil && !slices.Equal(u.manifest.Objects, emitted.Objects) {
		return errors.New("the spooled source changed between two passes")
	}
	u.manifest, u.encodedManifest = emitted, manifest.Encode(emitted)
	var group sync.WaitGroup
	for fragment := range u.targets {
		if target := &u.targets[fragment]; target.isWritable() {
			group.Go(func() {
				target.err = target.writer.Commit(u.encodedManifest)
				target.writer, target.isDurable = nil, target.err == nil
			})
		}
	}
	group.Wait()
	return nil
}
