package storage

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

func (s *server) listRuns(ctx context.Context, request *control.RunRequest) (*control.RunList, error) {
	s.peers.AddNodes(request.Sources)
	job := jobPriority{class: diskqueue.Background, startedAt: time.Now()}
	layout, err := readFromPeers(ctx, job, func(ctx context.Context, priority fetch.Priority) (*fetch.Layout, error) {
		return s.peers.ReadManifest(ctx, &request.Placement, priority)
	})
	if err != nil {
		return nil, fmt.Errorf("read the manifest of video %q: %w", request.Placement.ID, err)
	}
	return &control.RunList{Runs: layout.Manifest.ListSegmentRuns()}, nil
}
