package s3_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestInput(t *testing.T) {
	h := startHarness(t, 12)
	for name, test := range map[string]func(*testing.T){
		"OtherOperations": h.testOtherOperations, "UnappliedOptions": h.testUnappliedOptions, "Checksums": h.testChecksums, "PresignedOptions": h.testPresignedOptions,
		"MultipartChecksums": h.testMultipartChecksums, "SignedChunks": h.testSignedChunks, "UnreadableRequests": h.testUnreadableRequests, "Conformance": h.testConformance,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (h *harness) getS3Address() string { return strings.TrimPrefix(h.S3Endpoints[0], "http://") }

// newSDKClient connects only to the first gateway, although some operations change the host name.
func (h *harness) newSDKClient() *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &h.S3Endpoints[0], UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (keys aws.Credentials, _ error) {
			keys.AccessKeyID, keys.SecretAccessKey = h.api.GetS3Keys()
			return keys, nil
		}),
		HTTPClient: &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("tcp", h.getS3Address()) }}},
		APIOptions: []func(*middleware.Stack) error{func(stack *middleware.Stack) error {
			_, _ = stack.Initialize.Remove("OperationInputValidation") // Some operations have none.
			return nil
		}},
	})
}

// sendRawRequest closes its side of the connection after text, and returns the status.
func (h *harness) sendRawRequest(t *testing.T, text string) int {
	connection, err := net.Dial("tcp", h.getS3Address())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, text)
	require.NoError(t, err)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func (h *harness) sendSignedRequest(t *testing.T, method, path string, body []byte, headerPairs ...string) int {
	request, err := http.NewRequestWithContext(t.Context(), method, h.S3Endpoints[0]+path, bytes.NewReader(body))
	require.NoError(t, err)
	for pair := range slices.Chunk(append(headerPairs, "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD"), 2) {
		request.Header.Set(pair[0], pair[1])
	}
	id, secret := h.api.GetS3Keys()
	response, err := http.DefaultClient.Do(signer.SignV4(*request, id, secret, "", "us-east-1"))
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func (h *harness) testOtherOperations(t *testing.T) {
	const key, emptyBucket = "vod/other/a", "unchanged"
	supported := strings.Fields(`PutObject CopyObject DeleteObject DeleteObjects GetObject HeadObject GetObjectTagging CreateBucket DeleteBucket HeadBucket GetBucketAcl
		GetBucketLocation GetBucketVersioning ListBuckets ListDirectoryBuckets ListObjects ListObjectsV2 ListObjectVersions ListMultipartUploads CreateMultipartUpload
		UploadPart UploadPartCopy CompleteMultipartUpload AbortMultipartUpload ListParts Options`)
	require.NoError(t, putObject(t, h.endpoints[0], key, []byte("acknowledged")))
	_, err := h.api.PutBucket(t.Context(), emptyBucket, api.BucketSettings{})
	require.NoError(t, err)
	callCount := 0
	for method, call := range reflect.ValueOf(h.newSDKClient()).Methods() {
		if slices.Contains(supported, method.Name) {
			continue
		}
		for _, bucketName := range []string{bucket, emptyBucket, "absent"} {
			input := reflect.New(call.Type().In(1).Elem())
			for name, value := range map[string]string{"Bucket": bucketName, "Key": key} {
				if field := input.Elem().FieldByName(name); field.IsValid() {
					field.Set(reflect.ValueOf(&value))
				}
			}
			results := call.Call([]reflect.Value{reflect.ValueOf(t.Context()), input})
			hasLateError := method.Name == "SelectObjectContent" // It is an event of the response.
			assert.False(t, results[1].IsNil() && !hasLateError, "%s of %s has succeeded", method.Name, bucketName)
			callCount++
		}
	}
	require.Greater(t, callCount, 200)
	requireObjects(t, h.endpoints[0], "vod/other/", map[string][]byte{key: []byte("acknowledged")})
	for name, expected := range map[string]bool{emptyBucket: true, "absent": false} {
		exists, err := h.endpoints[0].BucketExists(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, expected, exists, name)
	}
}

func (h *harness) testUnappliedOptions(t *testing.T) {
	const key = "vod/options/a"
	path, content := "/media/"+key, []byte("acknowledged")
	require.Equal(t, http.StatusOK, h.sendSignedRequest(t, http.MethodPut, path+"?x-id=PutObject", content, "X-Amz-Acl", "private", "X-Amz-Storage-Class", "STANDARD", "X-Amz-Cf-Id", "1", "X-Amzn-Trace-Id", "1"))
	for _, method := range []string{http.MethodPut, http.MethodDelete} {
		for _, header := range [][]string{
			{"X-Amz-Write-Offset-Bytes", "12"}, {"X-Amz-Copy-Source", ""}, {"X-Amz-Server-Side-Encryption", "AES256"}, {"X-Amz-If-Match-Size", "1"}, {"Content-Range", "bytes 12-16/17"},
			{"If-Match", ""}, {"If-None-Match", "*"}, {"If-Unmodified-Since", "Mon, 01 Jan 2001 00:00:00 GMT"}, {"X-Amz-Trailer", "x-amz-checksum-crc32"}, {"Digest", "md5=AAAA"},
		} {
			assert.GreaterOrEqual(t, h.sendSignedRequest(t, method, path, nil, header...), http.StatusBadRequest, "signed %s with %s", method, header)
			status, _ := sendRequest(t, method, h.S3Endpoints[0]+path, h.Token, nil, header...)
			assert.GreaterOrEqual(t, status, http.StatusBadRequest, "%s with a token and %s", method, header)
		}
		for _, query := range []string{"?acl", "?retention", "?append=true", "?versionId=", "?x-amz-copy-source=media%2Fother"} {
			assert.GreaterOrEqual(t, h.sendSignedRequest(t, method, path+query, nil), http.StatusBadRequest, "%s %s", method, query)
		}
	}
	status, _ := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+path, h.Token, nil, "X-Amz-Copy-Source", "media/other")
	assert.Equal(t, http.StatusNotImplemented, status)
	assert.Equal(t, http.StatusBadRequest, h.sendSignedRequest(t, http.MethodPut, "/media/vod/options/b", nil, "X-Amz-Copy-Source", "media/"+key, "X-Amz-Copy-Source-If-Unmodified-Since", "yesterday"))
	assert.Equal(t, http.StatusBadRequest, h.sendSignedRequest(t, http.MethodPut, path+strings.Repeat("a", 1024), nil))
	requireObjects(t, h.endpoints[0], "vod/options/", map[string][]byte{key: content})
}

