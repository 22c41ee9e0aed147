// Package s3bucket lists, reads and writes the objects of an S3 bucket.
package s3bucket

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
)

// Config holds the flags that select the server.
type Config struct {
	Endpoint     *url.URL      `default:"https://s3.amazonaws.com" env:"VODSTORE_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" placeholder:"URL" help:"S3 server. Default: Amazon S3."`
	Region       string        `env:"VODSTORE_REGION,AWS_REGION" help:"Region of the bucket. Default: ask the server."`
	InstanceRole bool          `help:"Use the IAM role of this machine or pod instead of AWS_ACCESS_KEY_ID or ~/.aws/credentials."`
	RetryTimeout time.Duration `name:"s3-retry-timeout" env:"VODSTORE_S3_RETRY_TIMEOUT,VODSTORE_S_3_RETRY_TIMEOUT" default:"2m" help:"How long a request to a busy or unreachable S3 server is repeated."`
}

// Bucket is the part of a bucket under one prefix. It implements discovery.Source.
type Bucket struct {
	// OnRetry, unless nil, receives the first error of each request that is repeated.
	OnRetry func(error)

	client       *minio.Core
	name, prefix string
	isAnonymous  bool
	retryTimeout time.Duration
	// hasResponded is set by the first response. Until then, a network error suggests a wrong endpoint.
	hasResponded *atomic.Bool
}

// Open loads the credentials. location is s3://BUCKET or s3://BUCKET/DIRECTORY.
func Open(location string, config Config) (*Bucket, error) {
	endpoint := config.Endpoint
	if (endpoint.Scheme != "http" && endpoint.Scheme != "https") || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("--endpoint is %q, expected http://HOST:PORT or https://HOST", endpoint.Redacted())
	}
	keys, err := loadCredentials(config.InstanceRole)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	// The library's retries end within seconds and exclude response bodies, so retryRequest replaces them.
	client, err := minio.NewCore(endpoint.Host, &minio.Options{Creds: keys, Secure: endpoint.Scheme == "https", Region: config.Region, MaxRetries: 1, Transport: expiresRemover{transport}})
	if err != nil {
		return nil, err
	}
	return (&Bucket{client: client, isAnonymous: keys == nil, retryTimeout: config.RetryTimeout, hasResponded: new(atomic.Bool)}).WithLocation(location)
}

// expiresRemover deletes the header Expires, which may be any text. The library fails a response in which it is no HTTP date.
type expiresRemover struct{ http.RoundTripper }

func (r expiresRemover) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	if err == nil {
		response.Header.Del("Expires")
	}
	return response, err
}

// WithLocation returns another bucket or directory of the same server.
func (b *Bucket) WithLocation(location string) (*Bucket, error) {
	other := *b
	rest, hasScheme := strings.CutPrefix(location, "s3://")
	if other.name, other.prefix, _ = strings.Cut(strings.TrimSuffix(rest, "/")+"/", "/"); !hasScheme || other.name == "" {
		return nil, fmt.Errorf("the location is %q, expected s3://BUCKET/PREFIX", location)
	}
	return &other, nil
}

// FormatURL returns the s3:// URL of a name that is relative to the prefix.
func (b *Bucket) FormatURL(name string) string { return "s3://" + b.name + "/" + b.prefix + name }

// ConvertKey returns the name relative to the prefix of an s3:// URL, of a whole key, or of a key without the prefix.
func (b *Bucket) ConvertKey(key string) (string, error) {
	if !strings.HasPrefix(key, "s3://") {
		return strings.TrimPrefix(key, b.prefix), nil
	}
	name, found := strings.CutPrefix(key, b.FormatURL(""))
	if !found {
		return "", fmt.Errorf("the key is %.200q, expected one below the source %s", key, b.FormatURL(""))
	}
	return name, nil
}
