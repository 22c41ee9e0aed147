package viewer

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// track is the media playlist of one rendition.
type track struct {
	rendition    *workload.Rendition
	playlistPath string
	// uris has the init segment's URI and then the segments'. It is nil until the playlist is loaded.
	uris []string
}

func resolveURI(playlistPath, uri string) string { return path.Join(path.Dir(playlistPath), uri) }

func (t *track) getSegmentPath(index int) string {
	return resolveURI(t.playlistPath, t.uris[index-workload.InitSegment])
}

// openStream starts a stream. retryAfter is set if the viewer was not admitted. A ladder's media
// playlists are loaded on first use.
func (v *viewer) openStream(ctx context.Context) (admitted bool, retryAfter time.Duration) {
	err := v.loadMultivariant(ctx)
	if err == nil && !v.session.Video.IsLadder() {
		err = v.loadMediaPlaylist(ctx, &v.tracks[0])
	}
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		v.record.RecordRefusal(v.Clock.Now())
		return false, refusal.retryAfter
	}
	if err != nil {
		v.recordError(ctx, err)
		return false, retryDelay
	}
	return true, 0
}

// checkPlaylist counts a playlist as incorrect bytes unless it was parsed and has expectedCount entries.
func (v *viewer) checkPlaylist(parseErr error, entryCount, expectedCount int) error {
	if parseErr == nil && entryCount == expectedCount {
		return nil
	}
	v.Recorder.RecordWrongSegment()
	return errors.Join(parseErr, fmt.Errorf("a playlist has %d entries, expected %d", entryCount, expectedCount))
}

func (v *viewer) loadMultivariant(ctx context.Context) error {
	body, finalPath, err := v.fetchPlaylist(ctx, v.PlaybackPaths[v.session.Video.ID], true)
	if err != nil {
		return err
	}
	var multivariant playlist.Multivariant
	var uris []string
	err = multivariant.Unmarshal(body)
	for _, variant := range multivariant.Variants {
		uris = append(uris, variant.URI)
	}
	for _, rendition := range multivariant.Renditions {
		if rendition.URI != nil {
			uris = append(uris, *rendition.URI)
		}
	}
	if err := v.checkPlaylist(err, len(uris), len(v.session.Video.Renditions)); err != nil {
		return err
	}
	v.tracks = make([]track, len(uris))
	for index, uri := range uris {
		v.tracks[index] = track{rendition: &v.session.Video.Renditions[index], playlistPath: resolveURI(finalPath, uri)}
	}
	return nil
}

func (v *viewer) loadMediaPlaylist(ctx context.Context, track *track) error {
	body, finalPath, err := v.fetchPlaylist(ctx, track.playlistPath, false)
	if err != nil {
		return err
	}
	var media playlist.Media
	err = media.Unmarshal(body)
	if err := v.checkPlaylist(err, len(media.Segments), v.session.Video.SegmentCount); err != nil {
		return err
	}
	track.playlistPath, track.uris = finalPath, make([]string, 1, 1+len(media.Segments))
	if media.Map != nil {
		track.uris[0] = media.Map.URI
	}
	for _, segment := range media.Segments {
		track.uris = append(track.uris, segment.URI)
	}
	return nil
}
