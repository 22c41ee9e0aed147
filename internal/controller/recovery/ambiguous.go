package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// AmbiguousVersion has files but no trace in the catalog. It may have been acknowledged, aborted or deleted.
type AmbiguousVersion struct {
	video.Reference // with an empty ID if no header is readable
	// ModifiedAt is the modification time of its oldest file.
	ModifiedAt    time.Time
	FragmentBytes int64
	Copies        []video.Copy
	// IsOnRetiredNode means that markers which no rebuild has read may show whether it was uploaded or deleted.
	IsOnRetiredNode  bool
	wholeCopies      []video.Copy
	manifestChecksum uint64
}

// CountFragments returns the number of fragments that have a whole copy. Adoption needs 8.
func (v *AmbiguousVersion) CountFragments() int { return countFragments(v.wholeCopies) }

// newPlacement returns what the headers show of the version's record, with those of its whole copies that are in sources.
func (v *AmbiguousVersion) newPlacement(sources []video.Copy) *video.Placement {
	placement := &video.Placement{Record: video.Record{
		ID: v.ID, Version: v.Version, CreatedAt: v.ModifiedAt, Generation: 1,
		FragmentBytes: v.FragmentBytes, ManifestChecksum: v.manifestChecksum, Homes: chooseHomes(nil, sources),
	}}
	placement.Extras = slices.DeleteFunc(slices.Clone(sources), func(stored video.Copy) bool { return placement.Homes[stored.Fragment] == stored })
	return placement
}

// AmbiguousList is sorted by video ID, and within one ID from the newest version.
type AmbiguousList struct {
	Versions []*AmbiguousVersion
	// NodesErr names the storage nodes whose files are not included.
	NodesErr error
}

// ListAmbiguousVersions compares the inventories of all storage nodes with the catalog.
func ListAmbiguousVersions(ctx context.Context, store *catalog.Catalog, client *http.Client) (*AmbiguousList, error) {
	registered, err := store.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	return listAmbiguousVersions(ctx, store, newNodeSet(client, registered))
}

func listAmbiguousVersions(ctx context.Context, store *catalog.Catalog, nodes nodeSet) (*AmbiguousList, error) {
	if err := store.CheckComplete(ctx); err != nil {
		return nil, err
	}
	recorded, err := listRecordedVersions(ctx, store)
	if err != nil {
		return nil, err
	}
	list, candidates := &AmbiguousList{}, map[video.Version]*AmbiguousVersion{}
	failures := readInventories(ctx, nodes, func(id video.NodeID, inventory *control.Inventory) {
		for _, key := range slices.Concat(inventory.Keys, inventory.UnreadableKeys) {
			if _, isRecorded := slices.BinarySearchFunc(recorded, key.Version, compareVersions); isRecorded {
				continue
			}
			if candidates[key.Version] == nil {
				candidates[key.Version] = &AmbiguousVersion{Reference: video.Reference{Version: key.Version}}
				list.Versions = append(list.Versions, candidates[key.Version])
			}
			candidates[key.Version].IsOnRetiredNode = candidates[key.Version].IsOnRetiredNode || nodes.byID[id].IsRetired
			candidates[key.Version].Copies = append(candidates[key.Version].Copies, video.Copy{Node: id, Fragment: key.Fragment, ID: key.ID})
		}
	})
	for _, failure := range failures {
		list.NodesErr = errors.Join(list.NodesErr, failure)
	}
	list.Versions, err = selectAmbiguous(ctx, store, nodes, list.Versions)
	slices.SortFunc(list.Versions, func(a, b *AmbiguousVersion) int {
		return cmp.Or(cmp.Compare(a.ID, b.ID), b.ModifiedAt.Compare(a.ModifiedAt))
	})
	return list, err
}

func compareVersions(a, b video.Version) int { return bytes.Compare(a[:], b[:]) }

// listRecordedVersions returns the sorted versions that have a record, in 16 bytes each.
func listRecordedVersions(ctx context.Context, store *catalog.Catalog) (versions []video.Version, err error) {
	for shardIndex := 0; shardIndex < store.ShardCount() && err == nil; shardIndex++ {
		err = store.ScanPlacements(ctx, shardIndex, func(placement *video.Placement) error {
			versions = append(versions, placement.Version)
			return nil
		})
	}
	slices.SortFunc(versions, compareVersions)
	return versions, err
}

// selectAmbiguous reads the candidates' headers, and drops the versions that the catalog accounts for.
func selectAmbiguous(ctx context.Context, store *catalog.Catalog, nodes nodeSet, candidates []*AmbiguousVersion) ([]*AmbiguousVersion, error) {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentCalls)
	references := make([]video.Reference, len(candidates))
	for index, candidate := range candidates {
		group.Go(func() error {
			err := candidate.readHeaders(groupContext, nodes)
			references[index] = candidate.Reference
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	isUnknown, err := store.SelectUnknownVersions(ctx, references)
	return slices.DeleteFunc(candidates, func(candidate *AmbiguousVersion) bool { return !isUnknown[candidate.Version] }), err
}

func (v *AmbiguousVersion) readHeaders(ctx context.Context, nodes nodeSet) error {
	for _, stored := range v.Copies {
		description, err := callNode(ctx, nodes, stored.Node, control.DescribeCopy, new(stored.Key(v.Version)))
		if err != nil {
			return err
		}
		if v.ID = cmp.Or(v.ID, description.VideoID); !description.IsWhole {
			continue
		}
		if len(v.wholeCopies) == 0 || description.ModifiedAt.Before(v.ModifiedAt) {
			v.ModifiedAt = description.ModifiedAt.UTC()
		}
		v.wholeCopies, v.FragmentBytes, v.manifestChecksum = append(v.wholeCopies, stored), description.FragmentBytes, description.ManifestChecksum
	}
	return nil
}
