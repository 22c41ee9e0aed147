package main

import (
	"context"

	"github.com/sovira/vodstore/internal/autotune"
	"github.com/sovira/vodstore/internal/metadata"
)

type metadataCommand struct {
	metadata.Config `embed:""`
}

func (c *metadataCommand) Run(ctx context.Context) error {
	go autotune.ScheduleCollections(ctx)
	return metadata.Run(ctx, c.Config)
}
