package main

import (
	"context"

	"github.com/sovira/vodstore/internal/metadata"
	"github.com/sovira/vodstore/internal/platform/autotune"
)

type metadataCommand struct {
	metadata.Config `embed:""`
}

func (c *metadataCommand) Run(ctx context.Context) error {
	go autotune.ScheduleCollections(ctx)
	return metadata.Run(ctx, c.Config)
}
