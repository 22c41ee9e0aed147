package storage

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const commitReportInterval = time.Second

func (s *server) getLastCommits(context.Context, *control.Empty) (*control.LastCommits, error) {
	return &control.LastCommits{NodeName: s.Name, Shards: s.markers.GetLastCommits()}, nil
}

// reportLastCommits runs until the node is ready. A restarted catalog accepts no registration before
// most nodes have answered it, and it cannot ask one whose address has changed.
func (s *server) reportLastCommits(ctx context.Context) {
	client := control.NewHTTPClient(s.Credentials.NewTLSConfig())
	defer client.CloseIdleConnections()
	getReport := sync.OnceValues(func() (*control.LastCommits, error) { return s.getLastCommits(ctx, nil) })
	for wait.Sleep(ctx, commitReportInterval) && !s.Ready.Load() {
		report, _ := getReport()
		callContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
		var calls sync.WaitGroup
		for _, member := range s.Credentials.ReloadIdentity().Members {
			calls.Go(func() { _, _ = control.ReportLastCommits.Call(callContext, client, member.Address, report) }) // The next round repeats a failure.
		}
		calls.Wait()
		cancel()
	}
}
