package cli

import (
	"cmp"
	"os"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func loadLocalCluster(directory string) (client.Config, error) {
	local, err := localcluster.Load(directory)
	if err != nil {
		return client.Config{}, err
	}
	// The tokens file is newer than cluster.json after a rotation.
	tokens, _ := (&credentials.Credentials{Directory: local.CredentialsDirectory}).ReadSecrets(credentials.TokensFile)
	return client.Config{Gateways: local.Gateways, Token: cmp.Or(cmp.Or(tokens...), local.Token)}, nil
}

func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // Sync reports write errors.
}

func syncDirectory(path string) error { return fsync.SyncPaths(path) }
