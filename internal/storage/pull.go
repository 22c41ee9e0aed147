package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const (
	maxPulls = 32
	// peerReadTimeout allows for a background read that gets only its guaranteed share of a slow disk.
	peerReadTimeout = 5 * time.Minute
	// peerReadAttempts keeps one failed read from discarding a large copy.
	peerReadAttempts = 3
)

var errInvalidTarget = errors.New("invalid target copy")

func (s *server) pullCopy(ctx context.Context, request *control.PullRequest) (*control.Empty, error) {
	if err := s.advanceFence(request.Fence); err != nil {
		return nil, err
	}
	if err := s.checkAcceptsCopies(request.Target.Node); err != nil {
		return nil, err
	}
	if !s.pullSlots.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %s is pulling %d copies", errTooMany, s.Name, maxPulls)
	}
	releaseSlot := sync.OnceFunc(func() { s.pullSlots.Release(1) })
	s.peers.AddNodes(request.Sources)
	err := s.transferCopy(ctx, request, releaseSlot)
	releaseSlot()
	s.metrics.countWrite("pull", err == nil)
	if err != nil {
		return nil, fmt.Errorf("pull copy %s of video %q: %w", request.Target.Key(request.Placement.Version), request.Placement.ID, err)
	}
	if !request.UnrecordedSince.IsZero() {
		return &control.Empty{}, s.setModificationTime(request.Target.Key(request.Placement.Version), request.UnrecordedSince)
	}
	s.markers.MarkPulledCopy(ctx, request)
	return &control.Empty{}, nil
}

func (s *server) setModificationTime(key video.CopyKey, modifiedAt time.Time) error {
	description, err := s.store.DescribeCopy(key)
	if err != nil {
		return err
	}
	return os.Chtimes(description.Path, time.Time{}, modifiedAt)
}

// transferCopy calls releaseSlot if the target disk becomes unavailable.
func (s *server) transferCopy(ctx context.Context, request *control.PullRequest, releaseSlot func()) error {
	placement := &request.Placement
	job := jobPriority{class: diskqueue.Background, startedAt: time.Now(), isPreferred: request.Endangered, isRestoration: request.IsRestoration}
	if request.Urgent {
		job.class = diskqueue.Expedited
	}
	layout, err := readFromPeers(ctx, job, func(ctx context.Context, priority fetch.Priority) (*fetch.Layout, error) {
		return s.peers.ReadManifest(ctx, placement, priority)
	})
	if err != nil {
		return err
	}
	source, err := s.newPullSource(placement, layout, request.Target)
	if err != nil {
		return err
	}
	source.limitRate(request.BytesPerSecond)
	pipeline, err := s.openPipeline(ctx, source.identity, source.offsets[len(source.offsets)-1]-source.offsets[0]+int64(len(source.manifest)), request.PreferredDisk, job)
	if err != nil {
		return err
	}
	defer context.AfterFunc(pipeline.diskContext, releaseSlot)()
	defer pipeline.Close()
	usesWindows := func() bool { return source.readsBatches || s.peers.UsesWindows(placement) }
	err = pipeline.appendFetchedBlocks(source.offsets, usesWindows, func(index int) (*buffer.Buffer, error) {
		return readFromPeers(pipeline.ctx, job, func(ctx context.Context, priority fetch.Priority) (*buffer.Buffer, error) {
			return source.readBlock(ctx, index, priority)
		})
	})
	if err != nil {
		return err
	}
	return pipeline.Commit(source.manifest)
}

// appendFetchedBlocks fetches the blocks between offsets and appends them in order. It fetches
// concurrently, unless the sources read ahead.
func (p *pipeline) appendFetchedBlocks(offsets []int64, usesWindows func() bool, fetchBlock func(index int) (*buffer.Buffer, error)) error {
	window, previous := semaphore.NewWeighted(windowBytes), make(chan struct{})
	close(previous)
	for index := range len(offsets) - 1 {
		weight := min(max(offsets[index+1]-offsets[index], p.minWeight), windowBytes)
		if usesWindows() {
			weight = windowBytes
		}
		if window.Acquire(p.ctx, weight) != nil {
			break
		}
		predecessor, appended := previous, make(chan struct{})
		previous = appended
		go func() {
			defer close(appended)
			defer window.Release(weight)
			block, err := fetchBlock(index)
			if err != nil {
				p.cancel(err)
			}
			if <-predecessor; err == nil {
				_ = p.appendBlock(block.Bytes(), block.Release, time.Time{}) // An error ends p.ctx.
			}
		}()
	}
	<-previous
	return context.Cause(p.ctx)
}

// readFromPeers calls read with the priority of job, a timeout and retries.
func readFromPeers[Result any](ctx context.Context, job jobPriority, read func(context.Context, fetch.Priority) (Result, error)) (Result, error) {
	return backoff.Retry(ctx, func() (Result, error) {
		ctx, cancel := context.WithTimeout(ctx, peerReadTimeout)
		defer cancel()
		return read(ctx, fetch.Priority{Deadline: job.computeDeadline(time.Now()), Background: true, Expedited: job.class == diskqueue.Expedited})
	}, backoff.WithMaxTries(peerReadAttempts), backoff.WithBackOff(backoff.NewConstantBackOff(250*time.Millisecond)))
}
