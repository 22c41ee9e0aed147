package media

import (
	"cmp"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// maxPartBytes splits a large segment or file into several objects.
	maxPartBytes = 16 << 20
	// packedObjectBytes limits an object that a rendition's playlist and init segments, or other files, share.
	packedObjectBytes = 256 << 10
	// maxInlineBytes limits the copies of playlists and init segments in the manifest, before compression.
	maxInlineBytes = 1 << 20
)

// packagePart is a range of a file that is stored in one object.
type packagePart struct {
	*manifest.FilePart
	sourceOffset int64
	// generated, unless nil, replaces the source.
	generated io.ReaderAt
	kind      manifest.FileKind
	rendition int // math.MaxInt for KindOther
}

func layOutArchive(source io.ReaderAt, size int64, entryPath string, isRestored bool) (layout, error) {
	files, err := hlspackage.ListFiles(source, size)
	if err != nil {
		return layout{}, err
	}
	if parts := selectParts(files); len(parts) > 0 && entryPath == "" {
		return layOutParts(source, files, parts, isRestored)
	}
	candidates := listEntryCandidates(files)
	isHidden := newHiddenPredicate(candidates)
	for _, file := range candidates {
		file.IsExcludedAsEntry = isHidden(file)
	}
	directory, err := hlspackage.Open(source, files, entryPath)
	if err != nil {
		return layout{}, err
	}
	return layOutDirectory(source, directory), nil
}

// layOutDirectory stores one rendition after another, so that one disk operation reads a playlist, its
// init segment and the first segments. The other files follow. The tar headers are the residual.
func layOutDirectory(source io.ReaderAt, directory *hlspackage.Directory) layout {
	stored := &manifest.Package{Multivariant: directory.Multivariant, MPDPath: directory.MPDPath, DurationMillis: directory.DurationMillis, SegmentCount: directory.SegmentCount}
	var files []manifest.File
	var sourceOrder []packagePart
	for _, file := range directory.Files {
		fileParts, parts := splitFile(file, file == directory.MultivariantFile)
		files = append(files, manifest.File{Path: file.Path, Kind: file.Kind, Rendition: file.Rendition, Parts: fileParts})
		sourceOrder = append(sourceOrder, parts...)
	}
	slices.SortFunc(files, func(x, y manifest.File) int { return strings.Compare(x.Path, y.Path) })

	objectOrder := slices.Clone(sourceOrder)
	slices.SortStableFunc(objectOrder, func(x, y packagePart) int {
		return cmp.Or(cmp.Compare(x.rendition, y.rendition), cmp.Compare(x.kind, y.kind), cmp.Compare(x.StartMillis, y.StartMillis))
	})
	var objectSizes []uint32
	isShared := false
	for i, part := range objectOrder {
		canShare := part.kind != manifest.KindSegment
		if !isShared || !canShare || part.rendition != objectOrder[i-1].rendition || int(objectSizes[len(objectSizes)-1])+part.Length > packedObjectBytes {
			objectSizes, isShared = append(objectSizes, 0), canShare
		}
		part.Object = len(objectSizes) - 1
		part.Offset = int(objectSizes[part.Object])
		objectSizes[part.Object] += uint32(part.Length)
	}
	stored.Files = manifest.NewFileList(files...)

	fillObject := func(index int, object []byte) error {
		first, _ := slices.BinarySearchFunc(objectOrder, index, func(part packagePart, target int) int { return part.Object - target })
		for _, part := range objectOrder[first:] {
			if part.Object != index {
				break
			}
			if err := track.ReadFull(cmp.Or(part.generated, source), object[part.Offset:][:part.Length], part.sourceOffset); err != nil {
				return err
			}
		}
		return nil
	}
	visitExtents := func(visit func(extent) error) error {
		for _, part := range sourceOrder {
			if part.generated != nil {
				continue
			}
			if err := visit(extent{sourceOffset: part.sourceOffset, Slice: part.Slice}); err != nil {
				return err
			}
		}
		return nil
	}
	template := manifest.Manifest{Format: manifest.FormatPackage, Package: stored, Warnings: directory.Warnings}
	return layout{template: template, objectSizes: objectSizes, fillObject: fillObject, visitExtents: visitExtents, startObjects: listStartObjects(objectOrder)}
}

// splitFile cuts a file at the ends of its listed ranges. parts[i] points to fileParts[i].
func splitFile(file *hlspackage.File, isMultivariant bool) (fileParts []manifest.FilePart, parts []packagePart) {
	var position int64
	cover := func(end int64, listed hlspackage.Range) {
		for position < end {
			length := min(end-position, maxPartBytes)
			fileParts = append(fileParts, manifest.FilePart{Slice: manifest.Slice{Length: int(length)}, StartMillis: listed.StartMillis, DurationMillis: listed.DurationMillis})
			parts = append(parts, packagePart{sourceOffset: file.Offset + position, generated: file.Generated, kind: listed.Kind})
			position += length
		}
	}
	unlisted := hlspackage.Range{Kind: manifest.KindOther}
	if file.Kind == manifest.KindPlaylist && !isMultivariant { // Players get the multivariant playlist from the manifest.
		unlisted.Kind = manifest.KindPlaylist
	}
	slices.SortStableFunc(file.Ranges, func(x, y hlspackage.Range) int { return cmp.Compare(x.Offset, y.Offset) })
	for _, listed := range file.Ranges {
		cover(listed.Offset, unlisted)
		cover(listed.Offset+listed.Length, listed)
	}
	cover(file.Size, unlisted)
	for i := range parts {
		parts[i].FilePart, parts[i].rendition = &fileParts[i], file.Rendition
		if parts[i].kind == manifest.KindOther {
			parts[i].rendition = math.MaxInt
		}
	}
	return fileParts, parts
}

// compactManifest selects the compact manifest for a package, with copies of the playlists and init
// segments that precede each rendition's segments. It does nothing for other formats.
func (a *Asset) compactManifest() error {
	stored := a.template.Package
	if stored == nil {
		return nil
	}
	stored.IsCompact, stored.InlineObjects = true, map[int]*manifest.InlineObject{}
	remainingBytes := maxInlineBytes
	for _, index := range a.startObjects {
		if size := int(a.objectSizes[index]); size <= remainingBytes {
			content := make([]byte, size)
			if err := a.fillObject(index, content); err != nil {
				return err
			}
			stored.InlineObjects[index], remainingBytes = manifest.NewInlineObject(content), remainingBytes-size
		}
	}
	return nil
}

// listStartObjects returns the objects before the first segment of each rendition that has segments.
func listStartObjects(objectOrder []packagePart) (objects []int) {
	next := 0
	for i, part := range objectOrder {
		if i > 0 && part.rendition != objectOrder[i-1].rendition {
			next = part.Object
		}
		if part.kind == manifest.KindSegment {
			for ; next < part.Object; next++ {
				objects = append(objects, next)
			}
			next++
		}
	}
	return objects
}
