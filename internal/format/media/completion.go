package media

import (
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
)

// CompleteTemplate must precede Emit. It adds the text renditions, the inline objects and the warnings about DASH.
func (a *Asset) CompleteTemplate() error {
	m := &a.template
	a.addTextRenditions()
	if err := a.compactManifest(); err != nil {
		return err
	}
	omissions, err := dash.ListOmissions(m, a.readResource)
	m.Warnings = append(m.Warnings, omissions...)
	a.Warnings = m.Warnings
	return err
}

// readResource implements dash.ResourceReader before Emit.
func (a *Asset) readResource(resource hls.Resource) (string, error) {
	var text strings.Builder
	text.Grow(int(resource.Size()))
	text.Write(resource.Body)
	for _, slice := range resource.Slices {
		if err := a.reserveMemory(int(a.objectSizes[slice.Object])); err != nil {
			return "", err
		}
		object := make([]byte, a.objectSizes[slice.Object])
		if err := a.fillObject(slice.Object, object); err != nil {
			return "", err
		}
		text.Write(object[slice.Offset:][:slice.Length])
	}
	return text.String(), nil
}
