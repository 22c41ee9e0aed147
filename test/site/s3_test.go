package site_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const bucketName = "media"

func (s *site) createBucket() *minio.Client {
	must(s.client.PutBucket(s.t.Context(), bucketName, api.BucketSettings{Rules: []string{"vod/{id}/"}}))
	id, secret := s.client.GetS3Keys()
	return must(minio.New(strings.TrimPrefix(s.S3Endpoints[0], "http://"), &minio.Options{Creds: miniocredentials.NewStaticV4(id, secret, ""), Region: "us-east-1", MaxRetries: 1}))
}

func TestS3WritesThatASiteCannotApplyAreRefused(t *testing.T) {
	t.Parallel()
	first, second := startSites(t, localcluster.Config{ServesS3: true})
	ctx, firstEndpoint, secondEndpoint := t.Context(), first.createBucket(), second.createBucket()
	for _, prefix := range []string{"vod/committed/", "vod/staged/"} {
		for name, content := range map[string]string{"index.m3u8": packagePlaylist, "0.ts": "segment"} {
			must(firstEndpoint.PutObject(ctx, bucketName, prefix+name, bytes.NewReader([]byte(content)), int64(len(content)), minio.PutObjectOptions{}))
		}
	}
	must(first.client.CommitPrefix(ctx, bucketName, api.CommitRequest{Prefix: "vod/committed/"}))
	first.requireCommand("site", "demote")
	_, err := first.client.CommitPrefix(ctx, bucketName, api.CommitRequest{Prefix: "vod/staged/"})
	require.True(t, client.HasStatus(err, http.StatusConflict), "%v", err)
	for _, key := range []string{"vod/committed/0.ts", "vod/staged/0.ts"} {
		require.ErrorContains(t, firstEndpoint.RemoveObject(ctx, bucketName, key, minio.RemoveObjectOptions{}), "standby")
		must(firstEndpoint.StatObject(ctx, bucketName, key, minio.StatObjectOptions{}))
	}

	first.requireCommand("site", "promote")
	first.requireCommand(second.listMirrorArguments()...)
	second.requireCommand("site", "promote")
	err = secondEndpoint.RemoveObject(ctx, bucketName, "vod/committed/index.m3u8", minio.RemoveObjectOptions{})
	require.ErrorContains(t, err, "vodstore delete", "the video would still play")
	require.NoError(t, secondEndpoint.RemoveObject(ctx, bucketName, "vod/absent/index.m3u8", minio.RemoveObjectOptions{}))
}
