package references

import (
	"fmt"
	"strings"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// NewResourceReader returns a function that reads whole resources, and holds one object at a time.
func NewResourceReader(readObject func(index int) (*buffer.Buffer, error)) func(hls.Resource) (string, error) {
	var content []byte
	contentIndex := -1
	return func(resource hls.Resource) (string, error) {
		var text strings.Builder
		text.Write(resource.Body)
		for _, slice := range resource.Slices {
			if slice.Object != contentIndex {
				object, err := readObject(slice.Object)
				if err != nil {
					return "", err
				}
				content, contentIndex = append(content[:0], object.Bytes()...), slice.Object
				object.Release()
			}
			if slice.Offset+slice.Length > len(content) {
				return "", fmt.Errorf("slice %+v exceeds its object of %d bytes", slice, len(content))
			}
			text.Write(content[slice.Offset:][:slice.Length])
		}
		return text.String(), nil
	}
}
