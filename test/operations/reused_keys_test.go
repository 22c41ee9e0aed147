package operations_test

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestReusedIdempotencyKeyRefusesAnotherBody(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	f.uploadSynthetic(t, "files")
	for name, sendWrite := range map[string]func(ctx context.Context, seed byte) error{
		"Upload": func(ctx context.Context, seed byte) error {
			source := bytes.NewReader(generateClip(seed))
			_, err := f.client.Upload(ctx, "put", source, source.Size(), client.UploadOptions{})
			return err
		},
		"UploadResumable": func(ctx context.Context, seed byte) error {
			source := bytes.NewReader(generateClip(seed))
			_, err := f.client.UploadResumable(ctx, "tus", source, source.Size(), client.ResumableOptions{})
			return err
		},
		"UploadTrack": func(ctx context.Context, seed byte) error {
			source := bytes.NewReader(generateClip(seed))
			_, err := f.client.UploadTrack(ctx, "title", "main.mp4", source, source.Size(), client.TrackOptions{Replace: true})
			return err
		},
		"SetPublicFiles": func(ctx context.Context, seed byte) error {
			return f.client.SetPublicFiles(ctx, "files", []string{string('a' + seed)}, client.Precondition{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := client.WithIdempotencyKey(t.Context())
			require.NoError(t, sendWrite(ctx, 0))
			err := sendWrite(ctx, 1)
			require.True(t, client.HasStatus(err, http.StatusUnprocessableEntity), "error: %v", err)
			require.NoError(t, sendWrite(ctx, 0))
		})
	}
}
