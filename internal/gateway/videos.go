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
)

const (
	defaultListLimit = 1000
	maxRamp          = 7 * 24 * time.Hour
	maxViewers       = 1_000_000_000
	// maxPremiereAge is the time after its ramp for which a premiere is accepted, for clock skew and retries.
	maxPremiereAge = time.Minute
)

func (g *gateway) describeVideo(placement *video.Placement) *api.Video {
	nodes := g.registry.Load()
	fragments := make([][]string, video.TotalFragments)
	for _, stored := range placement.ListCopies() {
		// One server may hold several ranges of a fragment.
		if name := nodes.getStorageName(stored.Node); !slices.Contains(fragments[stored.Fragment], name) {
			fragments[stored.Fragment] = append(fragments[stored.Fragment], name)
		}
	}
	return &api.Video{
		ID:              placement.ID,
		Version:         placement.GetPublicVersion().String(),
		CreatedAt:       placement.CreatedAt.UTC().Truncate(time.Second),
		Size:            placement.Size,
		SHA256:          hex.EncodeToString(placement.SHA256[:]),
		DurationSeconds: placement.Duration.Truncate(time.Millisecond).Seconds(),
		SegmentCount:    placement.SegmentCount,
		PlaybackPath:    g.signPlaybackPath(&placement.Record),
		Fragments:       fragments,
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
	if err != nil {
		return err
	}
	record := g.describeVideo(placement)
	record.Warnings = g.readWarnings(request.Context(), placement)
	return writeRecord(writer, http.StatusOK, record)
}

// deleteVideo is idempotent, so a client may repeat it after a timeout.
func (g *gateway) deleteVideo(writer http.ResponseWriter, request *http.Request, id string, precondition video.Precondition) error {
	if err := g.catalog.DeleteVideoIf(request.Context(), id, precondition); err != nil && !errors.Is(err, catalog.ErrNotFound) {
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
	placements, err := g.catalog.ListVideos(request.Context(), query.Get("after"), query.Get("prefix"), limit)
	if err != nil {
		return err
	}
	list := api.VideoList{Videos: make([]api.Video, len(placements))}
	for index, placement := range placements {
		list.Videos[index] = *g.describeVideo(placement)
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

func (g *gateway) putPremiere(writer http.ResponseWriter, request *http.Request, id string) error {
	var premiere api.Premiere
	if err := readJSON(writer, request, &premiere); err != nil {
		return err
	}
	ramp := time.Duration(premiere.RampSeconds * float64(time.Second))
	switch {
	case premiere.StartsAt.IsZero():
		return api.NewProblem(http.StatusBadRequest, "starts_at is missing, expected an RFC 3339 time")
	case premiere.RampSeconds < 0 || premiere.RampSeconds > maxRamp.Seconds():
		return api.NewProblem(http.StatusBadRequest, "ramp_seconds is %g, expected 0 to %.0f", premiere.RampSeconds, maxRamp.Seconds())
	case premiere.ExpectedViewers < 1 || premiere.ExpectedViewers > maxViewers:
		return api.NewProblem(http.StatusBadRequest, "expected_viewers is %d, expected 1 to %d", premiere.ExpectedViewers, maxViewers)
	case time.Since(premiere.StartsAt.Add(ramp)) > maxPremiereAge:
		return api.NewProblem(http.StatusBadRequest, "starts_at plus ramp_seconds is %s, expected a time after the present, %s",
			premiere.StartsAt.Add(ramp).UTC().Format(time.RFC3339), time.Now().UTC().Format(time.RFC3339))
	}
	if _, err := g.catalog.GetVideo(request.Context(), id); err != nil {
		return err
	}
	err := g.catalog.PutPremiere(request.Context(), video.Premiere{
		VideoID:         id,
		StartsAt:        premiere.StartsAt,
		Ramp:            ramp,
		ExpectedViewers: premiere.ExpectedViewers,
	})
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, premiere)
}

func (g *gateway) deletePremiere(writer http.ResponseWriter, request *http.Request, id string) error {
	if err := g.catalog.DeletePremiere(request.Context(), id); err != nil {
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
