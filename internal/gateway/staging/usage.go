package staging

import (
	"cmp"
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

// usage sums the packs that have bytes. A committed directory has none.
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
	err = s.scanUncompactedPacks(ctx, video.StagingPrefix, func(record *video.Record) {
		age := now.Sub(record.CreatedAt)
		if youngest, found := ages[record.ID]; !found || age < youngest {
			ages[record.ID] = age
		}
		if bucket, _ := parseLogID(record.ID); hasBytes(*record) {
			measured.bytesByBucket[bucket] += record.Size
			measured.totalBytes, measured.oldestAge = measured.totalBytes+record.Size, max(measured.oldestAge, age)
		}
	})
	for bucket := range measured.bytesByBucket {
		err = cmp.Or(err, s.excludeObsoleteBytes(ctx, measured, bucket))
	}
	if err == nil {
		s.usage.Store(measured)
	}
	maps.DeleteFunc(ages, func(_ string, age time.Duration) bool { return age < idleDuration })
	return slices.Collect(maps.Keys(ages)), err
}

// excludeObsoleteBytes counts the objects of a bucket whose packs exceed its quota, and removes the overwritten ones.
func (s *Store) excludeObsoleteBytes(ctx context.Context, measured *usage, name string) error {
	bucket, err := s.GetBucket(ctx, name)
	if errors.Is(err, ErrNoBucket) {
		return nil
	} else if err != nil || measured.bytesByBucket[name] <= bucket.MaxStagedBytes {
		return err
	}
	prefixes, err := s.ListStaged(ctx, name)
	measured.bytesByBucket[name] = 0
	for _, staged := range prefixes {
		measured.bytesByBucket[name] += staged.Size
		s.scheduleCompaction(directory{name, staged.Prefix, staged.VideoID})
	}
	return err
}

// ListStaged describes the directories of a bucket that have uncommitted changes or multipart uploads.
func (s *Store) ListStaged(ctx context.Context, bucketName string) ([]api.StagedPrefix, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	ids, prefixes := map[string]bool{}, []api.StagedPrefix{}
	if err := s.scanUncompactedPacks(ctx, formatLogID(bucketName, ""), func(record *video.Record) { ids[record.ID] = true }); err != nil {
		return nil, err
	}
	for _, id := range slices.Sorted(maps.Keys(ids)) {
		_, root := parseLogID(id)
		d := directory{bucketName, root, findDirectory(bucket, root).videoID}
		described, err := readView(ctx, s, d, func(v *view) api.StagedPrefix { return v.describeStaged(d) })
		if err != nil {
			return nil, err
		} else if described.ChangeCount+described.UploadCount > 0 {
			prefixes = append(prefixes, described)
		}
	}
	return prefixes, nil
}

// scanUncompactedPacks omits the heads that may be a checkpoint, so it visits no pack of a log that is only that.
func (s *Store) scanUncompactedPacks(ctx context.Context, prefix string, visit func(*video.Record)) error {
	err := s.Videos.Catalog.ScanStagedVersions(ctx, prefix, visit)
	for after, isComplete := "", false; err == nil && !isComplete; {
		var heads []*video.Placement
		heads, err = s.Videos.Catalog.ListStagingIDs(ctx, after, prefix, catalog.MaxListLimit)
		for _, head := range heads {
			if after = head.ID; hasBytes(head.Record) || getPosition(&head.Record) == getStart(&head.Record) {
				visit(&head.Record)
			}
		}
		isComplete = len(heads) < catalog.MaxListLimit
	}
	return err
}

func (v *view) describeStaged(d directory) api.StagedPrefix {
	objects, uploads := v.listChanges(), v.listUploads()
	objects = append(objects, v.listLostWrites()...)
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
