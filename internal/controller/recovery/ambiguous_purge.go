package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// PurgeAmbiguousVersions retires the files of versions. It retires none if markers prove the upload of one
// of them, as those of retired nodes may.
func PurgeAmbiguousVersions(ctx context.Context, store *catalog.Catalog, client *http.Client, versions []*AmbiguousVersion) error {
	registered, err := store.ListNodes(ctx)
	if err != nil {
		return err
	}
	pass, err := surveyNodes(ctx, client, registered, registered)
	if err != nil {
		return err
	}
	evidence, err := pass.readEvidence(ctx, versions)
	if err != nil {
		return err
	}
	planner := pass.newReadOnlyPlanner(ctx, store.Now())
	commitOrders := map[video.Version]uint64{}
	for _, version := range versions {
		marked := evidence[version.ID]
		if marked == nil || marked.versions[version.Version] == nil {
			continue
		}
		state, err := store.GetVideoState(ctx, version.ID)
		if err != nil {
			return err
		}
		state.Takedown = nil // The last rebuild has applied it.
		if slices.ContainsFunc(planner.planVideo(state, marked).Records, func(record *video.Record) bool { return record.Version == version.Version }) {
			return fmt.Errorf("markers prove the upload of version %s of video %q, so nothing was purged: run vodstore catalog salvage, or adopt it", version.Version, version.ID)
		}
		commitOrders[version.Version] = marked.versions[version.Version].commitOrder
	}
	for _, version := range versions {
		if err := store.RetireUnknownVersion(ctx, version.Reference, version.Copies, commitOrders[version.Version]); err != nil {
			return err
		}
	}
	return nil
}

// surveyNodes returns a pass that can only read. It lists the markers of sources, and finds files on all registered nodes.
// After an error, it has the sources that have answered.
func surveyNodes(ctx context.Context, client *http.Client, registered, sources []cluster.Node) (*rebuildPass, error) {
	pass := &rebuildPass{nodes: newNodeSet(client, registered), surveys: map[video.NodeID]*nodeSurvey{}}
	var mutex sync.Mutex // guards pass.surveys
	failures := forEachNode(newNodeSet(client, sources).byID, func(id video.NodeID, _ cluster.Node) error {
		survey, err := surveyNode(ctx, pass.nodes, id)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil {
			pass.surveys[id] = survey
		}
		return err
	})
	pass.coverage = measureCoverage(&registry.RebuildState{}, slices.Collect(maps.Values(pass.nodes.byID)), nil, pass.surveys)
	return pass, joinFailures(failures)
}

func (p *rebuildPass) newReadOnlyPlanner(ctx context.Context, now time.Time) *videoPlanner {
	return &videoPlanner{
		retainUntil:   now.Add(catalog.RecoveredRetention),
		checkPresence: func(version video.Version, home video.Copy) copyPresence { return p.checkPresence(ctx, version, home) },
	}
}

func listVideoIDs(versions []*AmbiguousVersion) (ids []string) {
	for _, version := range versions {
		ids = append(ids, version.ID)
	}
	return ids
}

func (p *rebuildPass) readEvidence(ctx context.Context, versions []*AmbiguousVersion) (evidenceSet, error) {
	selected, err := p.readMarkers(ctx, listVideoIDs(versions))
	if err != nil {
		return nil, err
	}
	return selected.mergeMarkers()
}

// readMarkers lists only the partitions of ids. After an error, the result lacks the markers of the nodes that have failed.
func (p *rebuildPass) readMarkers(ctx context.Context, ids []string) (selected markerBucket, err error) {
	partitionCount, partitions, isSelected := countPartitions(p.surveys, 1), map[int]bool{}, map[uint64]bool{}
	for _, id := range ids {
		hash := xxh3.HashString(id)
		isSelected[hash], partitions[int(hash%uint64(partitionCount))] = true, true
	}
	for partition := range partitions {
		listed := make(partitionMarkers, 1)
		err = errors.Join(err, joinFailures(p.listPartition(ctx, listed, partition, partitionCount)))
		for _, marker := range listed[0].markers {
			if isSelected[marker.packed.HashVideoID()] {
				marker.packed = slices.Clone(marker.packed) // releases the node's response
				selected.markers = append(selected.markers, marker)
			}
		}
	}
	return selected, err
}

func joinFailures(failures map[video.NodeID]error) error {
	return errors.Join(slices.Collect(maps.Values(failures))...)
}
