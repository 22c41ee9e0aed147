package references

import (
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// maxRetainedBytes exceeds the size of an object that several files share.
const maxRetainedBytes = 1 << 20

// NewResourceReader returns a function that reads whole resources, and holds one object at a time.
func NewResourceReader(readObject func(index int) (*buffer.Buffer, error)) func(hls.Resource) (string, error) {
	var content []byte
	contentIndex := -1
	appendSlice := func(text *strings.Builder, slice manifest.Slice) error {
		data := content
		if slice.Object != contentIndex {
			object, err := readObject(slice.Object)
			if err != nil {
				return err
			}
			defer object.Release()
			if data = object.Bytes(); len(data) <= maxRetainedBytes {
				content, contentIndex = append(content[:0], data...), slice.Object
			}
		}
		if slice.Offset+slice.Length > len(data) {
			return fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, len(data))
		}
		text.Write(data[slice.Offset:][:slice.Length])
		return nil
	}
	return func(resource hls.Resource) (string, error) {
		var text strings.Builder
		text.Write(resource.Body)
		for _, slice := range resource.Slices {
			if err := appendSlice(&text, slice); err != nil {
				return "", err
			}
		}
		return text.String(), nil
	}
}
