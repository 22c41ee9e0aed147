package s3_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestEndpoint(t *testing.T) {
	h := startHarness(t, 12)
	for name, test := range map[string]func(*testing.T){
		"Prefix": h.testPrefix, "SingleFile": h.testSingleFile, "Access": h.testAccess, "BadBodies": h.testBadBodies,
		"Listing": h.testListing, "Quota": h.testQuota, "FFmpeg": h.testFFmpeg, "DeleteDuringCommit": h.testDeleteDuringCommit, "Revocation": h.testRevocation,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (h *harness) testPrefix(t *testing.T) {
	const prefix, lastKey = "vod/pilot/", "vod/pilot/r/3.ts"
	objects, writer, reader := buildPackage(prefix, 12), h.endpoints[0], h.endpoints[1]
	for key, content := range objects {
		if key != lastKey {
			require.NoError(t, putObject(t, writer, key, content))
		}
	}
	_, err := h.api.CommitPrefix(t.Context(), bucket, api.CommitRequest{Prefix: prefix})
	require.ErrorContains(t, err, "3.ts")
	require.NoError(t, putObject(t, reader, lastKey, objects[lastKey]))
	requireObjects(t, reader, prefix, objects)
	h.requireNoVideo(t, "pilot")

	staged, first := listObjects(t, reader, prefix), h.commitPrefix(t, prefix)
	require.Equal(t, first.Version, h.commitPrefix(t, prefix).Version)
	require.Equal(t, staged, listObjects(t, reader, prefix))
	requireObjects(t, reader, prefix, objects)
	described, err := reader.StatObject(t.Context(), bucket, lastKey, minio.StatObjectOptions{})
	require.NoError(t, err)
	require.Equal(t, lastKey, described.UserMetadata["Key"])
	var options minio.GetObjectOptions
	require.NoError(t, options.SetRange(100, 199))
	content, err := readObject(t, reader, lastKey, options)
	require.NoError(t, err)
	require.Equal(t, objects[lastKey][100:200], content)
	status, _ := sendRequest(t, http.MethodGet, h.Gateways[1]+first.PlaybackPath, "", nil)
	require.Equal(t, http.StatusOK, status)

	// Later changes are staged until they are discarded or committed.
	require.NoError(t, putObject(t, writer, lastKey, []byte("discarded")))
	require.NoError(t, h.api.DiscardStaged(t.Context(), bucket, prefix))
	requireObjects(t, reader, prefix, objects)
	objects[lastKey] = generateContent(99, 30_000)
	delete(objects, prefix+"empty")
	require.NoError(t, putObject(t, writer, lastKey, objects[lastKey]))
	require.NoError(t, writer.RemoveObject(t.Context(), bucket, prefix+"empty", minio.RemoveObjectOptions{}))
	prefixes, err := h.api.ListStaged(t.Context(), bucket)
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(prefixes, func(listed api.StagedPrefix) bool {
		return listed.VideoID == "pilot" && listed.ChangeCount == 2 && listed.Size == 30_000
	}), prefixes)
	require.NoError(t, putObject(t, reader, prefix+"_COMMIT", nil))
	second, err := h.api.GetVideo(t.Context(), "pilot")
	require.NoError(t, err)
	require.NotEqual(t, first.Version, second.Version)
	requireObjects(t, writer, prefix, objects)

	require.NoError(t, h.api.DeleteVideo(t.Context(), "pilot"))
	requireObjects(t, writer, prefix, nil)
	_, err = h.api.UndeleteVideo(t.Context(), "pilot", "")
	require.NoError(t, err)
	requireObjects(t, writer, prefix, objects)
	require.NoError(t, reader.RemoveObject(t.Context(), bucket, prefix+"master.m3u8", minio.RemoveObjectOptions{}))
	h.requireNoVideo(t, "pilot")
	delete(objects, prefix+"master.m3u8")
	requireObjects(t, writer, prefix, objects)

	for _, path := range []string{"/v1/videos", "/v1/videos?prefix=.", "/v1/search?text=media", "/v1/changes", "/v1/trash", "/v1/retained-versions"} {
		status, body := sendRequest(t, http.MethodGet, h.Gateways[0]+path, h.Token, nil)
		require.Equal(t, http.StatusOK, status, body)
		require.NotContains(t, body, `id":".`, path)
	}
}

func (h *harness) testSingleFile(t *testing.T) {
	const key, partBytes = "files/film.mp4", 5 << 20
	requireCode(t, "InvalidRequest", putObject(t, h.endpoints[0], key, []byte("no video")))
	requireCode(t, "InvalidRequest", putObject(t, h.endpoints[0], "files/a film.mp4", media.GenerateDemo()))
	require.NoError(t, putObject(t, h.endpoints[0], key, media.GenerateDemo()))
	requireObjects(t, h.endpoints[1], key, map[string][]byte{key: media.GenerateDemo()})

	film := slices.Concat(media.GenerateDemo(), []byte{0, 0x60, 0, 8}, []byte("free"), generateContent(1, 6<<20))
	for _, key := range []string{key, "vod/parts/film.mp4"} {
		first, second := minio.Core{Client: h.endpoints[0]}, minio.Core{Client: h.endpoints[1]}
		uploadID, err := first.NewMultipartUpload(t.Context(), bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		putPart := func(endpoint minio.Core, number int, content []byte) minio.CompletePart {
			part, err := endpoint.PutObjectPart(t.Context(), bucket, key, uploadID, number, bytes.NewReader(content), int64(len(content)), minio.PutObjectPartOptions{})
			require.NoError(t, err)
			return minio.CompletePart{PartNumber: number, ETag: part.ETag}
		}
		last, replaced := putPart(second, 2, film[partBytes:]), putPart(first, 1, []byte("replaced"))
		parts := []minio.CompletePart{putPart(first, 1, film[:partBytes]), last}
		_, err = second.CompleteMultipartUpload(t.Context(), bucket, key, uploadID, []minio.CompletePart{replaced, last}, minio.PutObjectOptions{})
		requireCode(t, "InvalidPart", err)
		for _, endpoint := range []minio.Core{second, first} { // The second call is a retry.
			_, err = endpoint.CompleteMultipartUpload(t.Context(), bucket, key, uploadID, parts, minio.PutObjectOptions{})
			require.NoError(t, err)
		}
		requireObjects(t, h.endpoints[0], key, map[string][]byte{key: film})
	}
	record, err := h.api.GetVideo(t.Context(), "film")
	require.NoError(t, err)
	require.EqualValues(t, len(film), record.Size)

	_, err = h.endpoints[0].CopyObject(t.Context(), minio.CopyDestOptions{Bucket: bucket, Object: "files/copy.mp4"}, minio.CopySrcOptions{Bucket: bucket, Object: key})
	require.NoError(t, err)
	copied, err := h.api.GetVideo(t.Context(), "copy")
	require.NoError(t, err)
	require.Equal(t, record.SHA256, copied.SHA256)
	require.NoError(t, h.endpoints[1].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
	h.requireNoVideo(t, "film")
}

func (h *harness) testAccess(t *testing.T) {
	const key = "files/access.mp4"
	require.NoError(t, putObject(t, h.endpoints[0], key, media.GenerateDemo()))
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	endpoints := map[string]*minio.Client{"wrong": h.connect(t, 0, "wrong")}
	for _, scope := range []string{"links", "upload", "download", "delete"} {
		token, err := loaded.AddScopedToken(scope+"-service", []string{scope})
		require.NoError(t, err)
		endpoints[scope] = h.connect(t, 0, token)
	}
	require.Eventually(t, func() bool {
		_, err := endpoints["delete"].ListBuckets(t.Context())
		return err == nil
	}, waitTimeout, pollInterval)
	for _, call := range []struct {
		scope string
		run   func(*minio.Client) error
	}{
		{"upload", func(endpoint *minio.Client) error { return putObject(t, endpoint, "vod/access/a", nil) }},
		{"download", func(endpoint *minio.Client) error {
			_, err := readObject(t, endpoint, key, minio.GetObjectOptions{})
			return err
		}},
		{"delete", func(endpoint *minio.Client) error {
			return endpoint.RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{})
		}},
	} {
		for scope, endpoint := range endpoints {
			if scope != call.scope {
				err := call.run(endpoint)
				require.Equal(t, http.StatusForbidden, minio.ToErrorResponse(err).StatusCode, "%s with the scope %s: %v", call.scope, scope, err)
			}
		}
		require.NoError(t, call.run(endpoints[call.scope]))
	}

	url := h.S3Endpoints[0] + "/media/vod/access/a"
	presigned, err := endpoints["upload"].PresignedPutObject(t.Context(), bucket, "vod/access/a", time.Hour)
	require.NoError(t, err)
	for _, example := range []struct {
		method, url, token string
		status             int
	}{
		{http.MethodPut, url, h.Token, http.StatusOK}, {http.MethodPut, presigned.String(), "", http.StatusOK},
		{http.MethodPut, url, "", http.StatusForbidden}, {http.MethodPut, url, "wrong", http.StatusForbidden},
		{http.MethodGet, url, "", http.StatusForbidden}, {http.MethodDelete, url, "", http.StatusForbidden},
		{http.MethodGet, h.S3Endpoints[0] + "/media", "", http.StatusForbidden}, {http.MethodGet, h.S3Endpoints[0], "", http.StatusForbidden},
		{http.MethodPut, strings.Replace(presigned.String(), "access/a", "access/b", 1), "", http.StatusForbidden},
	} {
		status, body := sendRequest(t, example.method, example.url, example.token, nil)
		require.Equal(t, example.status, status, "%+v: %s", example, body)
	}
	requireCode(t, "NotImplemented", h.endpoints[0].EnableVersioning(t.Context(), bucket))
}

func (h *harness) testRevocation(t *testing.T) {
	const key, size = "vod/revoked/a", 40 << 20
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	token, err := loaded.AddScopedToken("revoked", []string{"download"})
	require.NoError(t, err)
	_, err = h.endpoints[1].PutObject(t.Context(), bucket, key, bytes.NewReader(make([]byte, size)), size, minio.PutObjectOptions{})
	require.NoError(t, err)
	endpoint := minio.Core{Client: h.connect(t, 1, token)}
	waitForAccess := func(expected bool) {
		require.Eventually(t, func() bool {
			_, err := endpoint.ListBuckets(t.Context())
			return (err == nil) == expected
		}, waitTimeout, pollInterval)
	}
	waitForAccess(true)
	requireCode(t, "AccessDenied", endpoint.RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
	log, err := os.ReadFile(h.GetLogPath("gateway-1"))
	require.NoError(t, err)
	require.Contains(t, string(log), `"status":403,"token":"revoked","method":"DELETE","path":"/media/vod/revoked/a"`)

	body, _, _, err := endpoint.GetObject(t.Context(), bucket, key, minio.GetObjectOptions{})
	require.NoError(t, err)
	defer body.Close()
	require.NoError(t, loaded.RevokeScopedToken("revoked"))
	waitForAccess(false)
	time.Sleep(time.Second)
	_, err = io.Copy(io.Discard, body)
	require.Error(t, err)
}

// testDeleteDuringCommit spreads the delete of the entry over the duration of a first commit.
func (h *harness) testDeleteDuringCommit(t *testing.T) {
	const roundCount = 10
	var duration time.Duration
	for round := range roundCount {
		id := fmt.Sprint("raced", round)
		prefix, isDone := "vod/"+id+"/", make(chan struct{})
		for key, content := range buildPackage(prefix, 1) {
			require.NoError(t, putObject(t, h.endpoints[0], key, content))
		}
		startedAt := time.Now()
		go func() {
			defer close(isDone)
			err := putObject(t, h.endpoints[0], prefix+"_COMMIT", nil) // It is refused if the delete comes first.
			assert.Less(t, minio.ToErrorResponse(err).StatusCode, http.StatusInternalServerError, err)
		}()
		if round == 0 {
			<-isDone
			duration = time.Since(startedAt)
		}
		time.Sleep(duration * time.Duration(round) / (roundCount + 2))
		keys := make(chan minio.ObjectInfo, 2)
		keys <- minio.ObjectInfo{Key: prefix + "master.m3u8"}
		keys <- minio.ObjectInfo{Key: prefix + "r/index.m3u8"}
		close(keys)
		for failure := range h.endpoints[1].RemoveObjects(t.Context(), bucket, keys, minio.RemoveObjectsOptions{}) {
			require.NoError(t, failure.Err)
		}
		<-isDone
		h.requireNoVideo(t, id)
	}
}

func (h *harness) testBadBodies(t *testing.T) {
	large := strings.Repeat("x", 20_000)
	for _, rest := range []string{"Content-Length: 30000\r\n\r\n" + large, "Transfer-Encoding: chunked\r\n\r\n4e20\r\n" + large + "\r\n", "Transfer-Encoding: chunked\r\n\r\n"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(h.S3Endpoints[0], "http://"))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "PUT /media/vod/bad/a HTTP/1.1\r\nHost: s3\r\nAuthorization: Bearer %s\r\n%s", h.Token, rest)
		require.NoError(t, err)
		require.NoError(t, connection.(*net.TCPConn).CloseWrite())
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, "400")
		require.NoError(t, connection.Close())
	}
	for _, checksum := range [][2]string{{"X-Amz-Checksum-Crc32", "AAAAAA=="}, {"Content-Md5", "AAAAAAAAAAAAAAAAAAAAAA=="}} {
		header := http.Header{checksum[0]: {checksum[1]}}
		url, err := h.endpoints[0].PresignHeader(t.Context(), http.MethodPut, bucket, "vod/bad/a", time.Hour, nil, header)
		require.NoError(t, err)
		_, body := sendRequest(t, http.MethodPut, url.String(), "", []byte(large), checksum[:]...)
		require.Contains(t, body, "BadDigest")
	}
	requireObjects(t, h.endpoints[1], "vod/bad/", nil)
}

