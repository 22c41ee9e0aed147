package controller

import (
	"cmp"
	"slices"

	"github.com/dustin/go-humanize/english"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/audit"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// conditionList collects the conditions that the leader knows of. Gateways add the metadata members'.
type conditionList []api.Condition

// add appends condition unless count is 0. Its message is count with the singular or the plural phrase.
func (l *conditionList) add(count int, singular, plural string, condition api.Condition) {
	if count > 0 {
		condition.Level, condition.Message = cmp.Or(condition.Level, api.HealthWarning), english.Plural(count, singular, plural)
		*l = append(*l, condition)
	}
}

func (l *conditionList) addNodes(names []string, singular, plural string) {
	l.add(len(names), singular, plural, api.Condition{Nodes: slices.Compact(names)})
}

func (l *leader) assessHealth(status *api.Status, view *health.View, report *audit.Report) api.Health {
	var conditions conditionList
	durability := status.Durability
	conditions.add(durability.UnreadableVideos, "video cannot be played", "videos cannot be played",
		api.Condition{Level: api.HealthCritical, Videos: durability.UnreadableVideoIDs})
	conditions.add(video.TotalFragments-view.CountWritable(), "more storage node is needed for uploads", "more storage nodes are needed for uploads",
		api.Condition{Level: api.HealthCritical})
	conditions.addStorageNodes(view, report)
	conditions.addNodes(l.peers.listDown(cluster.RoleGateway), "gateway is down", "gateways are down")
	conditions.addNodes(l.peers.listDown(cluster.RoleController), "controller is down", "controllers are down")
	conditions.add(durability.DegradedVideos-durability.UnreadableVideos, "video lacks fragments", "videos lack fragments", api.Condition{})
	conditions.add(durability.ZoneExcessVideos, "video depends on one zone", "videos depend on one zone", api.Condition{})
	if status.Garbage.DeletionSuspended {
		conditions = append(conditions, api.Condition{Level: api.HealthWarning, Message: "the restored catalog is being compared with the storage nodes"})
	}
	return control.NewHealth(conditions)
}

func (l *conditionList) addStorageNodes(view *health.View, report *audit.Report) {
	var down, inMaintenance, blocked []string
	byDiskState := map[api.DiskState][]string{}
	for _, server := range view.Registered {
		switch {
		case server.Mode == cluster.ModeDrained:
		case server.IsAvailable():
			for _, disk := range server.Status.Disks {
				byDiskState[disk.State] = append(byDiskState[disk.State], server.Name)
			}
		case server.IsInMaintenance(view.CreatedAt):
			inMaintenance = append(inMaintenance, server.Name)
		default:
			down = append(down, server.Name)
		}
		if server.Mode == cluster.ModeDraining {
			if _, isBlocked := describeDrain(view, report.Drains[server.ID]); isBlocked {
				blocked = append(blocked, server.Name)
			}
		}
	}
	l.addNodes(down, "storage node is down", "storage nodes are down")
	l.addNodes(inMaintenance, "storage node is down for maintenance", "storage nodes are down for maintenance")
	for _, state := range []api.DiskState{api.DiskFailed, api.DiskHung, api.DiskReadOnly, api.DiskFull} {
		l.addNodes(byDiskState[state], string(state)+" disk", string(state)+" disks")
	}
	l.addNodes(blocked, "drain cannot finish", "drains cannot finish")
}
