package main

import (
	"context"

	"github.com/sovira/vodstore/internal/gateway"
)

type gatewayCommand struct {
	gateway.Config `embed:""`
}

func (c *gatewayCommand) Run(ctx context.Context) error { return gateway.Run(ctx, c.Config) }
