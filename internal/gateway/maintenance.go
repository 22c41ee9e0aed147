package gateway

import (
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	defaultMaintenanceDuration = time.Hour
	maxMaintenanceDuration     = 7 * 24 * time.Hour
	concurrentNodeUpdates      = 32
)

func (g *gateway) startMaintenance(writer http.ResponseWriter, request *http.Request) error {
	body := api.MaintenanceRequest{DurationSeconds: defaultMaintenanceDuration.Seconds()}
	if request.ContentLength != 0 {
		if err := readJSON(writer, request, &body); err != nil {
			return err
		}
	}
	if body.DurationSeconds < 1 || body.DurationSeconds > maxMaintenanceDuration.Seconds() {
		return api.NewProblem(http.StatusBadRequest, "duration_seconds is %g, expected 1 to %g", body.DurationSeconds, maxMaintenanceDuration.Seconds())
	}
	until := g.catalog.Now().Add(time.Duration(body.DurationSeconds * float64(time.Second))).Round(time.Second)
	started, err := g.setMaintenanceEnd(request, until.Unix())
	if err != nil {
		return err
	}
	return writeJSON(writer, http.StatusOK, started)
}

func (g *gateway) endMaintenance(writer http.ResponseWriter, request *http.Request) error {
	_, err := g.setMaintenanceEnd(request, 0)
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// setMaintenanceEnd updates the node or the zone that the path names. After an error, some nodes of a zone
// may be updated. Each has its own receipt, so another attempt updates the rest and returns the earliest end.
func (g *gateway) setMaintenanceEnd(request *http.Request, unixSeconds int64) (*api.Maintenance, error) {
	names, err := g.listSelectedNodes(request)
	if err != nil {
		return nil, err
	}
	ends := slices.Repeat([]time.Time{time.Unix(unixSeconds, 0).UTC()}, len(names))
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(concurrentNodeUpdates)
	for index, name := range names {
		group.Go(func() error {
			ctx := catalog.WithAttempt(ctx, catalog.GetAttempt(ctx).DeriveAttempt(name))
			setStoredResponse(ctx, storedResponse{MaintenanceEnd: ends[index]})
			earlier, err := g.runOnce(ctx, catalog.SettingsID, func() error {
				_, err := g.editStorageRegistration(ctx, name, func(registered *cluster.Node) error {
					registered.MaintenanceEnd = unixSeconds
					return nil
				})
				return err
			})
			if earlier != nil {
				ends[index] = earlier.MaintenanceEnd
			}
			return err
		})
	}
	err = group.Wait()
	return &api.Maintenance{Nodes: names, Until: slices.MinFunc(ends, time.Time.Compare)}, err
}

func (g *gateway) listSelectedNodes(request *http.Request) (names []string, err error) {
	zone := request.PathValue("zone")
	if zone == "" {
		return []string{request.PathValue("name")}, nil
	}
	nodes, err := g.catalog.ListNodes(request.Context())
	for _, registered := range nodes {
		if registered.Zone == zone {
			names = append(names, registered.Name)
		}
	}
	if err == nil && len(names) == 0 {
		err = api.NewProblem(http.StatusNotFound, "no storage node is in zone %q", zone)
	}
	return names, err
}
