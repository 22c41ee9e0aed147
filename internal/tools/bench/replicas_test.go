package bench

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

// statusTransport answers every request with a status that has its result.
type statusTransport func() api.ReplicaStatus

func (s statusTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/json")
	err := json.NewEncoder(recorder).Encode(api.Status{Replicas: s()})
	return recorder.Result(), err
}

func TestSetUpWaitsForReplicasWhileTheControllerWorks(t *testing.T) {
	const fillSeconds = 300
	for name, getStatus := range map[string]func(second int) api.ReplicaStatus{
		"a new leader has no budget yet": func(second int) api.ReplicaStatus {
			return api.ReplicaStatus{Bytes: int64(second / 60), Progress: api.Progress{Pending: 1}}
		},
		"the first tasks copy nothing": func(second int) api.ReplicaStatus {
			return api.ReplicaStatus{BudgetBytes: 100, Progress: api.Progress{Pending: fillSeconds - second}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				startedAt := time.Now()
				transport := statusTransport(func() api.ReplicaStatus {
					if second := int(time.Since(startedAt).Seconds()); second < fillSeconds {
						return getStatus(second)
					}
					return api.ReplicaStatus{Bytes: 100, BudgetBytes: 100, Converged: true}
				})
				apiClient, err := client.New(client.Config{Gateways: []string{"http://gateway.invalid"}, HTTPClient: &http.Client{Transport: transport}})
				require.NoError(t, err)
				loaded, err := scenario.Load("../../../scenarios/smoke.yaml")
				require.NoError(t, err)
				setUp := &trial{scenario: loaded, client: apiClient, logger: slog.New(slog.DiscardHandler), fleet: []server{}}
				setUp.scenario.Cluster.NoInjection = true
				require.NoError(t, setUp.waitForReplicas(t.Context()))
				require.Equal(t, fillSeconds*time.Second, time.Since(startedAt))
			})
		})
	}
}
