package etcdadapter

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func TestInvalidRootPageIsReportedAsDamage(t *testing.T) {
	t.Run("zeroed", func(t *testing.T) { testInvalidRootPage(t, false) })
	t.Run("without buckets", func(t *testing.T) { testInvalidRootPage(t, true) })
}

func testInvalidRootPage(t *testing.T, hasValidHeader bool) {
	for name, useDatabase := range map[string]func(*Server){
		"read":            func(server *Server) { _, _ = server.ReadLocalKey("key") },
		"write":           func(server *Server) { _, _ = server.NewLocalClient().Put(t.Context(), "other", "") },
		"commit":          (*Server).SyncDatabase,
		"version monitor": func(server *Server) { server.etcd.StorageVersion() },
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t)
			_, err := server.NewLocalClient().Put(t.Context(), "key", "intact")
			require.NoError(t, err)
			server.SyncDatabase()
			file, err := os.OpenFile(datadir.ToBackendFileName(server.files.Directory), os.O_WRONLY, 0)
			require.NoError(t, err)
			defer file.Close()
			transaction := server.database.Load().Backend.BatchTx()
			transaction.LockOutsideApply()
			rootID := (*getPrivateField[*bolt.Tx](transaction, "tx")).Cursor().Bucket().Root()
			page := make([]byte, pageBytes)
			if hasValidHeader {
				byteOrder.PutUint64(page, uint64(rootID))
				byteOrder.PutUint16(page[8:], leafPageFlag)
			}
			_, err = file.WriteAt(page, int64(rootID)*int64(pageBytes))
			transaction.Unlock()
			require.NoError(t, err)

			if useDatabase(server); hasValidHeader { // An absent storage version is no damage.
				server.Scrub(t.Context())
			}
			require.ErrorAs(t, server.GetDamage(), new(*DamageError))
			useDatabase(server) // It would block on a mutex that the first call has left locked.
		})
	}
}
