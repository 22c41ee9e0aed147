package s3bucket

import (
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

func TestDownloadChecksEveryWholeObjectChecksum(t *testing.T) {
	crc := minio.ChecksumCRC32.ChecksumBytes([]byte("content")).Encoded()
	for name, test := range map[string]struct {
		entityTag string
		header    http.Header
		isChecked bool
	}{
		"MD5 in upper case":        {"9A0364B9E99BB480DD25E1F0284C8555", nil, true},
		"no type":                  {"opaque", http.Header{"X-Amz-Checksum-Crc32": {crc}}, true},
		"full object":              {"opaque-2", http.Header{"X-Amz-Checksum-Crc32": {crc}, "X-Amz-Checksum-Type": {"FULL_OBJECT"}}, true},
		"composite by its suffix":  {"opaque", http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA==-2"}}, false},
		"composite by its type":    {"opaque", http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}, "X-Amz-Checksum-Type": {"COMPOSITE"}}, false},
		"multipart without a type": {strings.Repeat("0", 32) + "-2", http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := startBucket(t, func(writer http.ResponseWriter, request *http.Request) bool {
				maps.Copy(writer.Header(), test.header)
				writer.Header().Set("Etag", `"`+test.entityTag+`"`)
				http.ServeContent(writer, request, "", time.Unix(1e9, 0), strings.NewReader(strings.TrimPrefix(request.URL.Path, "/media/")))
				return true
			})
			_, err := bucket.ReadStart(t.Context(), discovery.File{Name: "content", Size: 7, EntityTag: test.entityTag}, 7)
			require.NoError(t, err)
			if test.isChecked {
				_, err = bucket.ReadStart(t.Context(), discovery.File{Name: "corrupt", Size: 7, EntityTag: test.entityTag}, 7)
				require.ErrorIs(t, err, errCorrupt)
			}
		})
	}
}

func TestOtherDocumentIsNoEmptyListing(t *testing.T) {
	for _, body := range []string{"<html><body>Down for maintenance</body></html>", "<Error><Code>InternalError</Code></Error>"} {
		var isSent atomic.Bool
		bucket := startBucket(t, func(writer http.ResponseWriter, _ *http.Request) bool {
			if isSent.Swap(true) {
				return false
			}
			fmt.Fprint(writer, body)
			return true
		})
		bucket.putObject("film.mp4", "", []byte("content"))
		require.Len(t, bucket.listAll(), 1)
	}
}
