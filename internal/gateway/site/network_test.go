package site

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/changelog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

const retention = 24 * time.Hour

// seededRandom is the source of one goroutine.
type seededRandom struct{ source *rand.Rand }

func newSeededRandom(seed, stream uint64) seededRandom {
	return seededRandom{rand.New(rand.NewPCG(seed, stream))}
}

func (r seededRandom) drawIndex(count int) int { return r.source.IntN(count) }

func (r seededRandom) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.drawIndex(int(limit/time.Microsecond))) * time.Microsecond
}

func (r seededRandom) fillBytes(destination []byte) {
	for index := range destination {
		destination[index] = byte(r.source.Uint32())
	}
}

// processKey has the index of the mirror process that a context belongs to.
type processKey struct{}

// deriveRandom returns a source that depends only on the seed, the site, the virtual time and event, not on the order of goroutines.
func (s *modelSite) deriveRandom(event ...any) seededRandom {
	return newSeededRandom(s.seed, xxh3.HashString(fmt.Sprintln(s.name, time.Now().UnixNano(), event)))
}

// modelSite is a catalog with the real handlers of a mirror, but without storage nodes: a version's bytes are its record.
type modelSite struct {
	*Server
	mux *http.ServeMux
	// local reaches it without faults, and remote through RoundTrip.
	local, remote   *client.Client
	name            string
	seed            uint64
	isFaulty, isCut atomic.Bool
	// staggersSnapshots starts those of one request 1 ns apart, so that their commits have a reproducible order.
	staggersSnapshots bool
	// purgedVersions has the public versions that clients have purged on this site.
	purgedVersions []video.Version
	// lostVersions has the keys of type video.Reference whose fragments are gone.
	lostVersions    sync.Map
	delayedRequests sync.WaitGroup
	lifetime        context.Context //nolint:containedctx // It ends the delayed requests.
}

type directTransport struct{ http.Handler }