func (h *harness) testChecksums(t *testing.T) {
	const key = "vod/checksums/a"
	content := []byte("intended")
	sum := sha256.Sum256(content)
	encoded := base64.StdEncoding.EncodeToString(sum[:])
	for _, header := range [][]string{
		{"X-Amz-Checksum-Sha256", encoded}, {"X-Amz-Checksum-Crc32", minio.ChecksumCRC32.ChecksumBytes(content).Encoded()}, {"X-Amz-Content-Sha256", fmt.Sprintf("%x", sum)},
		{"Repr-Digest", "sha-256=:" + encoded + ":"}, {"Content-Digest", "sha-256=:" + encoded + ":"},
	} {
		status, body := sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/media/"+key, h.Token, content, header...)
		require.Equal(t, http.StatusOK, status, body)
		status, _ = sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/media/"+key, h.Token, []byte("damaged"), header...)
		assert.Equal(t, http.StatusBadRequest, status, header)
		status, _ = sendRequest(t, http.MethodPut, h.S3Endpoints[0]+"/media/"+key, h.Token, []byte("damaged"), header[0], "")
		assert.Equal(t, http.StatusBadRequest, status, "empty %s", header[0])
	}
	assert.Equal(t, http.StatusBadRequest, h.sendSignedRequest(t, http.MethodPut, "/media/"+key, []byte("damaged"), "Repr-Digest", "sha-256=:"+encoded+":"))
	requireObjects(t, h.endpoints[0], key, map[string][]byte{key: content})
}

