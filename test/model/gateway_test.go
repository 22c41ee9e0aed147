package model_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
)

// gateway is the part of a gateway that uses the catalog.
type gateway struct {
	*process
	catalog   *catalog.Catalog
	clock     *clustertime.Clock
	takedowns *takedown.Monitor

	openVersions openVersions
	// wasRefused holds the versions that takedowns has rightly reported as removed.
	wasRefused map[video.Version]bool
}

func (s *simulation) startGateways() {
	for index := range s.gateways {
		g := &gateway{process: s.newProcess(fmt.Sprint("gateway-", index), cluster.RoleGateway), catalog: s.store.Connect(), wasRefused: map[video.Version]bool{}}
		_, _, err := g.catalog.JoinCluster(g.ctx, cluster.Node{Name: g.Name, Role: g.Role, Address: g.Address}, g.Logger)
		require.NoError(s.t, err)
		var registered atomic.Pointer[[]cluster.Node]
		g.clock = g.NewClusterClock(func(context.Context) []cluster.Node { return *registered.Load() })
		g.catalog.SetClock(g.clock.Now)
		g.catalog.SetTrashRetention(s.trashRetention)
		markerWriter := markers.Attach(g.catalog, g.Client)
		g.catalog.SetMarkerWriter(func(ctx context.Context, batch catalog.MarkerBatch) error {
			s.applyPause(ctx)
			return markerWriter.Write(ctx, batch)
		})
		watcher := g.catalog.NewNodeWatcher(func(nodes []cluster.Node) {
			registered.Store(&nodes)
			markerWriter.SetNodes(nodes)
		})
		g.catalog.SetNodeRefresher(watcher.Refresh)
		require.NotZero(s.t, watcher.Refresh(g.ctx))
		g.takedowns = takedown.NewMonitor(g.catalog, g.openVersions.listReferences, g.openVersions.closeVersion)
		hook := takedown.NewPurgeHook(g.catalog, hookScheme+"://cdn", g.Logger, func() {})
		g.startTasks(watcher.Run, g.clock.Run, g.takedowns.Run, func(ctx context.Context) { hook.Run(context.WithValue(ctx, purgeHookServer{}, s)) })
		s.serveProcess(g.process, g.Mux)
		s.gateways[index] = g
	}
}

const hookScheme = "purge-hook"

func init() { http.DefaultTransport.(*http.Transport).RegisterProtocol(hookScheme, purgeHookServer{}) }

// purgeHookServer receives the events of the simulation in the request's context.
type purgeHookServer struct{}

func (key purgeHookServer) RoundTrip(request *http.Request) (*http.Response, error) {
	s := request.Context().Value(key).(*simulation)
	if s.isHookDown.Load() {
		return nil, errors.New("injected failure")
	}
	var event api.PurgeEvent
	if err := json.NewDecoder(request.Body).Decode(&event); err != nil {
		return nil, err
	}
	model := s.videos[event.VideoID]
	model.update(func() { model.purgeHookCalledAt = time.Now() })
	if event.Event == catalog.EventVideoDeleted || event.Event == catalog.EventVersionPurged {
		err := model.checkAnswer(func(state *videoState) bool {
			index := slices.IndexFunc(model.versions, func(uploaded *uploadedVersion) bool { return uploaded.Version.String() == event.Version })
			return !state.versions[index].isRequired() || !state.versions[index].trashedAt.IsZero()
		})
		if err != nil {
			s.reportViolation("wrong answer: the purge hook got %+v; %v", event, err)
		}
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}
