package etcdadapter

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// Without the check, each case ends the process with a stack overflow.
func TestPageCycleInAnOpenDatabaseIsReportedAsDamage(t *testing.T) {
	read := func(server *Server) { _, _ = server.ReadLocalKey("key-0") }
	write := func(server *Server) { _, _ = server.NewLocalClient().Put(t.Context(), "other", "") }
	for name, example := range map[string]struct {
		isInKeyBucket bool
		useDatabase   func(*Server)
	}{
		"root, commit": {false, (*Server).SyncDatabase}, "root, read": {false, read}, "root, write": {false, write},
		"root, version monitor": {false, func(server *Server) { server.etcd.StorageVersion() }},
		"keys, read":            {true, read}, "keys, write": {true, write},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t)
			for index := range 4 { // The keys then have pages of their own.
				_, err := server.NewLocalClient().Put(t.Context(), fmt.Sprint("key-", index), strings.Repeat("x", pageBytes))
				require.NoError(t, err)
			}
			server.SyncDatabase()
			file, err := os.OpenFile(datadir.ToBackendFileName(server.files.Directory), os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			transaction := server.database.Load().Backend.BatchTx()
			transaction.LockOutsideApply()
			bucket := (*getPrivateField[*bolt.Tx](transaction, "tx")).Cursor().Bucket()
			if example.isInKeyBucket {
				bucket = bucket.Bucket(schema.Key.Name())
			}
			rootID, page := uint64(bucket.Root()), make([]byte, pageBytes) // a branch whose only child is the page itself
			byteOrder.PutUint64(page, rootID)
			byteOrder.PutUint16(page[8:], branchPageFlag)
			byteOrder.PutUint16(page[10:], 1)
			byteOrder.PutUint64(page[headerBytes+8:], rootID)
			_, err = file.WriteAt(page, int64(rootID)*int64(pageBytes))
			transaction.Unlock()
			require.NoError(t, err)

			example.useDatabase(server)
			require.ErrorContains(t, server.GetDamage(), "is at depth")
		})
	}
}
