//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/gateway"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/bytesize"
	"github.com/sovira/vodstore/internal/platform/machine"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	demoVideoID         = "demo"
	defaultUpCacheBytes = 256 << 20
)

// The nodes inherit the environment, but cannot share the values of these variables.
var (
	// assignedVariables are overridden by flags. Other commands use some of them, so they may be set.
	assignedVariables = []string{"VODSTORE_NAME", "VODSTORE_CREDENTIALS", "VODSTORE_LISTEN", "VODSTORE_HTTP_LISTEN", "VODSTORE_DATA_DIR", "VODSTORE_SPOOL_DIR"}
	// unsupportedVariables would keep the cluster from becoming ready.
	unsupportedVariables = []string{"VODSTORE_ADVERTISE", "VODSTORE_METRICS_LISTEN", "VODSTORE_S3_LISTEN", "VODSTORE_FLASH_DIR", "VODSTORE_TLS_CERTIFICATE", "VODSTORE_TLS_KEY"}
)

type upCommand struct {
	Dir               string         `default:"vodstore-data" type:"path" help:"Directory for the data, credentials, logs and cluster.json."`
	StorageNodes      int            `default:"16" help:"Number of storage nodes; at least 12."`
	Gateways          int            `default:"1" help:"Number of gateways."`
	BasePort          int            `default:"8080" help:"First port to use on 127.0.0.1; ports in use are skipped."`
	PortCount         int            `default:"1000" help:"Number of ports that may be used. Each storage node needs one."`
	MemoryBytes       bytesize.Size  `help:"Each gateway's memory budget (default: together half of the memory)."`
	CacheBytes        *bytesize.Size `help:"Each gateway's cap on cached video bytes; 0 disables the cache (default: 256MiB, or half of --memory-bytes if that is less)."`
	StorageCacheBytes *bytesize.Size `help:"Each storage node's cap on cached and read-ahead video bytes (default: together a quarter of the memory)."`
	FlashBytes        bytesize.Size  `help:"Size of each storage node's flash cache, which is a directory in --dir (default: none)."`
	TrashRetention    *time.Duration `help:"How long a delete can be undone; 0 frees the space at once (default: 168h)."`
	AllowInjection    bool           `help:"Allow injected service times."`
	Policy            string         `default:"full" help:"full, or a comparison policy: static, uniform, read-all, least-loaded, model."`
	S3                bool           `name:"s3" env:"VODSTORE_S3" help:"Give each gateway an S3 endpoint."`
	Demo              bool           `help:"Upload a demonstration clip and print the URL at which it plays."`
}

func (c *upCommand) Validate() error {
	if c.StorageNodes == 0 || c.Gateways == 0 || c.BasePort == 0 || c.PortCount == 0 {
		return fmt.Errorf("--storage-nodes is %d, --gateways is %d, --base-port is %d and --port-count is %d, expected positive numbers", c.StorageNodes, c.Gateways, c.BasePort, c.PortCount)
	}
	for _, name := range unsupportedVariables {
		if os.Getenv(name) != "" {
			return fmt.Errorf("%s is set, but up assigns each node's addresses and directories, and serves plain HTTP; unset it", name)
		}
	}
	return (&gateway.Config{MemoryBytes: c.MemoryBytes}).ResolveMemory()
}

func (c *upCommand) getCacheBytes() bytesize.Size {
	if c.CacheBytes != nil {
		return *c.CacheBytes
	}
	return min(cmp.Or(c.MemoryBytes/2, defaultUpCacheBytes), defaultUpCacheBytes)
}

func (c *upCommand) Run(ctx context.Context) error {
	for _, name := range assignedVariables {
		if os.Getenv(name) != "" {
			fmt.Fprintf(os.Stderr, "warning: %s does not apply, because up derives each node's value from --dir and --base-port\n", name)
		}
	}
	fmt.Printf("Starting a cluster in %s ...\n", c.Dir)
	memoryBytes, err := machine.GetMemoryBytes()
	if err != nil {
		return err
	}
	storageCacheBytes := memoryBytes / 4 / int64(c.StorageNodes)
	if c.StorageCacheBytes != nil {
		storageCacheBytes = int64(*c.StorageCacheBytes)
	}
	extraFlags := map[cluster.Role][]string{}
	if c.TrashRetention != nil {
		extraFlags[cluster.RoleGateway] = []string{"--trash-retention=" + c.TrashRetention.String()}
	}
	started, err := localcluster.Start(ctx, localcluster.Config{
		Directory:         c.Dir,
		StorageNodes:      c.StorageNodes,
		Gateways:          c.Gateways,
		BasePort:          c.BasePort,
		PortCount:         c.PortCount,
		MemoryBytes:       int64(c.MemoryBytes),
		CacheBytes:        int64(c.getCacheBytes()),
		FlashBytes:        int64(c.FlashBytes),
		StorageCacheBytes: &storageCacheBytes,
		AllowInjection:    c.AllowInjection,
		ServesS3:          c.S3,
		Policy:            c.Policy,
		ExtraFlags:        extraFlags,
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
	if c.S3 {
		fmt.Printf("  S3:       %s\n", started.S3Endpoints[0])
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
