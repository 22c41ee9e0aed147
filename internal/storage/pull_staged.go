package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// stagedCopy is a temporary copy of a lost fragment, from which another node pulls its own.
type stagedCopy struct {
	*pipeline
	fragment uint8
}

// pullWithStagedCopies decodes each object once, for target and for request.Staged (journal/staged-repair.md).
// The failure of a staged copy is no error, because its reader then decodes the fragment itself.
func (s *server) pullWithStagedCopies(target *pipeline, request *control.PullRequest, layout *fetch.Layout, job jobPriority) error {
	isInvalid := func(stored video.Copy) bool {
		return stored.Node != request.Target.Node || stored.Fragment >= video.TotalFragments || stored.Range != video.ObjectRange{}
	}
	if isInvalid(request.Target) || slices.ContainsFunc(request.Staged, isInvalid) || len(request.Staged) >= video.ParityFragments {
		return fmt.Errorf("%w: staged=%+v, expected fewer than %d whole copies beside a whole target", errInvalidTarget, request.Staged, video.ParityFragments)
	}
	placement, objectCount := &request.Placement, len(layout.Manifest.Objects)
	var staged []stagedCopy
	for _, stored := range request.Staged {
		identity := fragmentstore.Identity{Key: stored.Key(placement.Version), VideoID: placement.ID}
		if opened, err := s.openPipeline(target.ctx, identity, layout.Offsets[objectCount]+int64(len(layout.Encoded)), "", job); err == nil {
			defer opened.Close()
			staged = append(staged, stagedCopy{opened, stored.Fragment})
		}
	}

	// turns[i] is closed once the staged copies have the blocks before i.
	turns, sequence := make([]chan struct{}, objectCount+1), fetch.Sequence{ReaderID: rand.Uint32() | 1, End: objectCount}
	for index := range turns {
		turns[index] = make(chan struct{})
	}
	close(turns[0])
	usesWindows := func() bool { return s.peers.UsesWindows(placement) }
	err := target.appendFetchedBlocks(layout.Offsets, usesWindows, func(index int) (*buffer.Buffer, error) {
		object, err := readFromPeers(target.ctx, job, func(ctx context.Context, priority fetch.Priority) (*buffer.Buffer, error) {
			priority.Sequence = sequence
			return s.peers.ReadObject(ctx, placement, layout, index, priority)
		})
		if err != nil {
			return nil, err
		}
		blocks := erasure.Encode(placement.Version, index, object.Bytes())
		object.Release()
		defer blocks.Release()
		select {
		case <-turns[index]:
		case <-target.ctx.Done():
			return nil, context.Cause(target.ctx)
		}
		defer close(turns[index+1])
		for _, other := range staged {
			if other.ctx.Err() == nil {
				block := buffer.Copy(blocks.Block(int(other.fragment)))
				_ = other.appendBlock(block.Bytes(), block.Release, time.Time{}) // Its Commit fails too.
			}
		}
		return buffer.Copy(blocks.Block(int(request.Target.Fragment))), nil
	})
	if err != nil {
		return err
	}
	var commits sync.WaitGroup
	defer commits.Wait()
	for _, other := range staged {
		commits.Go(func() {
			if err := other.Commit(layout.Encoded); err != nil {
				s.Logger.Debug("cannot stage a fragment", "video_id", placement.ID, "fragment", other.fragment, "error", err)
			}
		})
	}
	return target.Commit(layout.Encoded)
}
