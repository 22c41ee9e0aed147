package s3bucket

import (
	"context"
	"errors"
	"iter"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/sovira/vodstore/internal/cli/discovery"
)

// ErrNoListing may also be the empty listing of a server that omits the bucket's name.
var ErrNoListing = errors.New("the response is no listing: it has neither keys nor the bucket's name")

// ListFiles implements discovery.Source. It repeats a page that fails, so it yields no key twice.
func (b *Bucket) ListFiles(ctx context.Context, directory string, isRecursive bool) iter.Seq2[discovery.File, error] {
	delimiter := "/"
	if isRecursive {
		delimiter = ""
	}
	return func(yield func(discovery.File, error) bool) {
		for token, hasMore := "", true; hasMore; {
			page, err := retryRequest(ctx, b, "list "+b.FormatURL(directory), func() (minio.ListBucketV2Result, error) {
				return b.listPage(ctx, directory, delimiter, token)
			})
			if err != nil {
				yield(discovery.File{}, err)
				return
			}
			for _, file := range b.convertPage(&page) {
				if isOwnPrefix := file.IsDirectory && file.Name == directory; !isOwnPrefix && !yield(file, nil) {
					return
				}
			}
			token, hasMore = page.NextContinuationToken, page.IsTruncated
		}
	}
}

func (b *Bucket) convertPage(page *minio.ListBucketV2Result) (files []discovery.File) {
	for _, object := range page.Contents {
		files = append(files, discovery.File{Name: strings.TrimPrefix(object.Key, b.prefix), Size: object.Size, EntityTag: strings.Trim(object.ETag, `"`), ModifiedAt: object.LastModified})
	}
	for _, common := range page.CommonPrefixes {
		files = append(files, discovery.File{Name: strings.TrimPrefix(common.Prefix, b.prefix), IsDirectory: true})
	}
	return files
}

// listPage abandons a request that hangs, because the library's only call with a continuation token takes no context.
func (b *Bucket) listPage(ctx context.Context, directory, delimiter, token string) (minio.ListBucketV2Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, idleTimeout, errIdle)
	defer cancel()
	var page minio.ListBucketV2Result
	done := make(chan error, 1)
	go func() {
		var err error
		page, err = b.client.ListObjectsV2(b.name, b.prefix+directory, "", token, delimiter, 0)
		done <- err
	}()
	select {
	case err := <-done:
		// The library decodes any XML document, such as a proxy's error page, as an empty listing.
		if err == nil && page.Name == "" && len(page.Contents)+len(page.CommonPrefixes) == 0 {
			err = ErrNoListing
		} else if err == nil && page.IsTruncated && page.NextContinuationToken == token {
			err = errors.New("the server has repeated its continuation token")
		}
		return page, err
	case <-ctx.Done():
		return minio.ListBucketV2Result{}, context.Cause(ctx)
	}
}
