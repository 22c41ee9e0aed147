package csvfile

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
)

const maxQuotedCellBytes = 64 << 10

var quotedCellPattern = regexp.MustCompile(`^"((?:[^"]|"")*)"(?:\t|\r?\n|$)`)

// quoteEscaper quotes each TSV cell that starts with a literal quote, which csv.Reader would extend over the next rows.
// Spreadsheets quote TSV cells as in CSV, and most other programs never do.
type quoteEscaper struct {
	input   *bufio.Reader
	pending []byte
	err     error
}

func (e *quoteEscaper) Read(destination []byte) (int, error) {
	if len(e.pending) == 0 && e.err == nil {
		e.pending, e.err = e.readCell()
	}
	if len(e.pending) == 0 {
		return 0, e.err
	}
	count := copy(destination, e.pending)
	e.pending = e.pending[count:]
	return count, nil
}

// readCell returns a cell with the character that ends it.
func (e *quoteEscaper) readCell() (cell []byte, err error) {
	if start, err := e.input.Peek(1); err != nil {
		return nil, err
	} else if start[0] == '"' {
		window, err := e.input.Peek(maxQuotedCellBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		// Text with both tabs and line breaks is rows between two unrelated quotes.
		if match := quotedCellPattern.FindSubmatch(window); match != nil && (!bytes.ContainsRune(match[1], '\t') || !bytes.ContainsRune(match[1], '\n')) {
			cell = bytes.Clone(match[0])
			_, err = e.input.Discard(len(cell))
			return cell, err
		}
	}
	var terminator []byte
	for terminator == nil {
		var character byte
		if character, err = e.input.ReadByte(); err != nil {
			break
		} else if character == '\t' || character == '\r' || character == '\n' {
			terminator = []byte{character}
		} else {
			cell = append(cell, character)
		}
	}
	if quote := []byte(`"`); bytes.HasPrefix(cell, quote) {
		cell = slices.Concat(quote, bytes.ReplaceAll(cell, quote, []byte(`""`)), quote)
	}
	return append(cell, terminator...), err
}