func (h *harness) testPresignedOptions(t *testing.T) {
	const key = "vod/presigned/a"
	putPresigned := func(query string) int {
		parameters, err := url.ParseQuery(query)
		require.NoError(t, err)
		presigned, err := h.endpoints[0].Presign(t.Context(), http.MethodPut, bucket, key, time.Hour, parameters)
		require.NoError(t, err)
		status, _ := sendRequest(t, http.MethodPut, presigned.String(), "", []byte("content"))
		return status
	}
	// The SDK for JavaScript adds the checksum of no bytes.
	require.Equal(t, http.StatusOK, putPresigned("x-amz-meta-order=1234&Content-Type=text/vtt&x-amz-checksum-crc32=AAAAAA==&x-amz-sdk-checksum-algorithm=CRC32&X-Amz-Content-Sha256=UNSIGNED-PAYLOAD&x-id=PutObject"))
	assert.Equal(t, http.StatusBadRequest, putPresigned("x-amz-checksum-crc32=AAAAAQ=="))
	assert.Equal(t, http.StatusNotImplemented, putPresigned("x-amz-tagging=a%3Db"))
	described, err := h.endpoints[0].StatObject(t.Context(), bucket, key, minio.StatObjectOptions{})
	require.NoError(t, err)
	require.Equal(t, []string{"1234", "text/vtt"}, []string{described.UserMetadata["Order"], described.ContentType})
}

func (h *harness) testMultipartChecksums(t *testing.T) {
	endpoint, contents := h.newSDKClient(), [][]byte{generateContent(1, 5<<20), generateContent(2, 1000)}
	computeCRC := func(content []byte) *string { return new(minio.ChecksumCRC32.ChecksumBytes(content).Encoded()) }
	for index, example := range []func(*s3.CompleteMultipartUploadInput, []byte){
		func(input *s3.CompleteMultipartUploadInput, last []byte) {
			input.ChecksumCRC32, input.ChecksumType = computeCRC(slices.Concat(contents[0], last)), types.ChecksumTypeFullObject
		},
		func(input *s3.CompleteMultipartUploadInput, last []byte) {
			first, second := sha256.Sum256(contents[0]), sha256.Sum256(last)
			input.ChecksumSHA256 = new(minio.ChecksumSHA256.ChecksumBytes(slices.Concat(first[:], second[:])).Encoded() + "-2")
		},
		func(input *s3.CompleteMultipartUploadInput, last []byte) {
			input.MultipartUpload.Parts[1].ChecksumCRC32 = computeCRC(last)
		},
		func(input *s3.CompleteMultipartUploadInput, last []byte) {
			input.MpuObjectSize = new(int64(len(contents[0]) + len(last)))
		},
	} {
		key := fmt.Sprint("vod/multipart/", index)
		created, err := endpoint.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key})
		require.NoError(t, err)
		input := &s3.CompleteMultipartUploadInput{Bucket: new(bucket), Key: &key, UploadId: created.UploadId, MultipartUpload: &types.CompletedMultipartUpload{}}
		for partIndex, content := range contents {
			number := new(int32(partIndex + 1))
			part, err := endpoint.UploadPart(t.Context(), &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: created.UploadId, PartNumber: number, Body: bytes.NewReader(content), ChecksumCRC32: computeCRC(content)})
			require.NoError(t, err)
			input.MultipartUpload.Parts = append(input.MultipartUpload.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
		}
		example(input, []byte("intended"))
		_, err = endpoint.CompleteMultipartUpload(t.Context(), input)
		require.ErrorContains(t, err, "StatusCode: 400", index)
		requireObjects(t, h.endpoints[0], key, nil)
		example(input, contents[1])
		for range 2 {
			_, err = endpoint.CompleteMultipartUpload(t.Context(), input)
			require.NoError(t, err, index)
		}
	}
}

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// testSignedChunks leaves Content-Length unsigned, so that it can match a shortened body.
func (h *harness) testSignedChunks(t *testing.T) {
	const key, size = "vod/chunks/a", 60_000
	signed, changed := strings.Repeat("s", size), strings.Repeat("c", size)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, h.S3Endpoints[0]+"/media/"+key, strings.NewReader(signed))
	require.NoError(t, err)
	id, secret := h.api.GetS3Keys()
	dump, err := httputil.DumpRequestOut(signer.StreamingSignV4(request, id, secret, "", "us-east-1", size, time.Now().UTC(), closableHash{sha256.New()}), true)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, h.sendRawRequest(t, string(dump)))
	header, body, _ := strings.Cut(string(dump), "\r\n\r\n")
	shortened := body[:strings.Index(body, signed)] + changed
	for _, length := range []int{len(body), len(shortened)} {
		header := strings.Replace(header, fmt.Sprint("\nContent-Length: ", len(body)), fmt.Sprint("\nContent-Length: ", length), 1)
		assert.Equal(t, http.StatusBadRequest, h.sendRawRequest(t, header+"\r\n\r\n"+shortened))
	}
	requireObjects(t, h.endpoints[0], key, map[string][]byte{key: []byte(signed)})
}

