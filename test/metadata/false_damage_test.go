package metadata_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestDamagedIncarnationFileDoesNotCloseShard(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		content     string
	}{"greater on 1 of 3 members": {3, "8\n"}, "invalid on a sole member": {1, "q\n"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startMemberGroup(t, test.memberCount, 1)
			records := g.commitVideos()
			g.kill(g.listAll()...)
			require.NoError(t, os.WriteFile(filepath.Join(g.getDataDirectory(0), "shard-000.incarnation"), []byte(test.content), 0o600))
			g.startAndWait(g.listAll()...)
			g.requireVideos(records)
		})
	}
}

func TestSoleMemberRestartsAfterTransientReadFault(t *testing.T) {
	t.Parallel()
	f := newDamageFixture(t, 1)
	f.damageEntry("value", 0)
	f.waitUntil(waitTimeout, "the member withholds the entry", func([]kv.MemberStatus) bool {
		_, err := f.readEntry(0)
		return err != nil
	})
	f.stopAll()
	damagedValue := bytes.Clone(f.entry.Value)
	damagedValue[10] ^= 1
	require.NoError(t, os.WriteFile(f.getDatabasePath(0), bytes.ReplaceAll(f.readDatabase(0), damagedValue, f.entry.Value), 0o600))
	f.startAndWait(0)
	f.requireVideos(f.records)
}
