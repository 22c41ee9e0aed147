package client

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"time"
)

const tarBlockBytes = 512

// Archive presents a packaged HLS directory as the tar file that an upload expects, without
// writing one. Equal file names and contents give equal bytes.
type Archive struct {
	// ModifiedAt is the latest modification time of the files.
	ModifiedAt time.Time
	extents    []extent
	size       int64
}

// extent is a part of the archive: the file at path or, without a path, data.
type extent struct {
	offset, size int64
	path         string
	data         []byte
}

// ArchiveFile is the local file at Path, and its slash-separated Name in an archive.
type ArchiveFile struct{ Name, Path string }

// OpenArchive is NewArchive for the files under directory, except hidden ones.
func OpenArchive(directory string) (*Archive, error) {
	var files []ArchiveFile
	err := fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		isHidden := err == nil && name != "." && strings.HasPrefix(entry.Name(), ".")
		if isHidden && entry.IsDir() {
			return fs.SkipDir
		} else if err == nil && !isHidden && !entry.IsDir() {
			files = append(files, ArchiveFile{name, filepath.Join(directory, name)})
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", directory, err)
	}
	return NewArchive(files)
}

// NewArchive takes files in any order. They must not change while the archive is in use.
func NewArchive(files []ArchiveFile) (*Archive, error) {
	archive := &Archive{}
	// This is the order of fs.WalkDir, on which the digests of stored packages depend.
	for _, file := range slices.SortedFunc(slices.Values(files), func(x, y ArchiveFile) int {
		return slices.Compare(strings.Split(x.Name, "/"), strings.Split(y.Name, "/"))
	}) {
		if err := archive.addFile(file.Name, file.Path); err != nil {
			return nil, err
		}
	}
	archive.addData(make([]byte, 2*tarBlockBytes))
	return archive, nil
}

func (a *Archive) addFile(name, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	var header bytes.Buffer
	if err := tar.NewWriter(&header).WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: 0o644, Format: tar.FormatPAX}); err != nil {
		return err
	}
	a.addData(header.Bytes())
	a.extents, a.size = append(a.extents, extent{offset: a.size, size: info.Size(), path: path}), a.size+info.Size()
	a.addData(make([]byte, -info.Size()&(tarBlockBytes-1)))
	if info.ModTime().After(a.ModifiedAt) {
		a.ModifiedAt = info.ModTime()
	}
	return nil
}

func (a *Archive) addData(data []byte) {
	a.extents, a.size = append(a.extents, extent{offset: a.size, size: int64(len(data)), data: data}), a.size+int64(len(data))
}

// Size returns the size of the tar file.
func (a *Archive) Size() int64 { return a.size }

// ReadAt implements io.ReaderAt.
func (a *Archive) ReadAt(buffer []byte, offset int64) (int, error) {
	count := 0
	first := sort.Search(len(a.extents), func(index int) bool { return a.extents[index].offset+a.extents[index].size > offset })
	for _, part := range a.extents[first:] {
		if count == len(buffer) {
			break
		}
		start := offset + int64(count) - part.offset
		target := buffer[count:][:min(int64(len(buffer)-count), part.size-start)]
		if part.path == "" {
			copy(target, part.data[start:])
		} else if err := readFileAt(part.path, target, start); err != nil {
			return count, err
		}
		count += len(target)
	}
	if count < len(buffer) {
		return count, io.EOF
	}
	return count, nil
}

func readFileAt(path string, buffer []byte, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if _, err := file.ReadAt(buffer, offset); err != nil {
		return fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, path, err)
	}
	return nil
}
