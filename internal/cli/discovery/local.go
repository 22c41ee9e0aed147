package discovery

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
)

// Directory is the Source at a local path.
type Directory string

// GetPath returns the local path of a name.
func (d Directory) GetPath(name string) string { return filepath.Join(string(d), name) }

// ContainsPlaylist reports whether the directory itself has a playlist or an MPD.
func (d Directory) ContainsPlaylist() bool {
	entries, _ := os.ReadDir(string(d)) // The walk or the upload reports an unreadable directory.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return IsPlaylist(entry.Name()) })
}

// ListFiles implements Source. It follows a symbolic link to a directory only if that is a package, so it cannot loop.
func (d Directory) ListFiles(_ context.Context, directory string, isRecursive bool) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		localPath := d.GetPath(directory)
		if _, err := os.Readlink(localPath); err == nil && directory != "" && !Directory(localPath).ContainsPlaylist() {
			yield(File{}, errors.New("a symbolic link to a directory of videos is not followed: upload that directory by itself"))
		} else {
			d.yieldEntries(directory, isRecursive, yield)
		}
	}
}

func (d Directory) yieldEntries(directory string, isRecursive bool, yield func(File, error) bool) bool {
	entries, err := os.ReadDir(d.GetPath(directory))
	if err != nil {
		return yield(File{}, err)
	}
	for _, entry := range entries {
		file := File{Name: directory + entry.Name()}
		if info, err := os.Stat(d.GetPath(file.Name)); err == nil { // The upload reports an error.
			file.Size, file.IsDirectory = info.Size(), entry.IsDir() || info.IsDir() && !isRecursive
		}
		if file.IsDirectory {
			file.Name += "/"
		}
		if isRecursive && file.IsDirectory && !isHidden(file.Name) {
			if !d.yieldEntries(file.Name, true, yield) {
				return false
			}
		} else if !yield(file, nil) {
			return false
		}
	}
	return true
}

// ReadStart implements Source.
func (d Directory) ReadStart(_ context.Context, file File, maxBytes int64) ([]byte, error) {
	if file.Size == 0 { // Opening a named pipe would block.
		return nil, nil
	}
	input, err := os.Open(d.GetPath(file.Name))
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(io.LimitReader(input, maxBytes))
}
