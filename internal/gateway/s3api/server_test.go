package s3api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime/multipart"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/gateway/secrets"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// startEndpoint has no store, which GetBucketVersioning does not need.
func startEndpoint(t *testing.T, clockOffset time.Duration) (url string, keys aws.Credentials) {
	created, err := credentials.Create(filepath.Join(t.TempDir(), "credentials"), 1, []credentials.Member{{Name: "m0", Address: "127.0.0.1:7100"}})
	require.NoError(t, err)
	tokens, err := created.ReadSecrets(credentials.TokensFile)
	require.NoError(t, err)
	keys.AccessKeyID, keys.SecretAccessKey = api.DeriveS3Keys(credentials.DigestToken(tokens[0]))
	config := Config{
		Secrets: &secrets.Store{Credentials: created}, Logger: slog.New(slog.DiscardHandler), Connections: descriptors.NewFixedPool(10), Barrier: &Barrier{},
		ReadClock: func(context.Context) (time.Time, error) { return time.Now().Round(0).Add(clockOffset), nil },
	}
	require.NoError(t, config.Secrets.Initialize())
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- Serve(t.Context(), socket, config) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return fmt.Sprintf("http://%s/media?versioning", socket.Addr()), keys
}

func TestSignaturesAreValidByTheClusterTime(t *testing.T) {
	const payloadHash = "UNSIGNED-PAYLOAD"
	for _, offset := range []time.Duration{0, -20 * time.Minute, 2 * time.Minute, 20 * time.Minute} {
		url, keys := startEndpoint(t, offset)
		wrongKeys := aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: "wrong"}
		for _, test := range []struct {
			isPresigned bool
			keys        aws.Credentials
			age         time.Duration
			expected    int
		}{
			{false, keys, 0, http.StatusOK}, {false, keys, 16 * time.Minute, http.StatusForbidden}, {false, keys, -17 * time.Minute, http.StatusForbidden}, {false, wrongKeys, 0, http.StatusForbidden},
			{true, keys, 0, http.StatusOK}, {true, keys, 70 * time.Second, http.StatusForbidden}, {true, keys, -17 * time.Minute, http.StatusForbidden}, {true, wrongKeys, 0, http.StatusForbidden},
		} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			require.NoError(t, err)
			if signedAt := time.Now().Add(offset - test.age); test.isPresigned {
				request.URL.RawQuery += "&X-Amz-Expires=60"
				signed, _, err := v4.NewSigner().PresignHTTP(t.Context(), test.keys, request, payloadHash, "s3", region, signedAt)
				require.NoError(t, err)
				_, request.URL.RawQuery, _ = strings.Cut(signed, "?")
			} else {
				request.Header.Set(payloadHashOption, payloadHash)
				require.NoError(t, v4.NewSigner().SignHTTP(t.Context(), test.keys, request, payloadHash, "s3", region, signedAt))
			}
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			assert.Equal(t, test.expected, response.StatusCode, "offset=%s isPresigned=%t age=%s: %s", offset, test.isPresigned, test.age, body)
		}
	}
}

func TestFormIsValidUntilItsExpiryByTheClusterTime(t *testing.T) {
	isRefusedAsExpired := func(clockOffset, lifetime time.Duration) bool {
		url, keys := startEndpoint(t, clockOffset)
		endpoint, err := minio.New(strings.Split(url, "/")[2], &minio.Options{Creds: miniocredentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, ""), Region: region})
		require.NoError(t, err)
		policy := minio.NewPostPolicy()
		require.NoError(t, errors.Join(policy.SetBucket("media"), policy.SetKey(strings.Repeat("a", 1025)), // Its refusal needs no store.
			policy.SetExpires(time.Now().Add(clockOffset+lifetime))))
		target, fields, err := endpoint.PresignedPostPolicy(t.Context(), policy)
		require.NoError(t, err)
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for name, value := range fields {
			require.NoError(t, form.WriteField(name, value))
		}
		require.NoError(t, errors.Join(form.WriteField("file", "bytes"), form.Close()))
		response, err := http.Post(target.String(), form.FormDataContentType(), &body)
		require.NoError(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Regexp(t, "Policy expired|KeyTooLong", string(text))
		return strings.Contains(string(text), "Policy expired")
	}
	require.True(t, isRefusedAsExpired(20*time.Minute, -time.Minute))
	require.False(t, isRefusedAsExpired(-20*time.Minute, time.Minute))
}

func TestConnectionStatesHaveTheNumbersOfNetHTTP(t *testing.T) {
	for state := fasthttp.StateNew; state <= fasthttp.StateClosed; state++ {
		assert.Equal(t, http.ConnState(state).String(), state.String())
	}
}

// The SDK for JavaScript signs its next request with the Date of a response.
func TestNoResponseHasTheDateOfAWrongClock(t *testing.T) {
	url, _ := startEndpoint(t, 20*time.Minute)
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Empty(t, response.Header.Get("Date"))
}
