package installation_test

import (
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var oldExecutable = flag.String("old-executable", "", "vodstore binary of v0.7.0, the last release that supports an external etcd")

// useExternalEtcd creates credentials whose two shards are plain etcd servers.
func (i *installation) useExternalEtcd() (identity credentials.Identity, externalPath string) {
	created := etcdtest.Start(i.t, 2)
	endpoints, err := kv.ListEndpoints(created)
	require.NoError(i.t, err)
	require.NoError(i.t, os.CopyFS(i.CredentialsDirectory, os.DirFS(created.Directory)))
	text, err := json.Marshal(map[string]any{
		"format_version": 1, "shards": endpoints.Shards, "server_name": credentials.ServerName, "ca_file": created.Path(credentials.AuthorityFile),
		"certificate_file": created.Path(credentials.CertificateFile), "key_file": created.Path(credentials.KeyFile),
	})
	require.NoError(i.t, err)
	externalPath = filepath.Join(i.CredentialsDirectory, "external-etcd.json")
	require.NoError(i.t, os.WriteFile(externalPath, text, 0o600))
	identity = created.Identity
	identity.Members = []credentials.Member{{Name: "unused", Address: i.GetProcess(memberName).Address}}
	require.NoError(i.t, identity.Save(i.CredentialsDirectory))
	return identity, externalPath
}

func TestMigrationFromAnExternalEtcd(t *testing.T) {
	if *oldExecutable == "" {
		t.Skip("-old-executable is not set")
	}
	i, backupPath := planInstallation(t, *oldExecutable), filepath.Join(t.TempDir(), "catalog.backup")
	identity, externalPath := i.useExternalEtcd()
	i.startNodes()
	for _, id := range []string{"kept-0", "kept-1", "kept-2", "kept-3", "deleted-before", "deleted-after"} {
		i.uploadVideo(id)
	}
	require.NoError(t, i.newClient().DeleteVideo(t.Context(), "deleted-before"))
	require.Contains(t, i.RequireCatalogCommand(t, "backup", backupPath), "Wrote 5 videos")
	require.NoError(t, i.newClient().DeleteVideo(t.Context(), "deleted-after"))
	i.uploadVideo("uploaded-after")
	i.killAll()

	for _, process := range i.Processes {
		process.Arguments[0] = testcluster.BuildExecutable(t)
		output, err := i.runCommand(process.Arguments[1:]...)
		require.Error(t, err)
		require.Contains(t, output, "no longer supported", process.Name)
	}
	require.NoError(t, os.Remove(externalPath))
	identity.Members[0].Name = memberName
	require.NoError(t, identity.Save(i.CredentialsDirectory))
	i.replaceMember("--restore")
	require.Contains(t, i.RequireCatalogCommand(t, "restore", backupPath), "Restored 5 videos")
	i.startNodes()
	i.requireVideos("kept-0", "kept-1", "kept-2", "kept-3", "uploaded-after")
	i.uploadVideo("migrated")
}
