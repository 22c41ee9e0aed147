package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

func TestUploadFindsTheHidesOfAnEarlierRelease(t *testing.T) {
	for _, isEarlierRelease := range []bool{true, false} {
		v, paths := newEditedVideo(t), []string{"cast.jpg", "notes.txt", "poster.jpg"}
		v.uploadVersion(paths, "*.jpg")
		v.isUpgrading = isEarlierRelease
		require.NoError(t, v.hideFiles("poster.jpg"))
		v.isUpgrading = false
		v.uploadVersion(paths)
		selected, err := video.ParsePublicFiles([]string{"*.jpg"})
		require.NoError(t, err)
		require.NoError(t, v.runEdit(func(ctx context.Context, editor *fileEditor) error {
			require.Equal(t, map[bool][]string{true: {"poster.jpg"}}[isEarlierRelease], editor.listEarlierHides(ctx, selected))
			return nil
		}))
	}
}

func TestMarkingFilesEndsWithItsRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	files := packageFiles{unreferenced: []api.UnreferencedFile{{Path: "poster.jpg"}}}
	require.ErrorIs(t, files.applyPatterns(ctx, []string{"*"}, &video.DenyList{}), context.Canceled)
	require.False(t, files.unreferenced[0].Public)
}
