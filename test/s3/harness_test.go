// Package s3_test uses the S3 endpoint of a multi-process cluster with minio-go and ffmpeg.
package s3_test

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	bucket       = "media"
	waitTimeout  = 90 * time.Second
	pollInterval = 200 * time.Millisecond
)

type harness struct {
	*testcluster.Cluster
	api *client.Client
	// endpoints has a client of each gateway.
	endpoints []*minio.Client
}

func startHarness(t *testing.T, storageNodeCount int, gatewayFlags ...string) *harness {
	testcluster.SetParentParallel(t)
	flags := map[cluster.Role][]string{cluster.RoleGateway: gatewayFlags}
	h := &harness{Cluster: testcluster.Start(t, localcluster.Config{StorageNodes: storageNodeCount, Gateways: 2, ShardCount: 2, ServesS3: true, ExtraFlags: flags})}
	var err error
	h.api, err = h.NewClient()
	require.NoError(t, err)
	_, err = h.api.PutBucket(t.Context(), bucket, api.BucketSettings{Rules: []string{"vod/{id}/", "files/{id}.mp4"}})
	require.NoError(t, err)
	h.endpoints = []*minio.Client{h.connect(t, 0, h.Token), h.connect(t, 1, h.Token)}
	return h
}

func (h *harness) connect(t *testing.T, gatewayIndex int, token string) *minio.Client {
	owner, err := client.New(client.Config{Gateways: h.Gateways, Token: token})
	require.NoError(t, err)
	id, secret := owner.GetS3Keys()
	endpoint, err := minio.New(strings.TrimPrefix(h.S3Endpoints[gatewayIndex], "http://"), &minio.Options{
		Creds: miniocredentials.NewStaticV4(id, secret, ""), Region: "us-east-1", MaxRetries: 1,
	})
	require.NoError(t, err)
	return endpoint
}

func generateContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content)
	return content
}

// buildPackage returns the objects of an HLS package by key.
func buildPackage(prefix string, segmentCount int) map[string][]byte {
	objects := map[string][]byte{prefix + "master.m3u8": []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=100000\nr/index.m3u8\n"), prefix + "empty": {}}
	playlist := "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n"
	for index := range segmentCount {
		playlist += fmt.Sprintf("#EXTINF:4.0,\n%d.ts\n", index)
		objects[fmt.Sprintf("%sr/%d.ts", prefix, index)] = generateContent(index, 20_000+index)
	}
	objects[prefix+"r/index.m3u8"] = []byte(playlist + "#EXT-X-ENDLIST\n")
	return objects
}

func putObject(t *testing.T, endpoint *minio.Client, key string, content []byte) error {
	_, err := endpoint.PutObject(t.Context(), bucket, key, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{UserMetadata: map[string]string{"Key": key}})
	return err
}

func (h *harness) putObjects(t *testing.T, objects map[string][]byte) {
	var group errgroup.Group
	for key, content := range objects {
		group.Go(func() error { return putObject(t, h.endpoints[0], key, content) })
	}
	require.NoError(t, group.Wait())
}

func (h *harness) removeObject(t *testing.T, key string) {
	t.Helper()
	require.NoError(t, h.endpoints[0].RemoveObject(t.Context(), bucket, key, minio.RemoveObjectOptions{}))
}

// requireSuccess calls the API without a body.
func (h *harness) requireSuccess(t *testing.T, method, path string) {
	t.Helper()
	status, body := sendRequest(t, method, h.Gateways[0]+path, h.Token, nil)
	require.Less(t, status, http.StatusMultipleChoices, body)
}

func readObject(t *testing.T, endpoint *minio.Client, key string, options minio.GetObjectOptions) ([]byte, error) {
	body, _, _, err := minio.Core{Client: endpoint}.GetObject(t.Context(), bucket, key, options)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func listObjects(t *testing.T, endpoint *minio.Client, prefix string) (objects []minio.ObjectInfo) {
	for object := range endpoint.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, MaxKeys: 7}) {
		require.NoError(t, object.Err)
		objects = append(objects, object)
	}
	return objects
}

func requireObjects(t *testing.T, endpoint *minio.Client, prefix string, expected map[string][]byte) {
	t.Helper()
	listed := listObjects(t, endpoint, prefix)
	require.Len(t, listed, len(expected))
	for _, object := range listed {
		content, err := readObject(t, endpoint, object.Key, minio.GetObjectOptions{})
		require.NoError(t, err, object.Key)
		require.True(t, bytes.Equal(expected[object.Key], content), "content of %s", object.Key)
	}
}

func requireCode(t *testing.T, expected string, err error) {
	t.Helper()
	require.Equal(t, expected, minio.ToErrorResponse(err).Code, err)
}

func (h *harness) commitPrefix(t *testing.T, prefix string) *api.Video {
	t.Helper()
	record, err := h.api.CommitPrefix(t.Context(), bucket, api.CommitRequest{Prefix: prefix})
	require.NoError(t, err)
	return record
}

func (h *harness) requireNoVideo(t *testing.T, id string) {
	t.Helper()
	_, err := h.api.GetVideo(t.Context(), id)
	require.True(t, client.HasStatus(err, http.StatusNotFound), err)
}

// sendRequest returns the status and body. An empty token is omitted.
func sendRequest(t *testing.T, method, url, token string, body []byte, headerPairs ...string) (int, string) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	for pair := range slices.Chunk(headerPairs, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

// countVersions returns the number of versions that have a fragment 0 on some node.
func (h *harness) countVersions() (count int) {
	_ = filepath.WalkDir(filepath.Join(h.Directory, "data"), func(path string, entry fs.DirEntry, _ error) error {
		if filepath.Base(filepath.Dir(path)) == "copies" && strings.Contains(entry.Name(), "-00-") {
			count++
		}
		return nil
	})
	return count
}