// testListing compares every page of a bucket with the default rules to the definition of a listing.
func (h *harness) testListing(t *testing.T) {
	endpoint, keys := minio.Core{Client: h.endpoints[0]}, []string{"a", "a b/c", "a-1/x", "a.1/x", "a/", "a/b/c", "a/b/d", "a/e", "a0/x", "é/x"}
	for index := range 40 {
		keys = append(keys, fmt.Sprintf("b-%02d/x", index))
	}
	require.NoError(t, endpoint.MakeBucket(t.Context(), "listing", minio.MakeBucketOptions{}))
	for _, key := range keys {
		status, body := sendRequest(t, http.MethodPut, h.S3Endpoints[1]+"/listing/"+key, h.Token, nil)
		require.Equal(t, http.StatusOK, status, body)
	}
	for _, query := range [][2]string{{}, {"", "/"}, {"", "-"}, {"a", "/"}, {"a/", "/"}, {"a/b", ""}, {"a ", ""}, {"b-3", "/"}, {"a", "x"}} {
		expected := map[string]bool{}
		for _, key := range keys {
			if rest, hasPrefix := strings.CutPrefix(key, query[0]); hasPrefix && query[1] != "" {
				expected[query[0]+strings.SplitAfter(rest, query[1])[0]] = true
			} else if hasPrefix {
				expected[key] = true
			}
		}
		for _, limit := range []int{3, 1000} {
			var actual []string
			for page := (minio.ListBucketV2Result{IsTruncated: true}); page.IsTruncated; {
				var err error
				page, err = endpoint.ListObjectsV2("listing", query[0], "", page.NextContinuationToken, query[1], limit)
				require.NoError(t, err)
				first := len(actual)
				for _, object := range page.Contents {
					actual = append(actual, object.Key)
				}
				for _, common := range page.CommonPrefixes {
					actual = append(actual, common.Prefix)
				}
				slices.Sort(actual[first:])
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), actual, "%q", query)
		}
	}
	require.True(t, client.HasStatus(h.api.DeleteBucket(t.Context(), "listing"), http.StatusConflict))
	for failure := range endpoint.RemoveObjects(t.Context(), "listing", h.endpoints[0].ListObjects(t.Context(), "listing", minio.ListObjectsOptions{Recursive: true}), minio.RemoveObjectsOptions{}) {
		require.NoError(t, failure.Err)
	}
	require.NoError(t, endpoint.RemoveBucket(t.Context(), "listing"))
}

