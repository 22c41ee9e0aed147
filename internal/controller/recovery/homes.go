package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxHomeAttempts allows for a concurrent repair of every fragment. The audit handles what remains.
	maxHomeAttempts = video.TotalFragments + 1
	// homeCheckTimeout keeps a hung disk from delaying the gateways' readiness by callTimeout.
	homeCheckTimeout = 5 * time.Second
)

// recoverHomes applies the lost moves and repairs of the versions that have a record.
func (p *rebuildPass) recoverHomes(ctx context.Context, evidence evidenceSet) error {
	byShard := map[int][]video.Reference{}
	for id, versions := range evidence {
		shardIndex := p.catalog.GetShardIndex(id)
		for _, version := range versions {
			if !version.isDeleted && len(version.copies) > 0 {
				byShard[shardIndex] = append(byShard[shardIndex], version.reference)
			}
		}
	}
	for shardIndex, references := range byShard {
		for attempt := 0; attempt < maxHomeAttempts && len(references) > 0; attempt++ {
			var err error
			if references, err = p.recoverShardHomes(ctx, shardIndex, references, evidence); err != nil {
				return err
			}
		}
	}
	return nil
}

// recoverShardHomes returns those of references whose records changed concurrently.
func (p *rebuildPass) recoverShardHomes(ctx context.Context, shardIndex int, references []video.Reference, evidence evidenceSet) (conflicts []video.Reference, err error) {
	placements, excluded, err := p.readKnownCopies(ctx, shardIndex, references)
	if err != nil {
		return nil, err
	}
	results := make([]error, len(placements))
	var group errgroup.Group
	group.SetLimit(concurrentCalls)
	for index, placement := range placements {
		if placement != nil {
			group.Go(func() error {
				results[index] = p.recoverVersionHomes(ctx, placement, evidence[placement.ID][placement.Version], excluded[placement.Version])
				return nil
			})
		}
	}
	_ = group.Wait() // The errors are in results.
	for index, err := range results {
		if errors.Is(err, catalog.ErrEditConflict) {
			conflicts = append(conflicts, references[index])
		} else if err != nil {
			return nil, err
		}
	}
	return conflicts, nil
}

// readKnownCopies returns the placements, and the copies that have an intent or a retirement and may
// therefore be deleted. A copy passes through these in the order of the reads, so none is missed.
func (p *rebuildPass) readKnownCopies(ctx context.Context, shardIndex int, references []video.Reference) ([]*video.Placement, map[video.Version][]video.Copy, error) {
	excluded := map[video.Version][]video.Copy{}
	intentsErr := p.catalog.ScanCopyIntents(ctx, shardIndex, func(intent catalog.CopyIntent) error {
		excluded[intent.Reference.Version] = append(excluded[intent.Reference.Version], intent.Copy)
		return nil
	})
	placements, recordsErr := p.catalog.GetVersions(ctx, shardIndex, references)
	retirementsErr := p.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
		excluded[retirement.Reference.Version] = append(excluded[retirement.Reference.Version], retirement.Copies...)
		return nil
	})
	return placements, excluded, errors.Join(intentsErr, recordsErr, retirementsErr)
}

// recoverVersionHomes leaves each replaced home unreferenced, so the audit retires it only after
// it has verified the new one.
func (p *rebuildPass) recoverVersionHomes(ctx context.Context, placement *video.Placement, version *versionEvidence, excluded []video.Copy) error {
	excluded = slices.Concat(excluded, placement.ListCopies())
	candidates := slices.DeleteFunc(slices.Clone(version.copies), func(stored video.Copy) bool {
		node, isUp := p.nodes.byID[stored.Node]
		return !isUp || node.Mode != cluster.ModeActive || slices.ContainsFunc(excluded, stored.IsSameFile)
	})
	if len(candidates) == 0 {
		return nil
	}
	available := slices.DeleteFunc(slices.Clone(placement.Homes[:]), func(home video.Copy) bool {
		isAffected := slices.ContainsFunc(candidates, func(other video.Copy) bool { return other.Fragment == home.Fragment || other.Node == home.Node })
		return isAffected && !p.isHomeAvailable(ctx, placement.Version, home)
	})
	homes := chooseLatestHomes(&placement.Record, slices.Concat(available, candidates), version.generationByCopy)
	isChanged, err := p.catalog.RecoverHomes(ctx, &placement.Record, homes)
	if isChanged {
		p.recoveredCount.Add(1)
	}
	return err
}

func (p *rebuildPass) isHomeAvailable(ctx context.Context, version video.Version, home video.Copy) bool {
	ctx, cancel := context.WithTimeout(ctx, homeCheckTimeout)
	defer cancel()
	result, err := callNode(ctx, p.nodes, home.Node, control.VerifyCopy, &control.VerifyRequest{Key: home.Key(version), PresenceOnly: true})
	return err == nil && !result.Missing && result.Problem == ""
}

// chooseLatestHomes prefers the latest available copy of each fragment, since a recorded home that
// still exists may have been replaced for being corrupt. If that would reference fewer available
// copies, because two share a node, it prefers the recorded homes.
func chooseLatestHomes(record *video.Record, available []video.Copy, generationByCopy map[video.Copy]uint64) [video.TotalFragments]video.Copy {
	getGeneration := func(stored video.Copy) uint64 {
		if slices.Contains(record.Homes[:], stored) {
			return max(record.Generation, generationByCopy[stored])
		}
		return generationByCopy[stored]
	}
	available = slices.SortedStableFunc(slices.Values(available), func(a, b video.Copy) int { return cmp.Compare(getGeneration(b), getGeneration(a)) })
	countAvailable := func(homes [video.TotalFragments]video.Copy) int {
		return len(slices.DeleteFunc(homes[:], func(home video.Copy) bool { return home.Node == 0 || !slices.Contains(available, home) }))
	}
	latest, fallback := chooseHomes(nil, slices.Concat(available, record.Homes[:])), chooseHomes(record.Homes[:], available)
	if countAvailable(latest) < countAvailable(fallback) {
		return fallback
	}
	return latest
}
