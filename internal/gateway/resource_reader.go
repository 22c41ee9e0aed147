package gateway

import (
	"bytes"
	"io"
	"time"

	"github.com/sovira/vodstore/internal/hls"
)

// resourceReader reads a resource one slice at a time. In a packaged directory, a file that
// playlists address by byte range has one slice for each segment of a whole rendition.
type resourceReader struct {
	stream   streamRequest
	resource hls.Resource
	offset   int64
	unread   []byte
}

// Seek supports what http.ServeContent uses: the start and the end as origins.
func (r *resourceReader) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekEnd {
		offset += r.resource.Size()
	}
	r.offset, r.unread = offset, nil
	return offset, nil
}

func (r *resourceReader) Read(destination []byte) (int, error) {
	if len(r.unread) == 0 {
		if err := r.loadSlice(); err != nil {
			return 0, err
		}
	}
	count := copy(destination, r.unread)
	r.offset, r.unread = r.offset+int64(count), r.unread[count:]
	return count, nil
}

// loadSlice loads the bytes from offset to the end of the slice that contains it.
func (r *resourceReader) loadSlice() error {
	end := int64(len(r.resource.Body))
	for _, slice := range r.resource.Slices {
		if end += int64(slice.Length); end > r.offset {
			break
		}
	}
	if end <= r.offset {
		return io.EOF
	}
	loaded := body{gateway: r.stream.gateway}
	defer loaded.release()
	r.stream.arrivedAt = time.Now()
	err := r.stream.load(r.resource.SelectRange(r.offset, end-r.offset), &loaded)
	r.unread = bytes.Join(loaded.parts, nil)
	return err
}
