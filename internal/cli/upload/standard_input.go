package upload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/media/hlspackage"
)

// openStream returns the source for standard input. If that is a tar archive whose file names
// decide the meaning of one of patterns, it is copied to a temporary file first.
func openStream(ctx context.Context, input io.Reader, patterns []string) (*Source, error) {
	result := &Source{stream: input, Close: func() error { return nil }}
	if !slices.ContainsFunc(patterns, isAmbiguousPattern) {
		return result, nil
	}
	reader, writer := io.Pipe() // A read of input cannot be canceled.
	context.AfterFunc(ctx, func() { writer.CloseWithError(ctx.Err()) })
	go func() {
		_, err := io.Copy(writer, input)
		writer.CloseWithError(err)
	}()
	buffered := bufio.NewReaderSize(reader, media.HeaderBytes)
	if header, err := buffered.Peek(media.HeaderBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if !hlspackage.HasSignature(header) {
		result.stream, result.Close = buffered, reader.Close
		return result, nil
	}
	defer reader.Close()
	result, err := spoolStream(buffered)
	if err != nil {
		return nil, fmt.Errorf("copy standard input to a temporary file, to compare --public with its file names: %w", err)
	}
	return result, nil
}

func spoolStream(input io.Reader) (*Source, error) {
	file, err := os.CreateTemp("", "vodstore-upload-")
	if err != nil {
		return nil, err
	}
	closeFile := file.Close
	if os.Remove(file.Name()) != nil { // Windows removes no open file.
		closeFile = func() error { return errors.Join(file.Close(), os.Remove(file.Name())) }
	}
	size, err := io.Copy(file, input)
	if err != nil {
		return nil, errors.Join(err, closeFile())
	}
	return &Source{content: file, Size: size, stream: io.NewSectionReader(file, 0, size), Close: closeFile}, nil
}
