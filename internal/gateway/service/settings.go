package service

import (
	"context"
	"encoding/hex"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// GetSettings describes the current version from one lookup.
func (s *Service) GetSettings(ctx context.Context, id string) (*api.VideoSettings, error) {
	placement, stored, err := s.Catalog.GetCurrentPatterns(ctx, id)
	if err != nil {
		return nil, err
	}
	version, err := s.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		return nil, err
	}
	m := version.Layout.Manifest
	settings := &api.VideoSettings{
		ID: id, Version: placement.GetPublicVersion().String(), Size: placement.Size, SHA256: hex.EncodeToString(placement.SHA256[:]), Format: m.Format.String(),
		SourceName: placement.SourceName, Playlists: m.ListPackagedPlaylists(), Period: api.Period(placement.Availability.Period), IsWithdrawn: placement.Availability.IsWithdrawn,
	}
	if m.Format == manifest.FormatSynthetic {
		settings.SegmentBytes = int(m.Objects[0].Size)
	}
	for _, entry := range stored.GetDenyList().Entries {
		settings.HiddenPatterns = append(settings.HiddenPatterns, entry.Pattern)
	}
	if settings.Hides = describeHides(stored.GetDenyList()); len(stored.Patterns)+len(settings.Hides) == 0 {
		return settings, nil
	}
	files, err := s.readMarkedFiles(ctx, placement, stored)
	if err != nil {
		return nil, err
	}
	settings.PublicPatterns = files.listPatterns(stored.Patterns)
	for _, file := range files.unreferenced {
		if file.Denied {
			settings.HiddenFiles = append(settings.HiddenFiles, file.Path)
		}
	}
	return settings, nil
}
