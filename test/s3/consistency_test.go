package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestKeysAndVideosAgree(t *testing.T) {
	h := startHarness(t, 12)
	for name, test := range map[string]func(*testing.T){
		"RepeatedCalls": h.testRepeatedCalls, "CommitOptions": h.testCommitOptions, "MediaPlaylistBesideMPD": h.testMediaPlaylistBesideMPD,
		"CommitOverTrash": h.testCommitOverTrash, "WithdrawnCommit": h.testWithdrawnCommit, "DownloadAcrossMoves": h.testDownloadAcrossMoves,
		"LastPartOfTitle": h.testLastPartOfTitle, "MisplacedCommitKey": h.testMisplacedCommitKey, "ContentEncoding": h.testContentEncoding,
		"DelayedCommit": h.testDelayedCommit, "Republication": h.testRepublication, "RollbackAfterUpload": h.testRollbackAfterUpload,
		"ContinuationToken": h.testContinuationToken, "OverwrittenCompletion": h.testOverwrittenCompletion,
		"PutAndDeleteBucket": h.testPutAndDeleteBucket, "StagedDeletions": h.testStagedDeletions, "QuotaOfLiveObjects": h.testQuotaOfLiveObjects,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (h *harness) testRepeatedCalls(t *testing.T) {
	const prefix, commitBody = "vod/repeated/", `{"prefix": "vod/repeated/"}`
	sendAttempt := func(gatewayIndex int, key, method, path, body string, expectedStatus int) string {
		status, response := sendRequest(t, method, h.Gateways[gatewayIndex]+"/v1/buckets/"+path, h.Token, []byte(body), api.IdempotencyKeyHeader, key)
		require.Equal(t, expectedStatus, status, response)
		return response
	}
	objects := buildPackage(prefix, 1)
	sendAttempt(0, "discard", http.MethodDelete, "media/staged?prefix="+prefix, "", http.StatusNoContent)
	h.putObjects(t, objects)
	sendAttempt(1, "discard", http.MethodDelete, "media/staged?prefix="+prefix, "", http.StatusNoContent)
	requireObjects(t, h.endpoints[0], prefix, objects)

	for _, key := range []string{"changed", "unchanged"} {
		sendAttempt(0, key, http.MethodPost, "media/commit", commitBody, http.StatusOK)
	}
	first := h.commitPrefix(t, prefix)
	require.NoError(t, putObject(t, h.endpoints[0], prefix+"r/0.ts", []byte("uncommitted")))
	for _, key := range []string{"changed", "unchanged"} {
		require.Contains(t, sendAttempt(1, key, http.MethodPost, "media/commit", commitBody, http.StatusOK), first.Version)
		sendAttempt(1, key, http.MethodPost, "media/commit", `{"prefix": "vod/repeated/", "entry": "master.m3u8"}`, http.StatusUnprocessableEntity)
		sendAttempt(1, key, http.MethodPost, "media/commit", `{"prefix": "vod/another/"}`, http.StatusUnprocessableEntity)
	}
	current, err := h.api.GetVideo(t.Context(), "repeated")
	require.NoError(t, err)
	require.Equal(t, first.Version, current.Version)

	created := sendAttempt(0, "create", http.MethodPut, "repeated", "{}", http.StatusOK)
	sendAttempt(0, "delete", http.MethodDelete, "repeated", "", http.StatusNoContent)
	require.JSONEq(t, created, sendAttempt(1, "create", http.MethodPut, "repeated", "{}", http.StatusOK))
	sendAttempt(0, "delete-absent", http.MethodDelete, "repeated", "", http.StatusNotFound)
	sendAttempt(0, "create-again", http.MethodPut, "repeated", "{}", http.StatusOK)
	sendAttempt(1, "delete", http.MethodDelete, "repeated", "", http.StatusNoContent)
	sendAttempt(1, "delete-absent", http.MethodDelete, "repeated", "", http.StatusNotFound)
	_, err = h.api.ListStaged(t.Context(), "repeated")
	require.NoError(t, err)

	ctx := client.WithIdempotencyKey(t.Context())
	require.NoError(t, h.api.DiscardStaged(ctx, bucket, prefix))
	objects[prefix+"later"] = []byte("later")
	require.NoError(t, putObject(t, h.endpoints[0], prefix+"later", objects[prefix+"later"]))
	require.NoError(t, h.api.DiscardStaged(ctx, bucket, prefix))
	requireObjects(t, h.endpoints[1], prefix, objects)
}

func (h *harness) testCommitOptions(t *testing.T) {
	const prefix = "vod/options/"
	objects := buildPackage(prefix, 1)
	objects[prefix+"cover.jpg"], objects[prefix+"cut/0.ts"] = []byte("cover"), []byte("segment")
	objects[prefix+"cut/index.m3u8"] = objects[prefix+"r/index.m3u8"]
	h.putObjects(t, objects)
	commitWith := func(entry string, public ...string) *api.Video {
		record, err := h.api.CommitPrefix(t.Context(), bucket, api.CommitRequest{Prefix: prefix, Entry: entry, Public: public})
		require.NoError(t, err)
		return record
	}
	requireEntry := func(record *api.Video, expected string) {
		_, playlist := sendRequest(t, http.MethodGet, h.Gateways[0]+record.PlaybackPath, "", nil)
		require.Contains(t, playlist, expected)
	}
	first := commitWith("cut/index.m3u8", "cover.jpg")
	require.Equal(t, first.Version, commitWith("./cut/index.m3u8", "cover.jpg").Version)
	require.NotEqual(t, first.Version, commitWith("", "*.jpg").Version)
	require.NoError(t, putObject(t, h.endpoints[0], prefix+"poster.jpg", []byte("poster")))
	requireEntry(commitWith(""), "cut/index.m3u8")
	requireEntry(commitWith("master.m3u8"), "r/index.m3u8")
}

func (h *harness) testMediaPlaylistBesideMPD(t *testing.T) {
	const mpd = `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp4">` +
		`<Representation id="v" bandwidth="1000"><SegmentList duration="4"><Initialization sourceURL="init.mp4"/><SegmentURL media="0.m4s"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
	for index, name := range []string{"index.m3u8", "manifest.mpd"} {
		id := fmt.Sprint("both", index)
		prefix := "vod/" + id + "/"
		h.putObjects(t, map[string][]byte{
			prefix + "index.m3u8": []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"), prefix + "0.ts": []byte("segment"),
			prefix + "manifest.mpd": []byte(mpd), prefix + "init.mp4": []byte("init"), prefix + "0.m4s": []byte("segment"),
		})
		require.NotEmpty(t, h.commitPrefix(t, prefix).DASHPath)
		h.removeObject(t, prefix+name)
		h.requireNoVideo(t, id)
	}
}

// The remaining media playlist would be a valid entry.
func (h *harness) testCommitOverTrash(t *testing.T) {
	const prefix = "vod/trashed/"
	objects := buildPackage(prefix, 1)
	h.putObjects(t, objects)
	first := h.commitPrefix(t, prefix)
	h.removeObject(t, prefix+"master.m3u8")
	requireCode(t, "NoSuchKey", putObject(t, h.endpoints[1], prefix+"_COMMIT", nil))
	objects[prefix+"poster.jpg"] = []byte("poster")
	require.NoError(t, putObject(t, h.endpoints[1], prefix+"poster.jpg", objects[prefix+"poster.jpg"]))
	requireCode(t, "OperationAborted", putObject(t, h.endpoints[1], prefix+"_COMMIT", nil))
	status, _ := sendRequest(t, http.MethodGet, h.Gateways[1]+first.PlaybackPath, "", nil)
	require.Equal(t, http.StatusNotFound, status)

	require.NoError(t, putObject(t, h.endpoints[1], prefix+"master.m3u8", objects[prefix+"master.m3u8"]))
	h.commitPrefix(t, prefix)
	requireObjects(t, h.endpoints[0], prefix, objects)

	h.removeObject(t, prefix+"master.m3u8")
	require.NoError(t, h.api.DeleteVideo(t.Context(), "trashed"))
	requireObjects(t, h.endpoints[1], prefix, nil)
}

// A PUT without the end of its body holds the commit back, until the delete has been acknowledged.
func (h *harness) testWithdrawnCommit(t *testing.T) {
	const prefix = "vod/withdrawn/"
	h.putObjects(t, buildPackage(prefix, 1))
	finishPut := h.beginSlowPut(t, "/media/"+prefix+"slow")
	result := make(chan error, 1)
	go func() { result <- putObject(t, h.endpoints[0], prefix+"_COMMIT", nil) }()
	time.Sleep(arrivalDelay)
	h.removeObject(t, prefix+"master.m3u8")
	require.Equal(t, http.StatusOK, finishPut())
	requireCode(t, "OperationAborted", <-result)
	h.requireNoVideo(t, "withdrawn")
}

func (h *harness) testDownloadAcrossMoves(t *testing.T) {
	const prefix, key, chunkBytes = "vod/moved/", "vod/moved/large.bin", 1 << 20
	objects := buildPackage(prefix, 1)
	objects[key] = generateContent(7, 48*chunkBytes)
	h.putObjects(t, objects)
	for _, moveBytes := range []func(){func() { h.commitPrefix(t, prefix) }, func() { h.removeObject(t, prefix+"master.m3u8") }} {
		body, _, _, err := minio.Core{Client: h.endpoints[1]}.GetObject(t.Context(), bucket, key, minio.GetObjectOptions{})
		require.NoError(t, err)
		var content bytes.Buffer
		_, err = io.CopyN(&content, body, chunkBytes)
		require.NoError(t, err)
		moveBytes()
		time.Sleep(3 * time.Second) // The gateway learns of the removal.
		_, err = io.Copy(&content, body)
		require.NoError(t, err)
		require.True(t, bytes.Equal(objects[key], content.Bytes()))
	}
}

func (h *harness) testPutAndDeleteBucket(t *testing.T) {
	const roundCount = 12
	for _, key := range []string{"prefix/a", "unmatched", "raced.mp4"} {
		name := "raced-" + key[:5]
		require.NoError(t, h.endpoints[0].MakeBucket(t.Context(), name, minio.MakeBucketOptions{}))
		finishPut := h.beginSlowPut(t, "/"+name+"/"+key)
		startedAt := time.Now()
		require.NoError(t, h.endpoints[1].RemoveBucket(t.Context(), name))
		duration := time.Since(startedAt)
		require.Equal(t, http.StatusNotFound, finishPut(), key)

		for round := range roundCount {
			require.NoError(t, h.endpoints[0].MakeBucket(t.Context(), name, minio.MakeBucketOptions{}))
			require.Empty(t, slices.Collect(h.endpoints[0].ListObjectsIter(t.Context(), name, minio.ListObjectsOptions{})))
			var deleteErr error
			var group sync.WaitGroup
			group.Go(func() { deleteErr = h.endpoints[1].RemoveBucket(t.Context(), name) })
			time.Sleep(duration * time.Duration(round) / (2 * roundCount))
			status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/"+name+"/"+key, h.Token, buildArchive(t))
			group.Wait()
			if status == http.StatusOK {
				requireCode(t, "BucketNotEmpty", deleteErr)
				require.NoError(t, h.endpoints[1].RemoveObject(t.Context(), name, key, minio.RemoveObjectOptions{}))
			}
		}
	}
}

func (h *harness) testStagedDeletions(t *testing.T) {
	const prefix = "vod/deletions/"
	objects := buildPackage(prefix, 2)
	h.putObjects(t, objects)
	h.commitPrefix(t, prefix)
	h.removeObject(t, prefix+"empty")
	h.removeObject(t, prefix+"r/1.ts")
	for startedAt := time.Now(); time.Since(startedAt) < 8*time.Second; time.Sleep(pollInterval) { // A compaction follows after 5 s.
		prefixes, err := h.api.ListStaged(t.Context(), bucket)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(prefixes, func(listed api.StagedPrefix) bool { return listed.Prefix == prefix && listed.ChangeCount == 2 }), prefixes)
	}
}

// The refusal in the second bucket shows that the gateway has measured the first.
func (h *harness) testQuotaOfLiveObjects(t *testing.T) {
	const quotaBytes = 5000
	putInto := func(name, key string, size int) int {
		status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/"+name+"/"+key, h.Token, make([]byte, size))
		return status
	}
	sizesByBucket := map[string][]int{"1-overwritten": slices.Repeat([]int{quotaBytes / 2}, 6), "2-single": {2 * quotaBytes}}
	for _, name := range slices.Sorted(maps.Keys(sizesByBucket)) {
		_, err := h.api.PutBucket(t.Context(), name, api.BucketSettings{MaxStagedBytes: quotaBytes})
		require.NoError(t, err)
		for _, size := range sizesByBucket[name] {
			require.Equal(t, http.StatusOK, putInto(name, "a/b", size))
		}
	}
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.Equal(collect, http.StatusForbidden, putInto("2-single", "unmatched", 0))
	}, waitTimeout, pollInterval)
	require.Equal(t, http.StatusOK, putInto("1-overwritten", "a/b", 1))
}

func (h *harness) testContinuationToken(t *testing.T) {
	const prefix = "vod/paged/"
	var keys []string
	for _, name := range []string{"\x1bnotes", " +", "%41", "0.ts", "z", "\uffff", "\U00010000"} {
		keys = append(keys, prefix+name)
		_, err := h.endpoints[0].PutObject(t.Context(), bucket, prefix+name, http.NoBody, 0, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
	var listed []string
	for page := (minio.ListBucketV2Result{IsTruncated: true}); page.IsTruncated && len(listed) <= len(keys); {
		var err error
		page, err = minio.Core{Client: h.endpoints[1]}.ListObjectsV2(bucket, prefix, "", page.NextContinuationToken, "", 1)
		require.NoError(t, err)
		require.Len(t, page.Contents, 1)
		listed = append(listed, page.Contents[0].Key)
	}
	require.Equal(t, keys, listed)
}

// The PUTs share the completion's pack, or follow it at once.
func (h *harness) testOverwrittenCompletion(t *testing.T) {
	const key, writerCount, roundCount = "vod/overwritten/a", 4, 8
	var isDone atomic.Bool
	var writers sync.WaitGroup
	defer writers.Wait()
	defer isDone.Store(true)
	for range writerCount {
		writers.Go(func() {
			for !isDone.Load() {
				assert.NoError(t, putObject(t, h.endpoints[0], key, []byte("put")))
			}
		})
	}
	endpoint := minio.Core{Client: h.endpoints[0]}
	for range roundCount {
		uploadID, err := endpoint.NewMultipartUpload(t.Context(), bucket, key, minio.PutObjectOptions{})
		require.NoError(t, err)
		part, err := endpoint.PutObjectPart(t.Context(), bucket, key, uploadID, 1, bytes.NewReader([]byte("part")), 4, minio.PutObjectPartOptions{})
		require.NoError(t, err)
		_, err = endpoint.CompleteMultipartUpload(t.Context(), bucket, key, uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, minio.PutObjectOptions{})
		require.NoError(t, err)
	}
}

func TestRemovalsNeedNoFreeSpace(t *testing.T) {
	h := startHarness(t, 12)
	h.putObjects(t, buildPackage("vod/committed/", 1))
	h.commitPrefix(t, "vod/committed/")
	h.putObjects(t, map[string][]byte{"vod/discarded/a": []byte("a"), "vod/deleted/a": []byte("a")})
	endpoint := minio.Core{Client: h.endpoints[0]}
	uploadID, err := endpoint.NewMultipartUpload(t.Context(), bucket, "vod/aborted/a", minio.PutObjectOptions{})
	require.NoError(t, err)
	names := h.ListNames(cluster.RoleStorage)
	for _, name := range names {
		h.Kill(name)
		h.GetProcess(name).Arguments = slices.Concat(h.GetProcess(name).Arguments, []string{"--reserve-bytes", "1PB"})
	}
	h.RestartAndWait(t, names...)
	status, body := sendRequest(t, http.MethodPut, h.Gateways[0]+"/v1/videos/refused", h.Token, buildArchive(t))
	require.Equal(t, http.StatusServiceUnavailable, status, body)

	require.NoError(t, h.api.DiscardStaged(t.Context(), bucket, "vod/discarded/"))
	require.NoError(t, endpoint.AbortMultipartUpload(t.Context(), bucket, "vod/aborted/a", uploadID))
	for failure := range endpoint.RemoveObjects(t.Context(), bucket, h.endpoints[0].ListObjects(t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}), minio.RemoveObjectsOptions{}) {
		require.NoError(t, failure.Err)
	}
	h.requireNoVideo(t, "committed")
	require.NoError(t, h.api.DeleteBucket(t.Context(), bucket))
}

// arrivalDelay lets a request reach its handler.
const arrivalDelay = 2 * time.Second

// beginSlowPut sends gateway 0 a playable file without the end of its body. finish returns the status.
func (h *harness) beginSlowPut(t *testing.T, path string) (finish func() int) {
	reader, writer := io.Pipe()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, h.S3Endpoints[0]+path, io.MultiReader(bytes.NewReader(buildArchive(t)), reader))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+h.Token)
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
			status <- response.StatusCode
			assert.NoError(t, response.Body.Close())
		}
	}()
	time.Sleep(arrivalDelay)
	return func() int {
		require.NoError(t, writer.Close())
		return <-status
	}
}

func (h *harness) testRollbackAfterUpload(t *testing.T) {
	const prefix = "vod/rollback/"
	objects := buildPackage(prefix, 1)
	h.putObjects(t, objects)
	first := h.commitPrefix(t, prefix)
	h.removeObject(t, prefix+"empty")
	status, body := sendRequest(t, http.MethodPut, h.Gateways[0]+"/v1/videos/rollback", h.Token, buildArchive(t))
	require.Equal(t, http.StatusCreated, status, body)
	h.requireSuccess(t, http.MethodPost, "/v1/videos/rollback/versions/"+first.Version+"/rollback")
	requireObjects(t, h.endpoints[0], prefix, objects)

	h.removeObject(t, prefix+"empty")
	h.requireSuccess(t, http.MethodPost, "/v1/videos/rollback/versions/"+first.Version+"/rollback")
	require.Len(t, listObjects(t, h.endpoints[0], prefix), len(objects)-1, "a rollback to the current version changes nothing")
}

func TestKeysOutlastTheEntryWithoutTrash(t *testing.T) {
	h := startHarness(t, 12, "--trash-retention=0")
	for id, endKeys := range map[string]func(t *testing.T, prefix string, remaining map[string][]byte){
		"moved": func(t *testing.T, prefix string, remaining map[string][]byte) {
			for key := range remaining {
				requireObjects(t, h.endpoints[1], prefix, remaining)
				h.removeObject(t, key)
				delete(remaining, key)
			}
		},
		"deleted": func(t *testing.T, prefix string, _ map[string][]byte) {
			h.requireSuccess(t, http.MethodDelete, "/v1/videos/deleted")
			require.Empty(t, listObjects(t, h.endpoints[1], prefix))
		},
		"restored": func(t *testing.T, prefix string, _ map[string][]byte) {
			objects := buildPackage(prefix, 1)
			require.NoError(t, putObject(t, h.endpoints[0], prefix+"master.m3u8", objects[prefix+"master.m3u8"]))
			h.commitPrefix(t, prefix)
			requireObjects(t, h.endpoints[1], prefix, objects)
		},
	} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			prefix := "vod/" + id + "/"
			objects := buildPackage(prefix, 1)
			h.putObjects(t, objects)
			deleted := h.commitPrefix(t, prefix)
			h.removeObject(t, prefix+"master.m3u8")
			h.requireNoVideo(t, id)
			delete(objects, prefix+"master.m3u8")
			requireObjects(t, h.endpoints[0], prefix, objects)
			endKeys(t, prefix, objects)
			status, trash := sendRequest(t, http.MethodGet, h.Gateways[0]+"/v1/trash?id="+id, h.Token, nil)
			require.Equal(t, http.StatusOK, status)
			require.NotContains(t, trash, deleted.Version, "the version has outlasted its keys")
		})
	}
}
