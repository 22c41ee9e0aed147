package adminapi

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	defaultMaintenanceDuration = time.Hour
	maxMaintenanceDuration     = 7 * 24 * time.Hour
	concurrentNodeUpdates      = 32
)

func (s *Server) StartMaintenance(writer http.ResponseWriter, request *http.Request) error {
	body := api.MaintenanceRequest{DurationSeconds: defaultMaintenanceDuration.Seconds()}
	if request.ContentLength != 0 {
		if err := httpio.ReadJSON(writer, request, &body); err != nil {
			return err
		}
	}
	if body.DurationSeconds < 1 || body.DurationSeconds > maxMaintenanceDuration.Seconds() {
		return api.NewProblem(http.StatusBadRequest, "duration_seconds is %g, expected 1 to %g", body.DurationSeconds, maxMaintenanceDuration.Seconds())
	}
	until := s.Catalog.Now().Add(time.Duration(body.DurationSeconds * float64(time.Second))).Round(time.Second)
	started, err := s.setMaintenanceEnd(request, until.Unix())
	if err != nil {
		return err
	}
	return httpio.WriteJSON(writer, http.StatusOK, started)
}

func (s *Server) EndMaintenance(writer http.ResponseWriter, request *http.Request) error {
	_, err := s.setMaintenanceEnd(request, 0)
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

// parseAcceptedEnds returns whether the request may shorten a maintenance that ends at a given time.
func parseAcceptedEnds(request *http.Request) (mayShorten func(unixSeconds int64) bool, _ error) {
	values, isConditional := request.URL.Query()["accepted_ends"]
	isAccepted := map[int64]bool{}
	for value := range strings.FieldsFuncSeq(strings.Join(values, ","), func(character rune) bool { return character == ',' }) {
		end, err := time.Parse(time.RFC3339, value)
		if err != nil {
			return nil, api.NewProblem(http.StatusBadRequest, "accepted_ends contains %.40q, expected an RFC 3339 time", value)
		}
		isAccepted[end.Unix()] = true
	}
	return func(unixSeconds int64) bool { return !isConditional || isAccepted[unixSeconds] }, nil
}

// setMaintenanceEnd updates the node or the zone that the path names. After an error, some nodes of a zone
// may be updated. Each has its own receipt, so another attempt updates the rest and returns the earliest end.
func (s *Server) setMaintenanceEnd(request *http.Request, unixSeconds int64) (*api.Maintenance, error) {
	mayShorten, err := parseAcceptedEnds(request)
	if err != nil {
		return nil, err
	}
	names, err := s.listSelectedNodes(request)
	if err != nil {
		return nil, err
	}
	ends := make([]time.Time, len(names))
	group, ctx := errgroup.WithContext(request.Context())
	group.SetLimit(concurrentNodeUpdates)
	for index, name := range names {
		group.Go(func() error {
			ctx := catalog.WithAttempt(ctx, catalog.GetAttempt(ctx).DeriveAttempt(name))
			earlier, err := s.Videos.RunOnce(ctx, catalog.SettingsID, func() error {
				_, err := s.editStorageRegistration(ctx, name, func(registered *cluster.Node) error {
					if registered.MaintenanceEnd < unixSeconds || mayShorten(registered.MaintenanceEnd) {
						registered.MaintenanceEnd = unixSeconds
					}
					ends[index] = time.Unix(registered.MaintenanceEnd, 0).UTC()
					service.SetStoredResponse(ctx, service.StoredResponse{MaintenanceEnd: ends[index]})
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

func (s *Server) listSelectedNodes(request *http.Request) (names []string, err error) {
	zone := request.PathValue("zone")
	if zone == "" {
		return []string{request.PathValue("name")}, nil
	}
	nodes, err := s.Catalog.ListNodes(request.Context())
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
