package recovery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	concurrentAdoptions = 8
	// objectReadTimeout allows for a background read on a busy disk.
	objectReadTimeout = 5 * time.Minute
)

// Adopter gives ambiguous versions a record, on the operator's request.
type Adopter struct {
	catalog *catalog.Catalog
	reader  *fetch.Reader
	// evidence has the markers of the selected versions.
	evidence evidenceSet
}

// NewAdopter returns an Adopter of versions that uses the registered storage nodes. store needs a marker writer. The caller must close the Adopter.
func NewAdopter(ctx context.Context, store *catalog.Catalog, identity *credentials.Credentials, versions []*AmbiguousVersion) (*Adopter, error) {
	if site, err := store.GetSite(ctx); err != nil {
		return nil, err
	} else if site.IsStandby {
		return nil, errors.New("this site is a standby, whose versions only the mirror writes: run vodstore catalog purge, and the mirror copies them again")
	}
	registered, nodesErr := store.ListNodes(ctx)
	fullPolicy, policyErr := policy.Parse("full")
	if err := errors.Join(nodesErr, policyErr); err != nil {
		return nil, err
	}
	evidence, err := readAvailableEvidence(ctx, control.NewHTTPClient(identity.NewTLSConfig()), registered, versions)
	if err != nil {
		return nil, err
	}
	reader := fetch.NewReader(fetch.Config{Credentials: identity, Policy: fullPolicy, Lazy: true})
	reader.SetNodes(registered)
	return &Adopter{store, reader, evidence}, nil
}

// readAvailableEvidence omits the nodes that do not answer, of which ListAmbiguousVersions has warned.
func readAvailableEvidence(ctx context.Context, client *http.Client, registered []cluster.Node, versions []*AmbiguousVersion) (evidenceSet, error) {
	if len(versions) == 0 {
		return nil, nil
	}
	pass, _ := surveyNodes(ctx, client, registered, registered)
	pass.coverage.discardedLogs = nil // A period restricts, whether or not a rebuild has read it.
	listed, _ := pass.readMarkers(ctx, listVideoIDs(versions))
	return listed.mergeMarkers()
}

// Close releases the connections.
func (a *Adopter) Close() { a.reader.Close() }

// AdoptVersions verifies the content of each version and records it. A version becomes current if
// its files are newer than the current version, and is otherwise retained. It keeps the period of its upload. The
// marker of that may be missing, so a version that inherits no availability from a current one is withdrawn. It returns one result for each.
func (a *Adopter) AdoptVersions(ctx context.Context, versions []*AmbiguousVersion) []error {
	results, records, references := make([]error, len(versions)), make([]*video.Record, len(versions)), make([]video.Reference, len(versions))
	var group errgroup.Group
	group.SetLimit(concurrentAdoptions)
	for index, version := range versions {
		references[index] = version.Reference
		group.Go(func() error {
			records[index], results[index] = a.buildRecord(ctx, version)
			return nil
		})
	}
	_ = group.Wait() // The errors are in results.
	// A version may have been purged while it was read.
	isUnknown, err := a.catalog.SelectUnknownVersions(ctx, references)
	for index, record := range records {
		switch {
		case results[index] != nil:
		case err != nil:
			results[index] = err
		case !isUnknown[record.Version]:
			results[index] = fmt.Errorf("version %s was adopted or purged concurrently", record.Version)
		default:
			results[index] = a.catalog.AdoptVersion(ctx, *record)
		}
	}
	return results
}

// buildRecord reads the whole source, which verifies every object and yields the size and the SHA-256.
func (a *Adopter) buildRecord(ctx context.Context, version *AmbiguousVersion) (*video.Record, error) {
	if video.IsStagingID(version.ID) {
		return nil, errors.New("it holds S3 writes that were never acknowledged, and would undo later ones: purge it")
	} else if count := version.CountFragments(); count < video.DataFragments {
		return nil, fmt.Errorf("%d fragments are available, expected at least %d", count, video.DataFragments)
	}
	placement, priority := version.newPlacement(version.wholeCopies), fetch.Priority{Background: true}
	record := placement.Record
	if record.Availability.IsWithdrawn = true; a.evidence[version.ID] != nil {
		record.Availability.Period = a.evidence[version.ID].requestedPeriods[version.Version]
	}
	manifestContext, cancel := context.WithTimeout(ctx, objectReadTimeout)
	defer cancel()
	layout, err := a.reader.ReadManifest(manifestContext, placement, priority)
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	record.Size, err = io.Copy(hash, media.NewSourceReader(layout.Manifest, media.CacheObjects(layout.Manifest.Objects, func(index int, evicted []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, objectReadTimeout)
		defer cancel()
		object, err := a.reader.ReadObject(ctx, placement, layout, index, priority)
		if err != nil {
			return nil, err
		}
		defer object.Release()
		return append(evicted[:0], object.Bytes()...), nil
	})))
	record.SHA256 = [sha256.Size]byte(hash.Sum(nil))
	record.Duration, record.SegmentCount, record.ObjectCount = layout.Manifest.Duration(), layout.Manifest.SegmentCount(), len(layout.Manifest.Objects)
	return &record, err
}
