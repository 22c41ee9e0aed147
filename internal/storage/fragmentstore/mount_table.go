package fragmentstore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Mount is what the mount table and its configuration state about one directory.
type Mount struct {
	// BindRoot is that of cluster.DataDirectory.
	BindRoot string
	// MissingSource names the file that configures a mount at the directory, if nothing is mounted there.
	MissingSource string
}

// mountPathEscaper writes a path as fstab and mountinfo do.
var mountPathEscaper = strings.NewReplacer(" ", `\040`, "\t", `\011`, "\n", `\012`, `\`, `\134`)

func (OSFileSystem) DescribeMount(path string) (Mount, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = resolveSymlinks(path)
	}
	if err != nil {
		return Mount{}, err
	}
	return readMount(os.DirFS("/"), path)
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

// readMount takes a canonical path. A file of system that is absent or inaccessible states nothing.
func readMount(system fs.FS, path string) (mount Mount, err error) {
	readLines := func(name string) []string {
		content, readErr := fs.ReadFile(system, name)
		if !errors.Is(readErr, fs.ErrNotExist) && !errors.Is(readErr, fs.ErrPermission) {
			err = errors.Join(err, readErr)
		}
		return strings.Split(string(content), "\n")
	}
	escapedPath, isMounted := mountPathEscaper.Replace(path), false
	for _, line := range readLines("proc/self/mountinfo") {
		if fields := strings.Fields(line); len(fields) > 4 && fields[4] == escapedPath { // The last one is on top.
			mount.BindRoot, isMounted = strings.TrimSuffix(strings.TrimSuffix(fields[3], "//deleted"), "/"), true
		}
	}
	if isMounted && mount.BindRoot != escapedPath { // A sandbox binds a writable directory to itself, with or without its disk.
		return mount, err
	}
	for _, line := range readLines("etc/fstab") {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") && filepath.Clean(fields[1]) == escapedPath {
			mount.MissingSource = "/etc/fstab"
		}
	}
	unitNames, _ := fs.Glob(system, "etc/systemd/system/*.mount") // The pattern is valid.
	for _, name := range unitNames {
		for _, line := range readLines(name) {
			if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" && filepath.Clean(strings.TrimSpace(value)) == path {
				mount.MissingSource = "/" + name
			}
		}
	}
	return mount, err
}
