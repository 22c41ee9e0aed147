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
	report := &control.LastCommits{NodeName: s.Name}
	report.Shards, report.Ages = s.markers.GetLastCommits()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	report.Fence = s.fence
	return report, nil
}

// reportLastCommits runs once, and then until the node is ready. A restarted catalog accepts no registration
// before most nodes have answered it, and it cannot ask one whose address has changed.
func (s *server) reportLastCommits(ctx context.Context) {
	client := control.NewHTTPClient(s.Credentials.NewTLSConfig())
	defer client.CloseIdleConnections()
	for {
		report, _ := s.getLastCommits(ctx, nil)
		callContext, cancel := context.WithTimeout(ctx, confirmationTimeout)
		var calls sync.WaitGroup
		for _, member := range s.Credentials.ReloadIdentity().Members {
			calls.Go(func() { _, _ = control.ReportLastCommits.Call(callContext, client, member.Address, report) }) // The member also asks.
		}
		calls.Wait()
		cancel()
		if !wait.Sleep(ctx, commitReportInterval) || s.Ready.Load() {
			return
		}
	}
}
