package gateway

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// parseQuery sets mayReplace and the attributes. It refuses other parameters, so that a misspelled attribute is not lost.
func (e *trackEdit) parseQuery(query url.Values) error {
	var stream *string
	var mayReplace *bool
	texts := map[string]**string{"stream": &stream, "label": &e.attributes.Label, "language": &e.attributes.Language, "role": &e.attributes.Role}
	flags := map[string]**bool{"replace": &mayReplace, "default": &e.attributes.Default, "forced": &e.attributes.Forced}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		switch isSet, err := strconv.ParseBool(query.Get(name)); {
		case texts[name] != nil:
			*texts[name] = new(query.Get(name))
		case flags[name] == nil:
			return api.NewProblem(http.StatusBadRequest, "the query has the parameter %.40q, expected label, language, role, default, forced, stream or replace", name)
		case err != nil:
			return api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected true or false", name, query.Get(name))
		default:
			*flags[name] = &isSet
		}
	}
	e.setsAttributes = e.attributes != media.TrackAttributes{} && !e.isRemoval
	e.attributes.Stream, e.mayReplace = query.Get("stream"), *cmp.Or(mayReplace, new(true))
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
