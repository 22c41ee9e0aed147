package gateway

import (
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const (
	defaultListLimit = 1000
)

func (g *gateway) describeVideo(placement *video.Placement) *api.Video {
	nodes := g.registry.Load()
	holders := make([][]string, video.ReplicaFragment+1)
	holders[video.ReplicaFragment] = []string{}
	var replicaBytes int64
	for _, stored := range placement.ListCopies() {
		// One server may hold several ranges.
		if name := nodes.getStorageName(stored.Node); !slices.Contains(holders[stored.Fragment], name) {
			holders[stored.Fragment] = append(holders[stored.Fragment], name)
		}
		if stored.IsReplica() {
			replicaBytes += placement.EstimateCopyBytes(stored)
		}
	}
	playbackPath, expiresAt := g.playback.SignPlaybackPath(&placement.Record)
	return &api.Video{
		ID:                placement.ID,
		Version:           placement.GetPublicVersion().String(),
		CreatedAt:         placement.CreatedAt.UTC().Truncate(time.Second),
		Size:              placement.Size,
		SHA256:            hex.EncodeToString(placement.SHA256[:]),
		DurationSeconds:   placement.Duration.Truncate(time.Millisecond).Seconds(),
		SegmentCount:      placement.SegmentCount,
		SourceName:        placement.SourceName,
		PlaybackPath:      playbackPath,
		PlaybackExpiresAt: expiresAt.UTC().Truncate(time.Second),
		Fragments:         holders[:video.TotalFragments],
		Replicas:          holders[video.ReplicaFragment],
		ReplicaBytes:      replicaBytes,
	}
}

// describeVersion returns nil for a nil record.
func describeVersion(record *video.Record) *api.Version {
	if record == nil {
		return nil
	}
	return &api.Version{
		Version:         record.GetPublicVersion().String(),
		Current:         record.ExpiresAt.IsZero(),
		CreatedAt:       record.CreatedAt.UTC().Truncate(time.Second),
		Size:            record.Size,
		SHA256:          hex.EncodeToString(record.SHA256[:]),
		DurationSeconds: record.Duration.Truncate(time.Millisecond).Seconds(),
		StoredBytes:     measureStoredBytes(record),
		ExpiresAt:       record.ExpiresAt.UTC().Truncate(time.Second),
	}
}

func writeRecord(writer http.ResponseWriter, status int, record *api.Video) error {
	writer.Header().Set("Etag", strconv.Quote(record.Version))
	writer.Header().Set("Cache-Control", "no-store") // The playback path and the fragments change within a version.
	return writeJSON(writer, status, record)
}

func (g *gateway) getVideo(writer http.ResponseWriter, request *http.Request, id string) error {
	placement, err := g.catalog.GetVideo(request.Context(), id)
	if errors.Is(err, kv.ErrNotFound) {
		problem := toProblem(err)
		if problem.Deleted, err = g.catalog.WasDeleted(request.Context(), id); err == nil {
			return problem
		}
	}
	if err != nil {
		return err
	}
	record := g.describeVideo(placement)
	g.readManifestFields(request.Context(), placement, record)
	return writeRecord(writer, http.StatusOK, g.getCaller(request).redactRecord(record))
}

// deleteVideo also succeeds for an absent video.
func (g *gateway) deleteVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	if err := g.catalog.DeleteVideoIf(request.Context(), id, precondition); err != nil && !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (g *gateway) listVideos(writer http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	limit, err := parseListLimit(request)
	if err != nil {
		return err
	}
	listMatches, prefix := g.catalog.ListVideos, query.Get("prefix")
	if search := query.Get("search"); search != "" && prefix != "" {
		return api.NewProblem(http.StatusBadRequest, "both search and prefix are set, expected at most one")
	} else if search != "" {
		listMatches, prefix = g.catalog.SearchVideos, video.DeriveID("", search, true)
	}
	placements, err := listMatches(request.Context(), query.Get("after"), prefix, limit)
	if err != nil {
		return err
	}
	list := api.VideoList{Videos: make([]api.Video, len(placements))}
	if isSet := getBooleanParameter(query, "with_cluster_id"); isSet != nil && *isSet {
		list.ClusterID = g.node.Credentials.ClusterID
	}
	caller := g.getCaller(request)
	for index, placement := range placements {
		list.Videos[index] = *caller.redactRecord(g.describeVideo(placement))
	}
	return writeJSON(writer, http.StatusOK, list)
}

func getDerivedID(writer http.ResponseWriter, request *http.Request) error {
	name := request.URL.Query().Get("name")
	if name == "" {
		return api.NewProblem(http.StatusBadRequest, "name is missing, expected a file name")
	}
	return writeJSON(writer, http.StatusOK, map[string]string{"id": video.DeriveID("", name, false)})
}

func parseListLimit(request *http.Request) (int, error) {
	limit, err := parsePositiveParameter(request, "limit", defaultListLimit)
	return min(limit, catalog.MaxListLimit), err
}

func parsePositiveParameter(request *http.Request, name string, defaultValue int) (int, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(query.Get(name))
	if err != nil || value < 1 {
		return 0, api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected a positive integer", name, query.Get(name))
	}
	return value, nil
}
