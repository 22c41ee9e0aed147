package download

import (
	"context"
	"io"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// CopySlices is Copy for parts of objects, such as one file of a package.
func (p *Pool) CopySlices(ctx context.Context, writer io.Writer, source Source, parts []manifest.Slice) error {
	source.ReadsAhead = func() bool { return true } // The objects that follow are unrelated, so nothing is loaded ahead.
	d := p.startDownload(ctx, source)
	defer d.close()
	for _, part := range parts {
		d.unreadBytes += int64(part.Length)
	}
	chunk := make([]byte, min(d.unreadBytes, maxChunkBytes))
	for _, part := range parts {
		for offset := 0; offset < part.Length; offset += len(chunk) {
			data := chunk[:min(len(chunk), part.Length-offset)]
			if err := d.readSlice(data, part.Object, part.Offset+offset); err != nil {
				return err
			}
			if _, err := writer.Write(data); err != nil {
				return err
			}
		}
	}
	return nil
}
