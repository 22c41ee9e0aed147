// Package hlspackage validates a tar archive of a packaged HLS or DASH directory.
package hlspackage

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// The limits of a package.
const (
	maxEntryCount         = 100_000
	MaxPathBytes          = 200
	maxTotalPathBytes     = 8 << 20
	maxReferenceCount     = 300_000
	MaxPlaylistBytes      = 16 << 20
	maxTotalPlaylistBytes = 64 << 20
	maxMediaPassCount     = 8
	maxMultivariantBytes  = 256 << 10
)

// HasSignature reports whether header, the first bytes of a file, starts a tar archive.
func HasSignature(header []byte) bool {
	return len(header) >= 262 && string(header[257:262]) == "ustar"
}

// File is a regular file of the archive.
type File struct {
	Path         string
	Offset, Size int64
	// Generated has the content of a file that is not in the archive.
	Generated io.ReaderAt
	Kind      hls.Kind
	Rendition int
	// Ranges are the segments and init segments in the file, in any order.
	Ranges       []Range
	isReferenced bool
	// IsExcludedAsEntry keeps Open from choosing the file as the entry playlist or the MPD.
	IsExcludedAsEntry bool
}

// Range is a part of a File that a playlist lists.
type Range struct {
	Offset, Length              int64
	Kind                        hls.Kind
	StartMillis, DurationMillis uint32
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: package: %s; a valid directory can be created with: %s", track.ErrInvalid, fmt.Sprintf(format, arguments...), track.PackageCommand)
}

func newTooLargeError(format string, arguments ...any) error {
	return fmt.Errorf("%w: package: %s; use shorter paths, longer segments or fewer renditions", track.ErrTooLarge, fmt.Sprintf(format, arguments...))
}

// sourceReader retains a failure to read the source, to tell it apart from a damaged archive.
type sourceReader struct {
	*io.SectionReader
	err error
}

func (r *sourceReader) Read(buffer []byte) (int, error) {
	count, err := r.SectionReader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// ListFiles returns the regular files in archive order.
func ListFiles(source io.ReaderAt, size int64) ([]*File, error) {
	section := &sourceReader{SectionReader: io.NewSectionReader(source, 0, size)}
	archive := tar.NewReader(section)
	var files []*File
	totalPathBytes, isListed := 0, map[string]bool{}
	for range maxEntryCount + 1 {
		header, err := archive.Next()
		switch {
		case section.err != nil:
			return nil, fmt.Errorf("read the tar archive: %w", section.err)
		case errors.Is(err, io.EOF):
			return files, nil
		case err != nil:
			return nil, newInvalidError("the tar archive is truncated or damaged after %d files: %v", len(files), err)
		case header.Typeflag == tar.TypeDir || header.Typeflag == tar.TypeXGlobalHeader:
			continue
		case header.Typeflag != tar.TypeReg || header.PAXRecords["GNU.sparse.major"]+header.PAXRecords["GNU.sparse.numblocks"] != "":
			return nil, newInvalidError("%.200q is a link, device or sparse file, expected a regular file", header.Name)
		}
		filePath := path.Clean(header.Name)
		if !fs.ValidPath(filePath) || filePath == "." || strings.ContainsFunc(filePath, unicode.IsControl) {
			return nil, newInvalidError("%.200q is not a relative path inside the directory", header.Name)
		}
		if totalPathBytes += len(filePath); len(filePath) > MaxPathBytes || totalPathBytes > maxTotalPathBytes {
			return nil, newTooLargeError("the path %.200q has %d bytes, expected at most %d, and %d in all paths", filePath, len(filePath), MaxPathBytes, maxTotalPathBytes)
		}
		if isListed[filePath] {
			return nil, newInvalidError("the archive has %q twice", filePath)
		}
		offset, _ := section.Seek(0, io.SeekCurrent) // cannot fail on a SectionReader
		// The clone releases the header's extended records.
		files = append(files, &File{Path: strings.Clone(filePath), Offset: offset, Size: header.Size, Kind: hls.KindOther})
		isListed[files[len(files)-1].Path] = true
	}
	return nil, newTooLargeError("the archive has more than %d entries", maxEntryCount)
}

// HasExtension ignores case, and excludes the AppleDouble files that macOS adds to archives.
func (f *File) HasExtension(extensions ...string) bool {
	return slices.Contains(extensions, strings.ToLower(path.Ext(f.Path))) && !strings.HasPrefix(path.Base(f.Path), "._")
}

// GetDepth returns the number of directories in the path.
func (f *File) GetDepth() int { return strings.Count(f.Path, "/") }

// findNearestToRoot breaks ties by the path without its extension, so that master.m3u8 precedes master-old.m3u8.
func (v *validator) findNearestToRoot(files []*File) *File {
	return slices.MinFunc(files, func(x, y *File) int {
		return cmp.Or(x.GetDepth()-y.GetDepth(), strings.Compare(x.getStem(), y.getStem()), strings.Compare(x.Path, y.Path))
	})
}
