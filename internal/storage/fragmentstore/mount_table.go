package fragmentstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// mountPathEscaper writes a path as mountinfo does.
var mountPathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

func (OSFileSystem) GetBindRoot(mountPoint string) (string, error) {
	mountInfo, err := os.ReadFile("/proc/self/mountinfo")
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return "", nil
	}
	return findBindRoot(string(mountInfo), mountPoint), err
}

// resolveSymlinks takes an absolute path, whose last elements need not exist.
func resolveSymlinks(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(path); errors.Is(err, fs.ErrNotExist) && parent != path {
		resolved, err = resolveSymlinks(parent)
		resolved = filepath.Join(resolved, filepath.Base(path))
	}
	return resolved, err
}

func findBindRoot(mountInfo, mountPoint string) (bindRoot string) {
	escapedPath := mountPathEscaper.Replace(mountPoint)
	for line := range strings.Lines(mountInfo) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[4] == escapedPath { // The last one is on top.
			bindRoot = strings.TrimSuffix(strings.TrimSuffix(fields[3], "//deleted"), "/")
		}
	}
	return bindRoot
}
