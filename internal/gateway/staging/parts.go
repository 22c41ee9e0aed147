package staging

import (
	"context"
	"io"
)

// ReadPart writes the bytes of a part from ListParts.
func (s *Store) ReadPart(ctx context.Context, writer io.Writer, bucket, key string, part *Object) error {
	d, err := s.getDirectory(ctx, bucket, key)
	if err != nil {
		return err
	}
	return s.ReadObject(ctx, writer, StoredObject{Object: part, directory: d}, 0, part.Size)
}
