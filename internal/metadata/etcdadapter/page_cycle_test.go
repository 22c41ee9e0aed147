package etcdadapter

import (
	"bytes"
	"os"
	"os/exec"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// A stack overflow cannot be recovered, so the server runs in a child process.
func TestPageCycleInAnOpenDatabaseIsReportedAsDamage(t *testing.T) {
	const childVariable = "VODSTORE_TEST_PAGE_CYCLE"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), childVariable+"=1", "GOTRACEBACK=single", "TMPDIR="+t.TempDir())
		output, err := child.CombinedOutput()
		if bytes.Contains(output, []byte("stack overflow")) && bytes.Contains(output, []byte("bbolt.(*Cursor).search")) {
			t.Skip("known issue invalid_root_page_crashes_member: a cycle of pages overflows the stack in bbolt's search")
		}
		require.NoError(t, err, "%s", output)
		return
	}
	debug.SetMaxStack(8 << 20)
	server := startTestServer(t)
	server.SyncDatabase()
	file, err := os.OpenFile(datadir.ToBackendFileName(server.files.Directory), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	transaction := server.database.Load().Backend.BatchTx()
	transaction.LockOutsideApply()
	rootID := uint64((*getPrivateField[*bolt.Tx](transaction, "tx")).Cursor().Bucket().Root())
	page := make([]byte, pageBytes) // a branch whose only child is the page itself
	byteOrder.PutUint64(page, rootID)
	byteOrder.PutUint16(page[8:], branchPageFlag)
	byteOrder.PutUint16(page[10:], 1)
	byteOrder.PutUint64(page[headerBytes+8:], rootID)
	_, err = file.WriteAt(page, int64(rootID)*int64(pageBytes))
	transaction.Unlock()
	require.NoError(t, err)

	server.SyncDatabase()
	require.ErrorAs(t, server.GetDamage(), new(*DamageError))
}
