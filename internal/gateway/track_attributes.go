package gateway

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// parseQuery sets mayReplace and the attributes.
func (e *trackEdit) parseQuery(query url.Values) error {
	for name, text := range map[string]**string{"label": &e.attributes.Label, "language": &e.attributes.Language, "role": &e.attributes.Role} {
		if query.Has(name) {
			*text = new(query.Get(name))
		}
	}
	e.attributes.Default, e.attributes.Forced = getBooleanParameter(query, "default"), getBooleanParameter(query, "forced")
	e.setsAttributes = e.attributes != media.TrackAttributes{}
	e.attributes.Stream, e.mayReplace = query.Get("stream"), *cmp.Or(getBooleanParameter(query, "replace"), new(true))
	if err := e.attributes.Validate(); err != nil {
		return api.NewProblem(http.StatusBadRequest, "%s", err)
	} else if !e.setsAttributes && !e.hasContent && !e.isRemoval {
		return api.NewProblem(http.StatusBadRequest, "no attribute is given, expected label, language, role, default or forced")
	}
	return nil
}

var errStreamsChanged = errors.New("the replaced part has other tracks than its settings select")

// detectStreamChange returns openErr, unless that is the first about a setting of the replaced part. It then returns
// errStreamsChanged, after which buildArchive adapts the stored settings. stored is the source of e.current.
func (e *trackEdit) detectStreamChange(openErr error, stored, source io.ReaderAt) error {
	mismatch, found := errors.AsType[*media.StreamError](openErr)
	if !found || mismatch.Part != e.name || e.replaced == nil || e.streamChange != nil {
		return openErr
	}
	files, err := listSourceFiles(e.current, stored)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(files, func(file *hlspackage.File) bool { return file.Path == e.name })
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
