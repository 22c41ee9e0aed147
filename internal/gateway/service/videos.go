package service

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func MeasureStoredBytes(record *video.Record) int64 {
	return video.TotalFragments * record.FragmentBytes
}

func (s *Service) DescribeVideo(placement *video.Placement) *api.Video {
	if placement.IsUndecodable {
		return &api.Video{
			ID: placement.ID, Fragments: slices.Repeat([][]string{{}}, video.TotalFragments), Replicas: []string{},
			Warnings: []string{"its record cannot be decoded: see vodstore status"},
		}
	}
	nodes := s.Nodes.Load()
	holders := make([][]string, video.ReplicaFragment+1)
	holders[video.ReplicaFragment] = []string{}
	var replicaBytes int64
	for _, stored := range placement.ListCopies() {
		// One server may hold several ranges.
		if name := nodes.GetStorageName(stored.Node); !slices.Contains(holders[stored.Fragment], name) {
			holders[stored.Fragment] = append(holders[stored.Fragment], name)
		}
		if stored.IsReplica() {
			replicaBytes += placement.EstimateCopyBytes(stored)
		}
	}
	playbackPath, expiresAt := s.Playback.SignPlaybackPath(&placement.Record)
	var availability *api.Availability
	if !placement.Availability.IsZero() {
		availability = s.DescribeAvailability(placement.Availability)
	}
	return &api.Video{
		Availability:      availability,
		ID:                placement.ID,
		Version:           placement.GetPublicVersion().String(),
		CreatedAt:         placement.CreatedAt.UTC().Truncate(time.Second),
		Size:              placement.Size,
		SHA256:            hex.EncodeToString(placement.SHA256[:]),
		DurationSeconds:   placement.Duration.Truncate(time.Millisecond).Seconds(),
		SegmentCount:      placement.SegmentCount,
		SourceName:        placement.SourceName,
		PlaybackPath:      playbackPath,
		PlaybackExpiresAt: expiresAt.UTC().Truncate(time.Second),
		Fragments:         holders[:video.TotalFragments],
		Replicas:          holders[video.ReplicaFragment],
		ReplicaBytes:      replicaBytes,
	}
}

// DescribeVersion returns nil for a nil record.
func DescribeVersion(record *video.Record) *api.Version {
	if record == nil {
		return nil
	}
	return &api.Version{
		Version:         record.GetPublicVersion().String(),
		Current:         record.ExpiresAt.IsZero(),
		CreatedAt:       record.CreatedAt.UTC().Truncate(time.Second),
		Size:            record.Size,
		SHA256:          hex.EncodeToString(record.SHA256[:]),
		DurationSeconds: record.Duration.Truncate(time.Millisecond).Seconds(),
		StoredBytes:     MeasureStoredBytes(record),
		ExpiresAt:       record.ExpiresAt.UTC().Truncate(time.Second),
	}
}

// DeleteVideo also succeeds for an absent video.
func (s *Service) DeleteVideo(ctx context.Context, id string, precondition video.Precondition) error {
	if err := s.Catalog.DeleteVideoIf(ctx, id, precondition); !errors.Is(err, kv.ErrNotFound) {
		return err
	}
	return nil
}
