package media

import (
	"errors"
	"fmt"

	"github.com/sovira/vodstore/internal/format/dash"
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
	m.Warnings = append(m.Warnings, dash.ListOmissions(m)...)
	a.Warnings = m.Warnings
	return nil
}
