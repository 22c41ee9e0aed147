package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

var errNoWriter = errors.New("all writers of the pass have failed")

// objectSource emits the same objects in each pass.
type objectSource interface {
	Emit(ctx context.Context, consume func(object []byte) error) (*manifest.Manifest, error)
}

// upload is the state of one call of Upload.
type upload struct {
	*Uploader
	asset           objectSource
	record          video.Record
	manifest        *manifest.Manifest
	encodedManifest []byte
	mayUseReserve   bool
	hasIntent       atomic.Bool
	sentObjectCount atomic.Int64
	// cancelPrepared, unless nil, ends the writers that Prepare has opened.
	cancelPrepared context.CancelFunc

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
		var err error
		switch unassigned := u.listUnassigned(); {
		case !slices.ContainsFunc(u.targets[:], func(other target) bool { return !other.isDurable }):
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

func (u *upload) listUnassigned() (fragments []uint8) {
	for fragment, target := range u.targets {
		if !target.isAssigned() {
			fragments = append(fragments, uint8(fragment))
		}
	}
	return fragments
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
			Age: time.Since(u.startedAt), MaxWait: target.maxWait, MayUseReserve: u.mayUseReserve,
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
	if err := manifest.Validate(u.encodedManifest); err != nil {
		return fmt.Errorf("%w: the source has values that cannot be stored: %w", media.ErrInvalid, err)
	}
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
