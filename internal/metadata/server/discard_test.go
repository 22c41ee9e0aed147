package server

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/etcdadapter"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestInterruptedDiscardIsCompletedAtTheNextStart(t *testing.T) {
	for name, isLogRemoved := range map[string]bool{"before the old log is removed": false, "between the two logs": true} {
		t.Run(name, func(t *testing.T) {
			identity, directory := createIdentity(t), t.TempDir()
			require.NoError(t, initializeMember(identity, "a", directory))
			self := &member{config: Config{DataDir: directory}, node: &node.Node{Credentials: identity, Logger: slog.New(slog.DiscardHandler)}}
			self.config.Name = "a"
			interrupted, err := openReplica(self, 0)
			require.NoError(t, err)
			require.NoError(t, interrupted.beginHistory(false, restart{Position: control.LogPosition{Term: 2, Index: 5}, HasOldDisks: true}))

			// The files of a member without a replica make the installation fail.
			interrupted.files = etcdadapter.NewFiles(identity.Identity, "c", 0, directory)
			expected := control.LogPosition{Term: 3, Index: 9}
			require.Error(t, interrupted.discardLog(interrupted.files.NewInitialConfiguration(), restart{Position: expected, IsEmptied: true}))
			if isLogRemoved {
				require.NoError(t, os.RemoveAll(interrupted.files.Directory))
			}

			restarted, err := openReplica(self, 0)
			require.NoError(t, err)
			status := restarted.getStatus()
			require.True(t, etcdadapter.IsInitial(status.Position), "position %v", status.Position)
			require.True(t, status.IsEmptied && status.IsUnconfirmed && !status.HasOldDisks, "status %+v", status)
			require.Equal(t, expected, status.RestartPosition)

			var saved restart
			restarted.readState(unconfirmedSuffix, &saved)
			require.Nil(t, saved.Discard, "a later start would discard the next log")
		})
	}
}
