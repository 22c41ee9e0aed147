package mover

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// StoreRuns has a storage node read the runs of a version, and returns the placement that holds them.
func (m *Mover) StoreRuns(ctx context.Context, placement *video.Placement) (*video.Placement, error) {
	request := &control.RunRequest{Placement: video.Placement{Record: placement.Record}}
	if request.Sources = m.selectSources(&request.Placement); len(request.Sources) == 0 {
		return nil, fmt.Errorf("list the runs of video %q: %w", placement.ID, health.ErrNodeDown)
	}
	reader := request.Sources[rand.IntN(len(request.Sources))].ID
	listed, err := health.Call(ctx, m.config.Fleet, reader, health.GetTransferTimeout(1), control.ListRuns, request)
	if err != nil {
		return nil, err
	}
	return m.applyEdit(ctx, placement.Reference(), catalog.Edit{Kind: catalog.SetRuns, Runs: listed.Runs})
}
