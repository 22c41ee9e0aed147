package staging

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A gateway spends at most 1/usageDutyDivisor of its time on scans of the packs.
	usageInterval    = 10 * time.Second
	usageDutyDivisor = 100
	// A log without a write for idleDuration may lack a compaction.
	idleDuration = 10 * time.Minute
)

// usage sums the packs that a later one has replaced. A committed directory has none.
type usage struct {
	bytesByBucket map[string]int64
	totalBytes    int64
	oldestAge     time.Duration
}

// Run maintains the usage for quotas and metrics, and repeats interrupted compactions, until ctx ends.
func (s *Store) Run(ctx context.Context) {
	for delay := usageInterval; wait.Sleep(ctx, delay); {
		startedAt := time.Now()
		if idleIDs, err := s.measureUsage(ctx); err == nil && len(idleIDs) > 0 {
			bucket, root := parseLogID(idleIDs[rand.IntN(len(idleIDs))])
			// Without its bucket, a log shows no video and is erased unless it has staged objects.
			if d, err := s.getDirectory(ctx, bucket, root); err == nil && d.root == root || errors.Is(err, ErrNoBucket) {
				s.compactOrLog(ctx, directory{bucket, root, d.videoID})
			}
		}
		delay = min(max(usageInterval, usageDutyDivisor*time.Since(startedAt)), idleDuration)
	}
}

func (s *Store) measureUsage(ctx context.Context) (idleIDs []string, err error) {
	measured, ages, now := &usage{bytesByBucket: map[string]int64{}}, map[string]time.Duration{}, s.Videos.Catalog.Now()
	err = s.Videos.Catalog.ScanStagedVersions(ctx, video.StagingPrefix, func(record *video.Record) {
		age := now.Sub(record.CreatedAt)
		if youngest, found := ages[record.ID]; !found || age < youngest {
			ages[record.ID] = age
		}
		if bucket, _ := parseLogID(record.ID); hasBytes(*record) {
			measured.bytesByBucket[bucket] += record.Size
			measured.totalBytes, measured.oldestAge = measured.totalBytes+record.Size, max(measured.oldestAge, age)
		}
	})
	if err == nil {
		s.usage.Store(measured)
	}
	maps.DeleteFunc(ages, func(_ string, age time.Duration) bool { return age < idleDuration })
	return slices.Collect(maps.Keys(ages)), err
}

// ListStaged describes the directories of a bucket that have uncommitted changes or multipart uploads.
func (s *Store) ListStaged(ctx context.Context, bucketName string) ([]api.StagedPrefix, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	ids, err := s.listUncompactedLogs(ctx, formatLogID(bucketName, ""))
	prefixes := []api.StagedPrefix{}
	for _, id := range ids {
		_, root := parseLogID(id)
		d := directory{bucketName, root, findDirectory(bucket, root).videoID}
		described, err := readView(ctx, s, d, func(v *view) api.StagedPrefix { return v.describeStaged(d) })
		if err != nil {
			return nil, err
		} else if described.ChangeCount+described.UploadCount > 0 {
			prefixes = append(prefixes, described)
		}
	}
	return prefixes, err
}

// listUncompactedLogs spares the reads of the directories whose log is one checkpoint.
func (s *Store) listUncompactedLogs(ctx context.Context, prefix string) ([]string, error) {
	ids := map[string]bool{}
	err := s.Videos.Catalog.ScanStagedVersions(ctx, prefix, func(record *video.Record) { ids[record.ID] = true })
	for after, isComplete := "", false; err == nil && !isComplete; {
		var heads []*video.Placement
		heads, err = s.Videos.Catalog.ListStagingIDs(ctx, after, prefix, catalog.MaxListLimit)
		for _, head := range heads {
			if after = head.ID; hasBytes(head.Record) || getPosition(&head.Record) == getStart(&head.Record) {
				ids[head.ID] = true
			}
		}
		isComplete = len(heads) < catalog.MaxListLimit
	}
	return slices.Sorted(maps.Keys(ids)), err
}

func (v *view) describeStaged(d directory) api.StagedPrefix {
	objects, uploads := v.listChanges(), v.listUploads()
	described := api.StagedPrefix{Prefix: d.root, VideoID: d.videoID, ChangeCount: len(objects), UploadCount: len(uploads)}
	for _, upload := range uploads {
		objects = slices.AppendSeq(append(objects, upload), maps.Values(v.Parts[upload.UploadID]))
	}
	for _, object := range objects {
		if described.Size += object.Size; object.ModifiedAt.After(described.LastWrittenAt) {
			described.LastWrittenAt = object.ModifiedAt.UTC()
		}
	}
	return described
}
