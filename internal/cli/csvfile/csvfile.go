// Package csvfile reads tables in the encodings, line endings and delimiters that spreadsheets write.
package csvfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// searchBytes allows for a title above the table.
	searchBytes = 16 << 10
	// delimiters ends with the comma, which also occurs within numbers.
	delimiters = "\t;|,"
)

// preamblePattern matches the joined cells of a blank row, or of Excel's hint "sep=;". The matchers determine the delimiter.
var preamblePattern = regexp.MustCompile(`^(?i:sep=.?)?[\s\pZ]*$`)

// RowMatcher reports whether a row begins the table. rowIndex omits the blank rows and the delimiter hint that precede the first other row.
type RowMatcher func(row []string, rowIndex int) bool

// Open returns a reader whose next row is accepted by the earliest possible matcher, which determines the
// delimiter. If none accepts a row, it reads everything after the preamble with commas.
func Open(input io.Reader, matchers ...RowMatcher) (*csv.Reader, error) {
	decoded := transform.NewReader(input, unicode.BOMOverride(transform.Nop))
	text := bufio.NewReaderSize(transform.NewReader(decoded, lineEndingConverter{}), searchBytes)
	start, err := text.Peek(searchBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	delimiter, rowIndex := findTable(start, matchers)
	reader := newReader(text, delimiter)
	for range rowIndex {
		_, _ = reader.Read() // findTable has read these rows.
	}
	return reader, nil
}

func findTable(start []byte, matchers []RowMatcher) (delimiter rune, rowIndex int) {
	for _, matches := range matchers {
		for _, delimiter := range delimiters {
			if rowIndex, found := findRow(start, delimiter, matches); found {
				return delimiter, rowIndex
			}
		}
	}
	rowIndex, _ = findRow(start, ',', func([]string, int) bool { return true })
	return ',', rowIndex
}

// findRow returns the number of rows before the first that matches, or 0 without one.
func findRow(start []byte, delimiter rune, matches RowMatcher) (rowIndex int, found bool) {
	reader := newReader(bytes.NewReader(start), delimiter)
	for preambleCount := 0; ; rowIndex++ {
		if row, err := reader.Read(); err != nil {
			return 0, false
		} else if rowIndex == preambleCount && preamblePattern.MatchString(strings.Join(row, "")) {
			preambleCount++
		} else if matches(row, rowIndex-preambleCount) {
			return rowIndex, true
		}
	}
}

func newReader(input io.Reader, delimiter rune) *csv.Reader {
	hasTabs := delimiter == '\t'
	if hasTabs {
		input = &quoteEscaper{input: bufio.NewReaderSize(input, maxQuotedCellBytes)}
	}
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.TrimLeadingSpace = delimiter, -1, hasTabs, !hasTabs
	return reader
}

// lineEndingConverter replaces each CR that no LF follows by an LF. Excel's "CSV (Macintosh)" has such lines.
type lineEndingConverter struct{ transform.NopResetter }

func (lineEndingConverter) Transform(destination, source []byte, atEOF bool) (writtenCount, readCount int, err error) {
	count := copy(destination, source)
	if count < len(source) {
		err = transform.ErrShortDst
	} else if !atEOF && bytes.HasSuffix(source, []byte{'\r'}) {
		count, err = count-1, transform.ErrShortSrc
	}
	for index, character := range source[:count] {
		if character == '\r' && !bytes.HasPrefix(source[index+1:], []byte{'\n'}) {
			destination[index] = '\n'
		}
	}
	return count, count, err
}