func (h *harness) testUnreadableRequests(t *testing.T) {
	start := "PUT /media/vod/unreadable/a HTTP/1.1\r\nAuthorization: Bearer " + h.Token + "\r\n"
	for _, rest := range []string{
		"Host: s3\r\nContent-Length: 100\r\n\r\nshort", "Host: s3\r\nExpect: other\r\nContent-Length: x\r\n\r\n", "Host: a@b c\r\nContent-Length: 4\r\n\r\nbody", "Content-Length: 4\r\n\r\nbody",
	} {
		assert.Equal(t, http.StatusBadRequest, h.sendRawRequest(t, start+rest), rest)
	}
	requireObjects(t, h.endpoints[0], "vod/unreadable/", nil)
}

func (h *harness) testConformance(t *testing.T) {
	const prefix, key = "vod/conformance/a b/", "vod/conformance/a b/c+d"
	endpoint := h.newSDKClient()
	stored, err := endpoint.PutObject(t.Context(), &s3.PutObjectInput{
		Bucket: new(bucket), Key: new(key), Body: strings.NewReader("segment"), ContentEncoding: new("gzip, aws-chunked"), ChecksumAlgorithm: types.ChecksumAlgorithmSha256,
	})
	require.NoError(t, err)
	assert.Equal(t, minio.ChecksumSHA256.ChecksumBytes([]byte("segment")).Encoded(), aws.ToString(stored.ChecksumSHA256))
	described, err := endpoint.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new(key)})
	require.NoError(t, err)
	assert.Equal(t, "gzip", *described.ContentEncoding)
	listed, err := endpoint.ListObjects(t.Context(), &s3.ListObjectsInput{Bucket: new(bucket), Prefix: new(prefix), EncodingType: types.EncodingTypeUrl})
	require.NoError(t, err)
	assert.Equal(t, []string{prefix, "vod/conformance/a%20b/c%2Bd"}, []string{*listed.Prefix, *listed.Contents[0].Key})
	created, err := endpoint.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new(key)})
	require.NoError(t, err)
	_, err = endpoint.UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: new(bucket), Key: new(key), UploadId: created.UploadId, PartNumber: new(int32(1)), CopySource: new(bucket + "/" + url.QueryEscape(key)), CopySourceRange: new("bytes=0-21"),
	})
	assert.ErrorContains(t, err, "InvalidRange")
}
