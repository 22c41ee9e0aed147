package export

import (
	"archive/tar"
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"io/fs"
	"mime"
	"os"
	"path"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/platform/digest"
)

const (
	// transfersPerVideo hides the latency of a package's many small objects.
	transfersPerVideo = 8
	// maxPathBytes leaves room for the directories within the 1,024 bytes of a key.
	maxPathBytes = 640
)

var contentTypes = map[string]string{
	".m3u8": "application/vnd.apple.mpegurl", ".mpd": "application/dash+xml", ".ts": "video/mp2t", ".m4s": "video/iso.segment",
	".mp4": "video/mp4", ".mkv": "video/x-matroska", ".vtt": "text/vtt",
}

// listFiles divides a source into the files of its archive, or names it as one file.
func listFiles(settings *api.VideoSettings, source io.ReaderAt) ([]sourceFile, error) {
	if settings.Format == "hls" || settings.Format == "title" {
		return listArchiveFiles(io.NewSectionReader(source, 0, settings.Size))
	}
	name := map[string]string{"mp4": "video.mp4", "matroska": "video.mkv", "mpegts": "video.ts"}[settings.Format]
	header := make([]byte, min(settings.Size, 16))
	_, err := source.ReadAt(header, 0)
	if settings.Format == "mp4" && !mp4.HasSignature(header) { // It is only served as MP4.
		name = "video.ts"
	}
	return []sourceFile{{Path: cmp.Or(name, "video.bin"), Size: settings.Size}}, err
}

// listArchiveFiles omits the members that cannot be objects. The remainder has them.
func listArchiveFiles(source *io.SectionReader) ([]sourceFile, error) {
	var files []sourceFile
	isUsed := map[string]bool{remainderName: true}
	for reader := tar.NewReader(source); ; {
		header, err := reader.Next()
		if err == io.EOF {
			return slices.DeleteFunc(files, func(file sourceFile) bool { return hasParentIn(file.Path, isUsed) }), nil
		} else if err != nil {
			return nil, fmt.Errorf("read the source's archive: %w", err)
		}
		offset, _ := source.Seek(0, io.SeekCurrent) // A section can always seek.
		name := strings.TrimPrefix(path.Clean(header.Name), "/")
		isValidName := fs.ValidPath(name) && !isUsed[name] && len(name) <= maxPathBytes && !strings.ContainsFunc(name, unicode.IsControl)
		if isSparse := header.PAXRecords["GNU.sparse.size"]+header.PAXRecords["GNU.sparse.realsize"] != ""; header.Typeflag == tar.TypeReg && isValidName && !isSparse {
			files, isUsed[name] = append(files, sourceFile{name, offset, header.Size}), true
		}
	}
}

// hasParentIn reports whether filePath is below a file, which MinIO refuses.
func hasParentIn(filePath string, isFile map[string]bool) bool {
	parent := path.Dir(filePath)
	return parent != "." && (isFile[parent] || hasParentIn(parent, isFile))
}

// listGaps returns the ranges of the source that are in no file.
func (r *record) listGaps() (gaps []sourceFile) {
	var end int64
	for _, file := range append(slices.Clip(r.Files), sourceFile{Offset: r.Size}) {
		if file.Offset > end {
			gaps = append(gaps, sourceFile{Offset: end, Size: file.Offset - end})
		}
		end = file.Offset + file.Size
	}
	return gaps
}

// putFiles stores the files and the remainder of source.
func (a archive) putFiles(ctx context.Context, exported *record, source io.ReaderAt) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(transfersPerVideo)
	for _, file := range exported.Files {
		extension := strings.ToLower(path.Ext(file.Path))
		group.Go(func() error {
			return a.PutObject(groupContext, exported.Directory+file.Path, io.NewSectionReader(source, file.Offset, file.Size), cmp.Or(contentTypes[extension], mime.TypeByExtension(extension)))
		})
	}
	gaps := exported.listGaps()
	if err := group.Wait(); err != nil || len(gaps) == 0 {
		return err
	}
	var remainder bytes.Buffer
	compressor := gzip.NewWriter(&remainder)
	for _, gap := range gaps {
		if _, err := io.Copy(compressor, io.NewSectionReader(source, gap.Offset, gap.Size)); err != nil {
			return err
		}
	}
	_ = compressor.Close() // A buffer accepts every write.
	return a.PutBytes(ctx, exported.Directory+remainderName, remainder.Bytes(), "application/gzip")
}

// assembleSource writes the uploaded bytes of exported to output, and checks their digest.
func (a archive) assembleSource(ctx context.Context, exported *record, output *os.File) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(transfersPerVideo)
	for _, file := range exported.Files {
		group.Go(func() error {
			return a.ReadObject(groupContext, exported.Directory+file.Path, func(body io.Reader) error { return copyRanges(output, body, file) })
		})
	}
	if gaps := exported.listGaps(); len(gaps) > 0 {
		group.Go(func() error {
			return a.ReadObject(groupContext, exported.Directory+remainderName, func(body io.Reader) error {
				remainder, err := gzip.NewReader(body)
				if err != nil {
					return nil //nolint:nilerr // The digest reports a damaged remainder, which no retry would cure.
				}
				return copyRanges(output, remainder, gaps...)
			})
		})
	}
	if err := cmp.Or(group.Wait(), output.Truncate(exported.Size)); err != nil {
		return err
	}
	sum, err := digest.Compute(ctx, output, exported.Size)
	if err == nil && fmt.Sprintf("%x", sum) != exported.SHA256 {
		return fmt.Errorf("%w: the files in %s have the SHA-256 %x, expected %s", errInvalidObject, a.FormatURL(exported.Directory), sum, exported.SHA256)
	}
	return err
}

// copyRanges leaves a short input to the check of the digest.
func copyRanges(output io.WriterAt, input io.Reader, ranges ...sourceFile) error {
	for _, target := range ranges {
		if _, err := io.Copy(io.NewOffsetWriter(output, target.Offset), io.LimitReader(input, target.Size)); err != nil {
			return err
		}
	}
	return nil
}

// withStagingFile calls use with an empty file in directory, or in the temporary one for "".
func withStagingFile(directory string, use func(*os.File) error) error {
	if err := os.MkdirAll(cmp.Or(directory, os.TempDir()), 0o700); err != nil {
		return fmt.Errorf("%w: pass --work-dir", err)
	}
	file, err := os.CreateTemp(directory, "vodstore-export-")
	if err != nil {
		return fmt.Errorf("%w: pass --work-dir", err)
	}
	if os.Remove(file.Name()) != nil { // Windows removes no open file. Elsewhere a kill then leaves nothing.
		defer os.Remove(file.Name())
	}
	defer file.Close()
	return use(file)
}
