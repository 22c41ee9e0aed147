package adminapi

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/delays"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	defaultDelayLimit = 100
	// delayCallTimeout is short, because a paused node is a likely cause of the delays.
	delayCallTimeout = 2 * time.Second
	// maxExplainingCalls storage nodes are called at once, for at most twice delayCallTimeout in all.
	maxExplainingCalls = 64
)

// ListDelays needs neither metadata nor a controller, whose outage may be what the operator is examining.
func (s *Server) ListDelays(writer http.ResponseWriter, request *http.Request) error {
	filter, err := parseDelayFilter(request)
	if err != nil {
		return err
	}
	list, records := s.collectDelays(request.Context(), filter)
	collectedAt, nodes := time.Now(), s.Nodes.Load()
	list.Delays = make([]api.Delay, len(records))
	reads, results := map[video.NodeID][]control.SlowRead{}, map[video.NodeID][]*api.ServerDelay{}
	for index, record := range records {
		delay := &list.Delays[index]
		*delay = record.Delay
		delay.Error = replaceNodeIDs(delay.Error, nodes.GetStorageName)
		delay.Time, delay.Servers = delay.Time.UTC(), make([]api.ServerDelay, len(record.Copies))
		for position, awaited := range record.Copies {
			delay.Servers[position] = api.ServerDelay{Node: nodes.GetStorageName(awaited.Node), Seconds: delays.RoundSeconds(awaited.Waited), Unresponsive: awaited.IsUnresponsive}
			reads[awaited.Node] = append(reads[awaited.Node], control.SlowRead{Key: awaited.Key, Age: record.Age, Duration: time.Duration(record.Seconds * float64(time.Second))})
			results[awaited.Node] = append(results[awaited.Node], &delay.Servers[position])
		}
	}
	s.explainReads(request.Context(), collectedAt, reads, results)
	for index := range list.Delays {
		list.Delays[index].Cause = delays.DescribeCause(&list.Delays[index])
	}
	return httpio.WriteJSON(writer, http.StatusOK, list)
}

var nodeIDPattern = regexp.MustCompile(`\bnode \d+\b`)

// replaceNodeIDs keeps the "node 13" of a read's error from being taken for the node that is named storage-13.
func replaceNodeIDs(message string, getName func(video.NodeID) string) string {
	return nodeIDPattern.ReplaceAllStringFunc(message, func(match string) string {
		id, _ := strconv.ParseUint(strings.TrimPrefix(match, "node "), 10, 32) // An overflow gives an unknown ID.
		return getName(video.NodeID(id))
	})
}

func parseDelayFilter(request *http.Request) (*api.DelayFilter, error) {
	query := request.URL.Query()
	filter := &api.DelayFilter{Session: query.Get("session"), Stream: query.Get("stream"), VideoID: query.Get("id"), Kind: api.DelayKind(query.Get("kind"))}
	if filter.Kind != "" && !slices.Contains(api.DelayKinds, filter.Kind) {
		return nil, api.NewProblem(http.StatusBadRequest, "kind is %.100q, expected one of %v", filter.Kind, api.DelayKinds)
	}
	for name, bound := range map[string]*time.Time{"since": &filter.Since, "until": &filter.Until} {
		if text := query.Get(name); text != "" && bound.UnmarshalText([]byte(text)) != nil {
			return nil, api.NewProblem(http.StatusBadRequest, "%s is %.100q, expected an RFC 3339 time", name, text)
		}
	}
	limit, err := httpio.ParsePositiveParameter(request, "limit", defaultDelayLimit)
	filter.Limit = min(limit, api.MaxDelays)
	return filter, err
}

// collectDelays returns the newest records of all gateways, with their ages at its end.
func (s *Server) collectDelays(ctx context.Context, filter *api.DelayFilter) (list api.DelayList, records []control.RecordedDelay) {
	ctx, cancel := context.WithTimeout(ctx, delayCallTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	startedAt := time.Now()
	for _, gateway := range s.Nodes.Load().Nodes {
		if gateway.Role != cluster.RoleGateway {
			continue
		}
		group.Go(func() {
			answer, err := control.ListDelays.Call(ctx, s.Node.Client, gateway.Address, filter)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				list.UnreachableGateways = append(list.UnreachableGateways, gateway.Name)
				return
			}
			for _, record := range answer.Delays {
				record.Gateway, record.Age = gateway.Name, record.Age-time.Since(startedAt)
				records = append(records, record)
			}
			records, list.MatchCount = delays.SelectNewest(records, filter.Limit), list.MatchCount+answer.MatchCount
			if answer.CompleteSince.After(list.CompleteSince) {
				list.CompleteSince = answer.CompleteSince.UTC()
			}
		})
	}
	group.Wait()
	for index := range records {
		records[index].Age += time.Since(startedAt)
	}
	slices.Sort(list.UnreachableGateways)
	return list, records
}

// explainReads adds the disks to results, which are parallel to reads. The ages of reads are those at collectedAt.
func (s *Server) explainReads(ctx context.Context, collectedAt time.Time, reads map[video.NodeID][]control.SlowRead, results map[video.NodeID][]*api.ServerDelay) {
	ctx, cancel := context.WithTimeout(ctx, 2*delayCallTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxExplainingCalls)
	for _, node := range s.Nodes.Load().Nodes {
		nodeReads := reads[node.ID]
		if node.Role != cluster.RoleStorage || len(nodeReads) == 0 {
			continue
		}
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, delayCallTimeout)
			defer cancel()
			for index := range nodeReads {
				nodeReads[index].Age += time.Since(collectedAt)
			}
			disks, err := control.ExplainReads.CallNode(ctx, s.Node.Client, node.ID, node.Address, &nodeReads)
			if err != nil || len(*disks) != len(nodeReads) {
				return nil // The gateway's own record remains.
			}
			for index, disk := range *disks {
				result := results[node.ID][index]
				result.Disk, result.QueueSeconds, result.ServiceSeconds = disk.Disk, delays.RoundSeconds(disk.QueueTime), delays.RoundSeconds(disk.Service)
			}
			return nil
		})
	}
	_ = group.Wait()
}
