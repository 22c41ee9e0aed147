package service

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

var errStreamsChanged = errors.New("the replaced part has other tracks than its settings select")

// detectStreamChange returns openErr, unless that is the first about a setting of the replaced part. It then returns
// errStreamsChanged, after which buildArchive adapts the stored settings. stored is the source of e.current.
func (e *TrackEdit) detectStreamChange(openErr error, stored, source io.ReaderAt) error {
	mismatch, found := errors.AsType[*media.StreamError](openErr)
	if !found || mismatch.Part != e.Name || e.replaced == nil || e.streamChange != nil {
		return openErr
	}
	files, err := listSourceFiles(e.current, stored)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(files, func(file *hlspackage.File) bool { return file.Path == e.Name })
	e.streamChange, err = mismatch.CompareWithPrevious(stored, files[index], source)
	return cmp.Or(err, errStreamsChanged)
}

// describeRenditions returns the audio and subtitles as the multivariant playlist offers them to players.
func describeRenditions(m *manifest.Manifest) (renditions []api.Rendition, err error) {
	playlist, err := hls.ParsePlaylist("", string(hls.RenderMultivariant(m, "")), manifest.MaxObjectCount)
	if err != nil {
		return nil, err
	}
	for _, tag := range playlist.Renditions {
		roles, _ := tag.GetRoles()
		renditions = append(renditions, api.Rendition{
			Type: strings.ToLower(tag.GetAttribute("TYPE")), Label: tag.GetAttribute("NAME"), Language: tag.GetAttribute("LANGUAGE"),
			Default: roles.HasAny(manifest.RoleDefault), Forced: roles.HasAny(manifest.RoleForced), Roles: (roles &^ manifest.SelectionRoles).ListNames(),
		})
	}
	return renditions, nil
}
