package site_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// loseFragments deletes the files of one storage node more than a version survives.
func (s *site) loseFragments() {
	restarted := s.ListNames(cluster.RoleStorage)[:video.ParityFragments+1]
	for _, name := range restarted {
		s.Kill(name)
		arguments := s.GetProcess(name).Arguments
		paths := must(filepath.Glob(filepath.Join(arguments[slices.Index(arguments, "--data-dir")+1], "copies", "*")))
		require.NotEmpty(s.t, paths)
		for _, path := range paths {
			require.NoError(s.t, os.Remove(path))
		}
	}
	for _, name := range s.ListNames(cluster.RoleGateway) { // It has the videos in its cache.
		s.Kill(name)
		restarted = append(restarted, name)
	}
	s.RestartAndWait(s.t, restarted...)
}

// The standby is the former primary, so the streams name its own versions.
func TestStandbyRecoversLostVersionsAndItsCatalog(t *testing.T) {
	t.Parallel()
	standby, primary := startSites(t, localcluster.Config{})
	var paths []string
	for range 2 {
		paths = append(paths, standby.startStream(standby.uploadPackage("film").PlaybackPath)...)
	}
	standby.requireCommand(primary.listMirrorArguments()...)
	primary.requireCommand("site", "promote")
	primary.requireCommand(standby.listMirrorArguments()...)

	standby.loseFragments()
	mirror := primary.startMirror(standby)
	requireStreams := func(t *assert.CollectT) {
		for _, path := range paths {
			require.Equal(t, []int{http.StatusOK, http.StatusOK}, []int{primary.getStatus(path), standby.getStatus(path)}, path)
		}
	}
	standby.waitUntil(requireStreams)
	mirror.kill()

	backupPath := filepath.Join(t.TempDir(), "backup")
	standby.RequireCatalogCommand(t, "backup", backupPath)
	require.Error(t, standby.deleteDuringRebuild("film", backupPath))
	standby.RestartAndWait(t, standby.ListNames(cluster.RoleController)...)
	primary.requireCommand(standby.listMirrorArguments()...)
	standby.waitUntil(requireStreams)
}

// deleteDuringRebuild leaves the controllers stopped. It returns nil, or the refusal of a standby.
func (s *site) deleteDuringRebuild(id, backupPath string) (err error) {
	for _, name := range s.ReplaceCatalog(s.t, backupPath) {
		if !slices.Contains(s.ListNames(cluster.RoleController), name) {
			require.NoError(s.t, s.Restart(name))
		}
	}
	s.waitUntil(func(t *assert.CollectT) {
		err = s.client.DeleteVideo(s.t.Context(), id)
		require.True(t, err == nil || client.HasStatus(err, http.StatusConflict), err)
	})
	return err
}

func TestStandbyRefusesTakedownsDuringARebuildWithoutABackup(t *testing.T) {
	t.Parallel()
	primary, standby := startSites(t, localcluster.Config{})
	primary.uploadPackage("film")
	primary.requireCommand(standby.listMirrorArguments()...)
	require.ErrorContains(t, standby.deleteDuringRebuild("film", ""), "this cluster is a standby")
}
