package media

import (
	"errors"
	"fmt"
)

// ErrNeedsUpgrade is returned by SelectFormats for a source that v0.4.0 would serve wrongly.
var ErrNeedsUpgrade = errors.New("not every node is upgraded")

// SelectFormats precedes Emit. Unless isUpgraded, the asset has only the formats that v0.4.0 reads.
func (a *Asset) SelectFormats(isUpgraded bool) error {
	switch {
	case isUpgraded:
		a.addTextRenditions()
		return a.compactManifest()
	case a.newFeature != "":
		return fmt.Errorf("%s cannot be stored while %w", a.newFeature, ErrNeedsUpgrade)
	case len(a.textTracks) > 0:
		a.template.Warnings = append(a.template.Warnings, "the subtitle tracks are stored but not served, because not every node was upgraded; upload the file again")
		a.Warnings = a.template.Warnings
	}
	return nil
}
