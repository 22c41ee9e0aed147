//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/platform/machine"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const demoVideoID = "demo"

type upCommand struct {
	Dir               string         `default:"vodstore-data" type:"path" help:"Directory for the data, credentials, logs and cluster.json."`
	StorageNodes      int            `default:"16" help:"Number of storage nodes; at least 12."`
	Gateways          int            `default:"1" help:"Number of gateways."`
	BasePort          int            `default:"8080" help:"First port to use on 127.0.0.1; ports in use are skipped."`
	PortCount         int            `default:"1000" help:"Number of ports that may be used. Each storage node needs one."`
	CacheBytes        bytesize.Size  `default:"256MiB" help:"Each gateway's cap on cached video bytes; 0 disables the cache."`
	StorageCacheBytes *bytesize.Size `help:"Each storage node's cap on cached and read-ahead video bytes (default: together a quarter of the memory)."`
	AllowInjection    bool           `help:"Allow injected service times."`
	Policy            string         `default:"full" help:"full, or a comparison policy: static, uniform, read-all, least-loaded, model."`
	Demo              bool           `help:"Upload a demonstration clip and print the URL at which it plays."`
}

func (c *upCommand) Validate() error {
	if c.StorageNodes == 0 || c.Gateways == 0 || c.BasePort == 0 || c.PortCount == 0 {
		return fmt.Errorf("--storage-nodes is %d, --gateways is %d, --base-port is %d and --port-count is %d, expected positive numbers", c.StorageNodes, c.Gateways, c.BasePort, c.PortCount)
	}
	return nil
}

func (c *upCommand) Run(ctx context.Context) error {
	fmt.Printf("Starting a cluster in %s ...\n", c.Dir)
	memoryBytes, err := machine.GetMemoryBytes()
	if err != nil {
		return err
	}
	storageCacheBytes := memoryBytes / 4 / int64(c.StorageNodes)
	if c.StorageCacheBytes != nil {
		storageCacheBytes = int64(*c.StorageCacheBytes)
	}
	started, err := localcluster.Start(ctx, localcluster.Config{
		Directory:         c.Dir,
		StorageNodes:      c.StorageNodes,
		Gateways:          c.Gateways,
		BasePort:          c.BasePort,
		PortCount:         c.PortCount,
		CacheBytes:        int64(c.CacheBytes),
		StorageCacheBytes: &storageCacheBytes,
		AllowInjection:    c.AllowInjection,
		Policy:            c.Policy,
	})
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer started.Stop()
	for _, exit := range started.DescribeExits() {
		fmt.Fprintln(os.Stderr, "warning:", exit)
	}
	fmt.Printf("%d processes are running. Press Ctrl-C to stop them.\n\n", len(started.Processes))
	if c.Demo {
		playbackPath, err := uploadDemo(ctx, started)
		if err != nil {
			return fmt.Errorf("upload the demonstration clip: %w", err)
		}
		fmt.Printf("  Watch:    %s/watch#%s\n", started.Gateways[0], playbackPath)
		fmt.Printf("  HLS:      %s%s\n", started.Gateways[0], playbackPath)
	}
	fmt.Printf("  Console:  %s/#token=%s\n", started.Gateways[0], started.Token)
	<-ctx.Done()
	return nil
}

// uploadDemo keeps an existing video of the same ID, which may be the user's own.
func uploadDemo(ctx context.Context, started *localcluster.Cluster) (playbackPath string, err error) {
	gateway, err := started.NewClient()
	if err != nil {
		return "", err
	}
	record, err := gateway.GetVideo(ctx, demoVideoID)
	if client.HasStatus(err, 404) {
		clip := media.GenerateDemo()
		record, err = gateway.Upload(ctx, demoVideoID, bytes.NewReader(clip), int64(len(clip)), client.UploadOptions{})
	}
	if err != nil {
		return "", err
	}
	return record.PlaybackPath, nil
}
