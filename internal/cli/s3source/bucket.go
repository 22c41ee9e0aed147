// Package s3source lists and downloads the titles in an S3 bucket.
package s3source

import (
	"context"
	"crypto/md5" //nolint:gosec // S3 defines the ETag as an MD5 digest.
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	maxAttemptCount = 4
	idleTimeout     = time.Minute
)

var md5Pattern = regexp.MustCompile(`^[0-9a-f]{32}$`)

// Config holds the flags that select the server.
type Config struct {
	Endpoint     *url.URL `default:"https://s3.amazonaws.com" env:"VODSTORE_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"S3 server. Default: Amazon S3."`
	Region       string   `env:"VODSTORE_REGION,AWS_REGION" help:"Region of the bucket. Default: ask the server."`
	InstanceRole bool     `help:"Use the IAM role of this machine or pod instead of AWS_ACCESS_KEY_ID or ~/.aws/credentials."`
}

// Bucket is the part of a bucket under one prefix.
type Bucket struct {
	client       *minio.Core
	name, prefix string
}

// Open sends no request. location is s3://BUCKET or s3://BUCKET/DIRECTORY.
func Open(location string, config Config) (*Bucket, error) {
	rest, hasScheme := strings.CutPrefix(location, "s3://")
	name, prefix, _ := strings.Cut(strings.TrimSuffix(rest, "/")+"/", "/")
	if !hasScheme || name == "" {
		return nil, fmt.Errorf("the source is %q, expected s3://BUCKET/PREFIX", location)
	}
	endpoint := config.Endpoint
	if (endpoint.Scheme != "http" && endpoint.Scheme != "https") || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("--endpoint is %q, expected http://HOST:PORT or https://HOST", endpoint.Redacted())
	}
	providers := []credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}
	if config.InstanceRole {
		providers = []credentials.Provider{&credentials.IAM{}}
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: credentials.NewChainCredentials(providers), Secure: endpoint.Scheme == "https", Region: config.Region})
	return &Bucket{client: client, name: name, prefix: prefix}, err
}

// FormatURL returns the s3:// URL of a name that is relative to the prefix.
func (b *Bucket) FormatURL(name string) string { return "s3://" + b.name + "/" + b.prefix + name }

// listObjects yields keys relative to the prefix. That of a subdirectory ends with a slash.
func (b *Bucket) listObjects(ctx context.Context, directory string, isRecursive bool) iter.Seq2[minio.ObjectInfo, error] {
	return func(yield func(minio.ObjectInfo, error) bool) {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + directory, Recursive: isRecursive}) {
			object.Key = strings.TrimPrefix(object.Key, b.prefix)
			isMarker := object.Key == directory || (isRecursive && strings.HasSuffix(object.Key, "/"))
			if (object.Err != nil || !isMarker) && !yield(object, object.Err) {
				return
			}
		}
		if ctx.Err() != nil { // The library ends a cancelled listing without an error.
			yield(minio.ObjectInfo{}, ctx.Err())
		}
	}
}

// downloadObject repeats a failed transfer from its start, so that the checksums cover all of it.
func (b *Bucket) downloadObject(ctx context.Context, source object, file *os.File, addProgress func(int64)) error {
	_, err := backoff.Retry(ctx, func() (int64, error) {
		byteCount, err := b.copyObject(ctx, source, io.NewOffsetWriter(file, 0), addProgress)
		if err != nil {
			addProgress(-byteCount)
		}
		if errors.As(err, new(minio.ErrorResponse)) || errors.As(err, new(*os.PathError)) { // The library has retried error responses.
			err = backoff.Permanent(err)
		}
		return byteCount, err
	}, backoff.WithMaxTries(maxAttemptCount), backoff.WithMaxElapsedTime(0))
	if err != nil {
		return fmt.Errorf("download %s: %w", b.FormatURL(source.name), err)
	}
	return nil
}

func (b *Bucket) copyObject(ctx context.Context, source object, destination io.Writer, addProgress func(int64)) (int64, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleTimeout, func() { cancel(fmt.Errorf("no data for %s", idleTimeout)) })
	defer timer.Stop()
	body, received, header, err := b.client.GetObject(ctx, b.name, b.prefix+source.name, minio.GetObjectOptions{Checksum: true})
	if err != nil {
		return 0, err
	}
	defer body.Close()
	if received.ETag != source.entityTag {
		return 0, backoff.Permanent(fmt.Errorf("the object has changed: its ETag is %s, but was listed as %s", received.ETag, source.entityTag))
	}
	digest := md5.New() //nolint:gosec // See the import.
	byteCount, err := io.Copy(io.MultiWriter(destination, digest, progressWriter(func(byteCount int64) {
		timer.Reset(idleTimeout)
		addProgress(byteCount)
	})), body)
	switch actual := fmt.Sprintf("%x", digest.Sum(nil)); {
	case err != nil:
	case byteCount != source.size:
		err = backoff.Permanent(fmt.Errorf("received %d bytes, expected %d", byteCount, source.size))
	case isMD5(source.entityTag, header) && actual != source.entityTag:
		err = fmt.Errorf("the received bytes have the MD5 digest %s, expected %s", actual, source.entityTag)
	}
	return byteCount, err
}

// isMD5 is false for multipart uploads, and for encryption with KMS or with a customer's key.
func isMD5(entityTag string, header http.Header) bool {
	return md5Pattern.MatchString(entityTag) && !strings.HasPrefix(header.Get("X-Amz-Server-Side-Encryption"), "aws:") &&
		header.Get("X-Amz-Server-Side-Encryption-Customer-Algorithm") == ""
}

type progressWriter func(byteCount int64)

func (w progressWriter) Write(data []byte) (int, error) {
	w(int64(len(data)))
	return len(data), nil
}