func (d directTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.Body == nil {
		request.Body = http.NoBody
	}
	d.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func startModelSite(t *testing.T, name string, shardCount int, seed uint64) *modelSite {
	s := &modelSite{mux: http.NewServeMux(), name: name, seed: seed}
	s.lifetime = wait.WithJitter(t.Context(), func(limit time.Duration) time.Duration { return s.deriveRandom("jitter").drawDuration(limit) })
	store := memoryetcd.Start(t, shardCount).Connect()
	store.SetTrashRetention(retention)
	store.SetMarkerWriter(func(_ context.Context, batch catalog.MarkerBatch) error {
		time.Sleep(s.deriveRandom("markers", batch.VideoID).drawDuration(20 * time.Millisecond))
		return nil
	})
	videos := &service.Service{Config: service.Config{Uploader: &ingest.Uploader{RetainReplacedFor: retention}}}
	s.Server = &Server{Monitor: NewMonitor(store, name, prometheus.NewRegistry()), Videos: videos, GetSigningKeys: func() signing.Keys { return signing.Keys{"key"} }}
	for pattern, handler := range map[string]httpio.HandlerFunc{
		"GET /v1/site":          func(writer http.ResponseWriter, request *http.Request) error { return s.GetSite(writer, request, true) },
		"POST /v1/site/promote": s.Promote, "POST /v1/site/demote": s.Demote, "PUT /v1/mirror/progress": s.PutProgress,
		"GET /v1/mirror/snapshots": s.getSnapshots, "POST /v1/mirror/snapshots": s.applySnapshots,
		"GET /v1/videos/{id}/mirror": func(writer http.ResponseWriter, request *http.Request) error {
			return s.GetMirrorState(writer, request, request.PathValue("id"))
		},
		"DELETE /v1/mirror/progress": s.DeleteProgress, "GET /v1/mirror/deleted-ids": s.ListDeletedIDs, "GET /v1/videos-at-risk": s.listVideosAtRisk,
		"GET /v1/changes": s.listChanges, "GET /v1/videos": s.listVideos, "GET /v1/mirror/videos/{id}": s.sendRecord, "PUT /v1/mirror/videos/{id}": s.receiveRecord,
	} {
		s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if err := handler(writer, request); err != nil {
				service.ToProblem(err).Write(writer)
			}
		})
	}
	connect := func(transport http.RoundTripper) *client.Client {
		connection, err := client.New(client.Config{Gateways: []string{"http://" + name}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		return connection
	}
	s.local, s.remote = connect(directTransport{s.mux}), connect(s)
	t.Cleanup(s.delayedRequests.Wait)
	return s
}

var errLinkFault = errors.New("the link has failed")

// RoundTrip loses requests and responses, and delivers some requests long after their sender has given up.
func (s *modelSite) RoundTrip(request *http.Request) (*http.Response, error) {
	body := []byte{}
	if request.Body != nil {
		var err error
		if body, err = io.ReadAll(request.Body); err != nil {
			return nil, err
		}
	}
	deliver := func() (*http.Response, error) {
		delivered := request.Clone(s.lifetime)
		delivered.Body = io.NopCloser(bytes.NewReader(body))
		return directTransport{s.mux}.RoundTrip(delivered)
	}
	fault, random := 100, s.deriveRandom(request.Context().Value(processKey{}), request.Method, request.URL.Path, request.URL.Query()["id"])
	if s.isFaulty.Load() {
		fault = random.drawIndex(100)
	}
	if fault < 6 || s.isCut.Load() && request.Method != http.MethodGet {
		delays := newSeededRandom(s.seed, random.source.Uint64())
		s.delayedRequests.Go(func() {
			for wait.Sleep(s.lifetime, delays.drawDuration(20*time.Second)) && s.isCut.Load() {
				continue
			}
			if response, err := deliver(); err == nil {
				response.Body.Close()
			}
		})
	}
	if !wait.Sleep(request.Context(), random.drawDuration(80*time.Millisecond)) || fault < 4 || s.isCut.Load() {
		return nil, errLinkFault
	}
	response, err := deliver()
	if fault >= 6 && fault < 10 {
		wait.Sleep(request.Context(), random.drawDuration(5*time.Second))
	}
	if !wait.Sleep(request.Context(), random.drawDuration(80*time.Millisecond)) || fault >= 10 && fault < 13 {
		return nil, errLinkFault
	}
	return response, err
}

// getSnapshots fails for one video during a third of the time.
func (s *modelSite) getSnapshots(writer http.ResponseWriter, request *http.Request) error {
	recorder, list := httptest.NewRecorder(), api.SnapshotList{}
	if err := s.GetSnapshots(recorder, request); err != nil {
		return err
	} else if err := json.Unmarshal(recorder.Body.Bytes(), &list); err != nil {
		return err
	}
	for index, snapshot := range list.Snapshots {
		if s.isFaulty.Load() && snapshot.ID == videoIDs[1] && time.Now().Second()%15 < 5 {
			list.Snapshots[index] = api.Snapshot{ID: snapshot.ID, Error: "the video is unavailable"}
		}
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func (s *modelSite) applySnapshots(writer http.ResponseWriter, request *http.Request) error {
	if !s.staggersSnapshots {
		return s.ApplySnapshots(writer, request)
	}
	var list api.SnapshotList
	if err := json.NewDecoder(request.Body).Decode(&list); err != nil {
		return err
	}
	results := make([]api.SnapshotResult, len(list.Snapshots))
	var writes errgroup.Group
	for index := range list.Snapshots {
		writes.Go(func() (err error) {
			time.Sleep(time.Duration(index))
			single := list
			single.Snapshots = list.Snapshots[index : index+1]
			results[index], err = s.applySingleSnapshot(request.Context(), &single)
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, api.SnapshotResultList{Results: results})
}

func (s *modelSite) applySingleSnapshot(ctx context.Context, list *api.SnapshotList) (result api.SnapshotResult, _ error) {
	body, err := json.Marshal(list)
	if err != nil {
		return result, err
	}
	recorder, response := httptest.NewRecorder(), api.SnapshotResultList{}
	if err := s.ApplySnapshots(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", bytes.NewReader(body))); err != nil {
		return result, err
	} else if err := json.Unmarshal(recorder.Body.Bytes(), &response); err != nil {
		return result, err
	}
	return response.Results[0], nil
}

func (s *modelSite) listChanges(writer http.ResponseWriter, request *http.Request) error {
	var filter changelog.Filter
	if operation := request.URL.Query().Get("operation"); operation != "" {
		filter.Operations = []videostate.Operation{videostate.Operation(operation)}
	}
	page, err := s.catalog.ListChanges(request.Context(), request.URL.Query().Get("after"), filter, 3)
	if err != nil {
		return err
	}
	list := api.ChangeList{Cursor: page.Cursor, HasMore: page.HasMore}
	for _, change := range page.Changes {
		list.Changes = append(list.Changes, api.Change{ID: change.ID, Operation: string(change.Operation)})
	}
	for _, change := range page.PurgesAfterExpiry {
		list.PurgesAfterExpiry = append(list.PurgesAfterExpiry, api.Change{ID: change.ID, Operation: string(change.Operation)})
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func (s *modelSite) listVideos(writer http.ResponseWriter, request *http.Request) error {
	limit, _ := strconv.Atoi(request.URL.Query().Get("limit"))
	placements, err := s.catalog.ListVideos(request.Context(), request.URL.Query().Get("after"), "", limit)
	if err != nil {
		return err
	}
	var list api.VideoList
	for _, placement := range placements {
		list.Videos = append(list.Videos, api.Video{ID: placement.ID})
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

func (s *modelSite) listVideosAtRisk(writer http.ResponseWriter, request *http.Request) error {
	var list api.RiskList
	for key := range s.lostVersions.Range {
		reference, _ := key.(video.Reference)
		if placement, err := s.catalog.GetVersion(request.Context(), reference); err == nil && placement.Version == reference.Version {
			list.Videos = append(list.Videos, api.VideoAtRisk{ID: reference.ID, Version: placement.GetPublicVersion().String(), AvailableFragments: video.DataFragments - 1})
		}
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

// sendRecord takes seconds for a large version.
func (s *modelSite) sendRecord(writer http.ResponseWriter, request *http.Request) error {
	version, _ := video.ParseVersion(request.URL.Query().Get("version"))
	placement, err := s.catalog.GetVersion(request.Context(), video.Reference{ID: request.PathValue("id"), Version: version})
	if err != nil {
		return err
	} else if placement.FragmentBytes > 1<<20 {
		wait.Sleep(request.Context(), s.deriveRandom("send", placement.ID).drawDuration(4*time.Second))
	}
	return httpio.WriteJSON(writer, http.StatusOK, encodeChecked(placement.Record))
}

func (s *modelSite) receiveRecord(writer http.ResponseWriter, request *http.Request) error {
	var encoded []byte
	var source video.Record
	var list api.SnapshotList
	decoder := json.NewDecoder(request.Body)
	if err := errors.Join(decoder.Decode(&encoded), decoder.Decode(&list)); err != nil {
		return err
	} else if err := decodeChecked(encoded, "record", &source); err != nil {
		return err
	}
	sibling, err := s.beginCopy(request.Context(), &source)
	if err != nil {
		return err
	}
	result, _, err := s.applySnapshot(request.Context(), &list, 0, sibling)
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, result)
}

func (s *modelSite) beginCopy(ctx context.Context, source *video.Record) (*video.Record, error) {
	sibling := catalogtest.NewRecord(source.ID, 1)
	sibling.Version, sibling.Origin, sibling.CreatedAt, sibling.FragmentBytes = source.Version.NewSibling(), source.GetPublicVersion(), time.Time{}, source.FragmentBytes
	s.deriveRandom("copy", source.Version).fillBytes(sibling.Version[video.SiblingPrefixBytes:])
	return sibling, s.catalog.BeginUpload(ctx, sibling.Reference(), sibling.Homes[:])
}
