package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/standby"
)

// targetIdleTimeout exceeds the time for which a busy cluster lets an upload wait.
const targetIdleTimeout = 2 * time.Minute

func (f *targetFlags) isCluster() bool {
	return strings.HasPrefix(f.To, "http://") || strings.HasPrefix(f.To, "https://")
}

func (f *targetFlags) connectTarget() (*client.Client, error) {
	if f.ToToken == "" {
		return nil, errors.New("a cluster as the target needs --to-token or VODSTORE_TO_TOKEN")
	}
	return client.New(client.Config{Gateways: strings.Split(f.To, ","), Token: f.ToToken, IdleTimeout: targetIdleTimeout})
}

func (c *runCommand) mirrorToCluster(ctx context.Context, source *client.Client) error {
	target, err := c.connectTarget()
	if err != nil {
		return err
	}
	results := newReport(c.JSON)
	failureCount, err := (&standby.Mirror{
		Source: source, Target: target, Parallel: c.Parallel, ShardIndex: c.ShardIndex, ShardCount: c.ShardCount,
		Lease: c.Lease, Follows: c.Follow, Compares: c.Compare, TakesOver: c.TakeOver,
		OnResult: func(id string, result standby.Outcome, reason string) {
			results.mutex.Lock()
			defer results.mutex.Unlock()
			results.printResult(id, outcome(result), reason)
		},
		OnWarning: func(text string) { fmt.Fprintln(os.Stderr, command.EscapeControls(text)) },
	}).Run(ctx)
	if err != nil {
		return err
	}
	return results.finish(failureCount)
}
