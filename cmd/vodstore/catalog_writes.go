//go:build linux

package main

import (
	"context"
	"fmt"
	"time"

	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const clockTimeout = 10 * time.Second

// prepareWrites gives store a marker writer and the cluster's time, from which a write takes its order and its deadlines.
func prepareWrites(ctx context.Context, store *catalog.Catalog, identity *credentials.Credentials) error {
	if err := markers.AttachOnce(ctx, store, identity); err != nil {
		return err
	}
	return synchronizeClock(ctx, store, identity, time.Now)
}

func synchronizeClock(ctx context.Context, store *catalog.Catalog, identity *credentials.Credentials, readWallClock func() time.Time) error {
	nodes, err := store.ListNodes(ctx)
	if err != nil {
		return err
	}
	listAddresses := func(context.Context) (addresses []string) {
		for _, member := range identity.Members {
			addresses = append(addresses, member.Address)
		}
		for _, node := range nodes {
			addresses = append(addresses, node.Address)
		}
		return addresses
	}
	clock := clustertime.New(clustertime.Config{Client: control.NewHTTPClient(identity.NewTLSConfig()), ListAddresses: listAddresses, ReadWallClock: readWallClock})
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	go clock.Run(ctx)
	if !clock.WaitUntilSynchronized(ctx) {
		return fmt.Errorf("the cluster's time is unknown after %s: expected one node whose clock agrees with this machine's, or two others", clockTimeout)
	}
	store.SetClock(clock.Now)
	return nil
}
