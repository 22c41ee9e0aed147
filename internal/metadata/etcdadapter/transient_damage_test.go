package etcdadapter

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func replaceInFile(t *testing.T, path, original, replacement string) {
	image, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for offset := bytes.LastIndex(image, []byte(original)); offset >= 0; offset = bytes.LastIndex(image[:offset], []byte(original)) {
		_, err = file.WriteAt([]byte(replacement), int64(offset))
		require.NoError(t, err)
	}
}

func TestRestartAfterTransientDamageHasTheRightContent(t *testing.T) {
	for _, operation := range []clientv3.Op{clientv3.OpGet("other"), clientv3.OpPut("other", "")} {
		config := newTestConfig(t)
		server := startConfiguredServer(t, config)
		client, path := server.NewLocalClient(), datadir.ToBackendFileName(server.files.Directory)
		_, err := client.Put(t.Context(), "key", "intact")
		require.NoError(t, err)
		server.SyncDatabase()
		replaceValue := func(original, replacement string) {
			transaction := server.etcd.Backend().BatchTx()
			transaction.LockOutsideApply() // A commit could copy the page.
			defer transaction.Unlock()
			replaceInFile(t, path, original, replacement)
		}
		replaceValue("intact", "broken")
		_, err = client.Txn(t.Context()).If(clientv3.Compare(clientv3.Value("key"), "=", "intact")).Then(operation).Commit()
		require.NoError(t, err)
		require.Error(t, server.GetDamage())
		replaceValue("broken", "intact")

		server.Stop()
		restarted := startConfiguredServer(t, config)
		response, err := restarted.NewLocalClient().Get(t.Context(), "other")
		require.NoError(t, err)
		require.NoError(t, restarted.GetDamage())
		require.Equal(t, operation.IsPut(), len(response.Kvs) == 1, "the condition holds in the intact database")
	}
}

func TestDivergenceIsStoredInTheDatabase(t *testing.T) {
	server := startTestServer(t)
	server.ReportDamage(errors.New("the checksum differs from the majority"))
	server.SyncDatabase()
	target := *server.files
	target.Directory = t.TempDir()
	require.ErrorContains(t, target.Install(bytes.NewReader(takeImage(t, server.etcd.Backend())), 0, nil), "differs from the majority")
}
