package s3bucket

import (
	"bytes"
	"crypto/md5" //nolint:gosec // S3 defines the ETag with MD5.
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

func TestMultipartEntityTagIsVerified(t *testing.T) {
	for name, test := range map[string]struct {
		partBytes                           int
		isOpaque, ignoresPartNumber         bool
		corruptCount, expectedDownloadCount int32
	}{
		"intact":                {partBytes: 7, expectedDownloadCount: 1},
		"corrupt once":          {partBytes: 7, corruptCount: 1, expectedDownloadCount: 2},
		"always corrupt":        {partBytes: 7, corruptCount: minAttemptCount, expectedDownloadCount: minAttemptCount},
		"opaque":                {partBytes: 7, isOpaque: true, expectedDownloadCount: 2},
		"opaque and corrupt":    {partBytes: 7, isOpaque: true, corruptCount: 1, expectedDownloadCount: 3},
		"guessed part size":     {partBytes: 5 << 20, ignoresPartNumber: true, expectedDownloadCount: 1},
		"unknown parts corrupt": {partBytes: 7, ignoresPartNumber: true, corruptCount: 1, expectedDownloadCount: 3},
	} {
		t.Run(name, func(t *testing.T) {
			content, digests := bytes.Repeat([]byte("x"), 2*test.partBytes+3), md5.New() //nolint:gosec // See the import.
			parts := slices.Collect(slices.Chunk(content, test.partBytes))
			for _, part := range parts {
				if digest := md5.Sum(part); !test.isOpaque { //nolint:gosec // See the import.
					digests.Write(digest[:])
				}
			}
			file := discovery.File{Name: "film.mp4", Size: int64(len(content)), EntityTag: fmt.Sprintf("%x-%d", digests.Sum(nil), len(parts))}
			var downloadCount atomic.Int32
			bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
				body := bytes.Clone(content)
				if number, err := strconv.Atoi(request.URL.Query().Get("partNumber")); err == nil && !test.ignoresPartNumber {
					body = parts[number-1]
				} else if err != nil && downloadCount.Add(1) <= test.corruptCount {
					body[downloadCount.Load()] ^= 1
				}
				writer.Header().Set("ETag", strconv.Quote(file.EntityTag))
				http.ServeContent(writer, request, "", time.Unix(1, 0), bytes.NewReader(body))
				return true
			})
			path := filepath.Join(t.TempDir(), "film")
			err := bucket.DownloadFile(t.Context(), file, path, func(int64) {})
			require.Equal(t, test.expectedDownloadCount, downloadCount.Load())
			if test.corruptCount == minAttemptCount {
				require.ErrorIs(t, err, errCorrupt)
				return
			}
			require.NoError(t, err)
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(content, stored))
		})
	}
}
