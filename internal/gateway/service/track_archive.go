package service

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/platform/tarview"
)

func listSourceFiles(version *versions.Version, source io.ReaderAt) ([]*hlspackage.File, error) {
	size := version.GetPlacement().Size
	if version.Layout.Manifest.Format == manifest.FormatTitle {
		return hlspackage.ListFiles(source, size)
	}
	return []*hlspackage.File{{Path: singlePartNames[version.Layout.Manifest.Format], Size: size}}, nil
}

// editedArchive is the source of the new version.
type editedArchive struct {
	tarview.Archive
	// spooled has the files from which it reads.
	spooled []interface{ CheckIntegrity() error }
	// addedPart is the part that the edited version lacks, or "".
	addedPart string
}

// CheckIntegrity is called by the uploader before the commit.
func (a *editedArchive) CheckIntegrity() (err error) {
	for _, file := range a.spooled {
		err = cmp.Or(err, file.CheckIntegrity())
	}
	return err
}

// buildArchive applies the edit to stored, which is the source of e.current, or nil with it.
func (e *TrackEdit) buildArchive(stored *spool.File) (archive *editedArchive, err error) {
	archive, e.replaced = &editedArchive{}, nil
	var files []*hlspackage.File
	if stored != nil {
		archive.spooled = append(archive.spooled, stored)
		if files, err = listSourceFiles(e.current, stored); err != nil {
			return nil, err
		}
	}
	var settings media.TitleSettings
	lacksContent := e.HasContent
	for _, file := range files {
		switch content := io.NewSectionReader(stored, file.Offset, file.Size); {
		case media.IsSettingsFile(e.current.Layout.Manifest.Package, file.Path):
			settings, err = media.ReadTitleSettings(content, file.Path)
		case file.Path == e.Name && e.HasContent:
			// The order of the parts selects the default audio and the served copy of repeated audio.
			if err = e.checkReplacement(content); err == nil {
				lacksContent, err = false, e.addContent(archive)
			}
		case file.Path != e.Name || !e.IsRemoval:
			err = archive.AddFile(file.Path, content, file.Size)
		}
		if err != nil {
			return nil, err
		}
	}
	settings.ApplyStreamChange(e.streamChange)
	if lacksContent {
		archive.addedPart = e.Name
		settings.AddPart(e.Name)
		if err := e.addContent(archive); err != nil {
			return nil, err
		}
	}
	if e.IsRemoval {
		settings.RemovePart(e.Name)
	} else if e.SetsAttributes {
		settings.SetAttributes(e.Name, e.Attributes)
	}
	if e.defaultPart != "" {
		settings.SetAttributes(e.defaultPart, e.defaultAttributes)
	}
	if data := settings.Encode(); data != nil {
		err = archive.AddFile(media.SettingsPath, bytes.NewReader(data), int64(len(data)))
	}
	return archive, err
}

var errDefaultDisplaced = errors.New("the edit changes the default audio")

// openArchive opens source, the content of archive. After errDefaultDisplaced, buildArchive keeps the default audio.
func (e *TrackEdit) openArchive(source io.ReaderAt, archive *editedArchive) (*media.Asset, error) {
	open := media.Open
	if e.current != nil {
		edit := media.TitleEdit{Previous: e.current.Layout.Manifest.Package, WrittenPart: archive.addedPart}
		if e.replaced != nil {
			edit.WrittenPart = e.Name
		}
		if format := e.current.Layout.Manifest.Format; format == manifest.FormatTitle {
			edit.ChecksTrackType = e.replaced != nil && e.streamChange == nil
			open = edit.OpenArchive
		} else {
			edit.Previous = &manifest.Package{Parts: []manifest.Part{{Path: singlePartNames[format]}}}
			open = edit.OpenFirstArchive
		}
	}
	asset, err := open(source, archive.Size())
	mayChangeDefault := archive.addedPart == "" && (e.Attributes.Default != nil || e.Attributes.Role != nil)
	if err != nil || e.current == nil || e.defaultPart != "" || mayChangeDefault {
		return asset, err
	}
	if e.defaultPart, e.defaultAttributes = asset.FindDisplacedDefault(e.current.Layout.Manifest, archive.addedPart); e.defaultPart != "" {
		return nil, errDefaultDisplaced
	}
	return asset, nil
}

func (e *TrackEdit) addContent(archive *editedArchive) error {
	body, _, size := e.Content.Outer()
	if transfer, isSpooled := body.(*spool.Transfer); isSpooled {
		archive.spooled = append(archive.spooled, transfer)
	}
	return archive.AddFile(e.Name, body, size)
}

// checkReplacement accepts equal content in any case, so that a client can repeat an edit whose response was lost.
func (e *TrackEdit) checkReplacement(stored *io.SectionReader) error {
	if stored.Size() == e.Content.Size() {
		storedDigest, newDigest := sha256.New(), sha256.New()
		_, storedErr := io.Copy(storedDigest, stored)
		_, newErr := io.Copy(newDigest, io.NewSectionReader(e.Content.Outer()))
		if err := cmp.Or(storedErr, newErr); err != nil || bytes.Equal(storedDigest.Sum(nil), newDigest.Sum(nil)) {
			return err
		}
	}
	if !e.MayReplace {
		return e.newReplacementProblem()
	}
	e.replaced = &api.TrackFile{Name: e.Name, Size: stored.Size()}
	return nil
}

func (e *TrackEdit) newReplacementProblem() error {
	return api.NewProblem(http.StatusConflict, "video %q already has a track %q with other content, which was kept: choose another name (--name), or replace it (--replace)", e.ID, e.Name)
}