func (h *harness) testQuota(t *testing.T) {
	_, err := h.api.PutBucket(t.Context(), "quota", api.BucketSettings{MaxStagedBytes: 1000})
	require.NoError(t, err)
	waitForStatus := func(expected int, size int) {
		for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
			status, body := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/quota/a/b", h.Token, make([]byte, size))
			if status == expected {
				return
			}
			require.True(t, time.Now().Before(deadline), body)
		}
	}
	waitForStatus(http.StatusForbidden, 2000)
	require.NoError(t, h.api.DiscardStaged(t.Context(), "quota", "a/"))
	waitForStatus(http.StatusOK, 0)
}

// testFFmpeg rewrites a playlist after each segment, without waiting for any response.
func (h *harness) testFFmpeg(t *testing.T) {
	input := filepath.Join(t.TempDir(), "demo.mp4")
	require.NoError(t, os.WriteFile(input, media.GenerateDemo(), 0o600))
	output, err := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), "-stream_loop", "3", "-i", input, "-c", "copy", "-f", "hls", "-hls_time", "1", "-hls_list_size", "0",
		"-method", "PUT", "-headers", "Authorization: Bearer "+h.Token+"\r\n", h.S3Endpoints[0]+"/media/vod/encoded/index.m3u8").CombinedOutput()
	require.NoError(t, err, "%s", output)
	// A new connection is ordered after those of ffmpeg.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, h.S3Endpoints[0]+"/media/vod/encoded/_COMMIT", nil)
	require.NoError(t, err)
	request.SetBasicAuth("", h.Token)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.NoError(t, h.endpoints[1].RemoveObject(t.Context(), bucket, "vod/encoded/index.m3u8", minio.RemoveObjectOptions{}))
	h.requireNoVideo(t, "encoded")
}
