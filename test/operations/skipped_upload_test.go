package operations_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func (f *fixture) testRepeatedUploadHasSameWarnings(t *testing.T) {
	archive, err := client.OpenArchive(writeFiles(t, map[string][]byte{"index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": {1}, "poster.jpg": {2}, "still.jpg": {3}}))
	require.NoError(t, err)
	content := make([]byte, archive.Size())
	_, err = archive.ReadAt(content, 0)
	require.NoError(t, err)
	uploadPackage := func(connection *client.Client) (warnings []string) {
		record, err := connection.Upload(t.Context(), "warned", bytes.NewReader(content), archive.Size(), client.UploadOptions{PublicPatterns: []string{"*.jpg"}})
		require.NoError(t, err)
		return record.Warnings
	}
	uploadPackage(f.client)
	f.requireSuccess(t, "files", "hide", "warned", "--pattern=still.jpg")
	expected := uploadPackage(f.client)
	require.NotEmpty(t, expected)
	require.Equal(t, expected, uploadPackage(f.newInterruptedClient(t, http.MethodPut, func() {})))
}
