//go:build !linux

package cli

import (
	"errors"
	"os"
	"runtime"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

func loadLocalCluster(string) (client.Config, error) {
	return client.Config{}, errors.New("pass --gateway and --token: a local cluster needs Linux")
}

func startWriteback(*os.File) {}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot flush a directory that is open for reading.
		return nil
	}
	return fsync.SyncPaths(path)
}
