package media

import (
	"errors"
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
)

// ErrNeedsUpgrade is returned by SelectFormats for a source that a node of an earlier release would serve wrongly.
var ErrNeedsUpgrade = errors.New("not every node is upgraded")

// Formats tells which formats every node reads.
type Formats struct {
	// HasCompactManifests covers manifest version 2, titles and DASH packages.
	HasCompactManifests bool
	// HasRoles covers manifest version 3 and the settings of titles.
	HasRoles bool
}

// SelectFormats precedes Emit, and restricts the asset to the readable formats.
func (a *Asset) SelectFormats(readable Formats) error {
	m := &a.template
	switch {
	case !readable.HasCompactManifests && a.newFeature != "":
		return fmt.Errorf("%s cannot be stored while %w", a.newFeature, ErrNeedsUpgrade)
	case !readable.HasRoles && a.hasSettings:
		return fmt.Errorf("the attributes of tracks cannot be set while %w", ErrNeedsUpgrade)
	case readable.HasCompactManifests:
		a.addTextRenditions()
		if err := a.compactManifest(); err != nil {
			return err
		}
	case len(a.textTracks) > 0:
		m.Warnings = append(m.Warnings, "the subtitle tracks are stored but not served, because not every node was upgraded; upload the file again")
	}
	if !readable.HasRoles && m.HasRoles() {
		for index := range m.Renditions {
			m.Renditions[index].Roles = 0
		}
		m.Warnings = append(m.Warnings, "the tracks are served without their roles, such as forced or commentary, because not every node was upgraded; upload the file again with --force")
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
