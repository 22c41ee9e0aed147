package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	largeBytes, largeCount = 2_500_000, 400
	smallBytes, smallCount = 16 << 10, 2048
)

var httpClient = &http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 4096, DisableCompression: true}}

// getRandomBytes is new in each run. Objects are different windows of it, so the generator can
// compare every byte without holding the whole data set.
var getRandomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, 16<<20)
	rand.Read(data)
	return data
})

// content is the bytes of one object or file, in pieces.
type content [][]byte

func generateContent(pieceCount, pieceBytes int) content {
	pieces, random := make(content, pieceCount), getRandomBytes()
	for index := range pieces {
		pieces[index] = random[mathrand.N(len(random)-pieceBytes):][:pieceBytes]
	}
	return pieces
}

func (c content) getSize() int64 { return int64(len(c) * len(c[0])) }

// ReadAt implements io.ReaderAt.
func (c content) ReadAt(destination []byte, offset int64) (count int, err error) {
	for count < len(destination) {
		position, pieceBytes := int(offset)+count, len(c[0])
		if position >= len(c)*pieceBytes {
			return count, io.EOF
		}
		count += copy(destination[count:], c[position/pieceBytes][position%pieceBytes:])
	}
	return count, nil
}

// open returns a reader that net/http sends in large writes.
func (c content) open() io.Reader {
	readers := make([]io.Reader, len(c))
	for index, piece := range c {
		readers[index] = bytes.NewReader(piece)
	}
	return io.MultiReader(readers...)
}

// compare returns an error unless source holds exactly c. It reads chunkBytes at a time.
func (c content) compare(source io.Reader, chunkBytes int) error {
	chunk := buffer.Get(min(len(c[0]), chunkBytes))
	defer chunk.Release()
	for index, expected := range c {
		for len(expected) > 0 {
			received := chunk.Bytes()[:min(len(expected), chunkBytes)]
			if _, err := io.ReadFull(source, received); err != nil {
				return err
			}
			if !bytes.HasPrefix(expected, received) {
				return fmt.Errorf("%w in piece %d", errIncorrect, index)
			}
			expected = expected[len(received):]
		}
	}
	if count, _ := source.Read(chunk.Bytes()); count > 0 {
		return fmt.Errorf("%w: more than %d bytes", errIncorrect, c.getSize())
	}
	return nil
}

// object is a URL and the bytes that it must return.
type object struct {
	url      string
	expected content
}

// openResponse sends a request. header holds names and values alternately.
func openResponse(ctx context.Context, sender *http.Client, method, url string, body content, header ...string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return nil, err
	}
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(body.open()), body.getSize()
		request.Header.Set("Content-Type", "application/octet-stream")
	}
	for ; len(header) > 0; header = header[2:] {
		request.Header.Set(header[0], header[1])
	}
	response, err := sender.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		defer response.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(response.Body, 300))
		return nil, fmt.Errorf("%s %.80s: %s: %s", method, url, response.Status, text)
	}
	return response.Body, nil
}

func sendRequest(ctx context.Context, method, url string, body content, header ...string) ([]byte, error) {
	response, err := openResponse(ctx, httpClient, method, url, body, header...)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(response)
}

func (o object) verify(ctx context.Context, header ...string) error {
	response, err := openResponse(ctx, httpClient, http.MethodGet, o.url, nil, header...)
	if err != nil {
		return err
	}
	defer response.Close()
	return o.expected.compare(response, 256<<10)
}
