package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/platform/filestate"
	"github.com/sovira/vodstore/internal/platform/tarview"
)

// Archive presents a packaged HLS directory as the tar file that an upload expects, without
// writing one. Equal file names and contents give equal bytes.
type Archive struct {
	// ModifiedAt is the latest modification time of the files.
	ModifiedAt time.Time
	view       tarview.Archive
	infoByPath map[string]fs.FileInfo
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
	archive := &Archive{infoByPath: map[string]fs.FileInfo{}}
	// This is the order of fs.WalkDir, on which the digests of stored packages depend.
	for _, file := range slices.SortedFunc(slices.Values(files), func(x, y ArchiveFile) int {
		return slices.Compare(strings.Split(x.Name, "/"), strings.Split(y.Name, "/"))
	}) {
		if err := archive.addFile(file.Name, file.Path); err != nil {
			return nil, err
		}
	}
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
	if info.ModTime().After(a.ModifiedAt) {
		a.ModifiedAt = info.ModTime()
	}
	a.infoByPath[path] = info
	return a.view.AddFile(name, filePath(path), info.Size())
}

// CheckUnchanged fails if a file has been written since the archive was opened.
func (a *Archive) CheckUnchanged() error {
	for path, original := range a.infoByPath {
		current, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A read reports that, and the bytes that were read before remain valid.
		} else if err != nil {
			return err
		} else if err := filestate.CheckUnchanged(path, original, current); err != nil {
			return err
		}
	}
	return nil
}

// Size returns the size of the tar file.
func (a *Archive) Size() int64 { return a.view.Size() }

// ReadAt implements io.ReaderAt.
func (a *Archive) ReadAt(buffer []byte, offset int64) (int, error) {
	return a.view.ReadAt(buffer, offset)
}

// filePath opens its file for each read, because a package may have more files than a process can keep open.
type filePath string

func (path filePath) ReadAt(buffer []byte, offset int64) (int, error) {
	file, err := os.Open(string(path))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if count, err := file.ReadAt(buffer, offset); err != nil {
		return count, fmt.Errorf("read %d bytes at offset %d of %s: %w", len(buffer), offset, path, err)
	}
	return len(buffer), nil
}
