package s3bucket

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

func TestCompositeChecksumIsVerified(t *testing.T) {
	for name, test := range map[string]struct {
		parts                             string
		isCorrupt, isIgnored, isForbidden bool
		maxLookupCount                    int32
	}{
		"uniform": {parts: "abc def gh", maxLookupCount: 1}, "single": {parts: "abc", maxLookupCount: 1},
		"irregular": {parts: "a bcdef gh", maxLookupCount: 3}, "nearly uniform": {parts: "abc de fgh", maxLookupCount: 4},
		"corrupt":             {parts: "abc def gh", isCorrupt: true, maxLookupCount: 10},
		"ignored part number": {parts: "abc def gh", isIgnored: true, maxLookupCount: 1}, "forbidden part number": {parts: "abc def gh", isForbidden: true, maxLookupCount: 1},
	} {
		for _, algorithm := range []minio.ChecksumType{minio.ChecksumCRC32, minio.ChecksumSHA256} {
			t.Run(name+" "+algorithm.String(), func(t *testing.T) {
				parts, whole := strings.Fields(test.parts), algorithm.Hasher()
				for _, part := range parts {
					whole.Write(algorithm.ChecksumBytes([]byte(part)).Raw())
				}
				file := discovery.File{Name: "film.mp4", Size: int64(len(strings.Join(parts, ""))), EntityTag: fmt.Sprint("0123-", len(parts))}
				var lookupCount atomic.Int32
				bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
					content := strings.Join(parts, "")
					if number, err := strconv.Atoi(request.URL.Query().Get("partNumber")); err == nil {
						if lookupCount.Add(1); test.isForbidden {
							writer.WriteHeader(http.StatusForbidden)
							return true
						} else if !test.isIgnored {
							content = parts[number-1]
						}
					} else if test.isCorrupt {
						content = strings.Replace(content, "e", "E", 1)
					}
					writer.Header().Set("ETag", strconv.Quote(file.EntityTag))
					writer.Header().Set("X-Amz-Checksum-Type", "COMPOSITE")
					writer.Header().Set(algorithm.Key(), fmt.Sprint(base64.StdEncoding.EncodeToString(whole.Sum(nil)), "-", len(parts)))
					http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(content))
					return true
				})
				err := bucket.DownloadFile(t.Context(), file, filepath.Join(t.TempDir(), "film"), func(int64) {})
				if test.isCorrupt {
					require.ErrorIs(t, err, errCorrupt)
				} else {
					require.NoError(t, err)
				}
				require.LessOrEqual(t, lookupCount.Load(), test.maxLookupCount)
			})
		}
	}
}
