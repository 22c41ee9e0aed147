package cli

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// headerSearchBytes allows for a title above the header.
const headerSearchBytes = 16 << 10

var (
	// Views are whole numbers, so a separator before three digits groups thousands.
	groupedNumberPattern = regexp.MustCompile(`^([1-9]\d{0,2}(?:[,.'’_\pZ]\d{2,3})*[,.'’_\pZ]\d{3})(?:[.,]00?)?$`)
	plainNumberPattern   = regexp.MustCompile(`^\+?\d+([.,]\d*)?([eE]\+?\d+)?$`)
	punctuationPattern   = regexp.MustCompile(`[^\pL\pN]`)
)

// viewColumnNames are the accepted headers, the preferred one first.
type viewColumnNames struct{ id, views []string }

// viewTableLayout describes a CSV file of view counts, whose data follow skippedRowCount rows.
type viewTableLayout struct {
	delimiter                                         rune
	skippedRowCount, idIndex, viewsIndex, columnCount int
}

func newCSVReader(input io.Reader, delimiter rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	return reader
}

func isBlank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

func findColumn(header, names []string) int {
	for _, name := range names {
		index := slices.IndexFunc(header, func(cell string) bool {
			return strings.EqualFold(punctuationPattern.ReplaceAllString(cell, ""), punctuationPattern.ReplaceAllString(name, ""))
		})
		if index >= 0 {
			return index
		}
	}
	return -1
}

// findLayout looks for a header in the start of the file. Without one, the file must have two columns.
func findLayout(start []byte, names viewColumnNames) (viewTableLayout, error) {
	var headerless viewTableLayout
	for _, delimiter := range ",|;\t" {
		reader := newCSVReader(bytes.NewReader(start), delimiter)
		for rowCount := 1; ; rowCount++ {
			row, err := reader.Read()
			if err != nil {
				break
			}
			if idIndex, viewsIndex := findColumn(row, names.id), findColumn(row, names.views); idIndex >= 0 && viewsIndex >= 0 {
				return viewTableLayout{delimiter, rowCount, idIndex, viewsIndex, len(row)}, nil
			}
			if _, err := parseViews(row[len(row)-1]); err == nil && rowCount == 1 && len(row) == 2 {
				headerless = viewTableLayout{delimiter: delimiter, viewsIndex: 1, columnCount: 2}
			}
		}
	}
	if headerless.delimiter == 0 {
		return headerless, fmt.Errorf("no header names one of %q and one of %q, and the first row is not a video ID and a number: name the columns with --id-column and --views-column", names.id, names.views)
	}
	return headerless, nil
}

func parseViews(cell string) (float64, error) {
	text := strings.TrimSpace(cell)
	if views, err := strconv.ParseUint(text, 10, 64); err == nil { // The usual case needs no pattern.
		return float64(views), nil
	}
	if match := groupedNumberPattern.FindStringSubmatch(text); match != nil {
		text = punctuationPattern.ReplaceAllString(match[1], "")
	} else if !plainNumberPattern.MatchString(text) {
		return 0, fmt.Errorf("the views are %.40q, expected a number of at least 0", cell)
	}
	return strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
}

func (l viewTableLayout) parseRow(row []string) (listed api.VideoViews, err error) {
	if len(row) <= max(l.idIndex, l.viewsIndex) || len(row) > l.columnCount && !isBlank(row[l.columnCount:]) {
		return listed, fmt.Errorf("the row has %d columns, expected %d", len(row), l.columnCount)
	}
	listed.ID = strings.Clone(strings.TrimSpace(row[l.idIndex])) // The cell would retain its whole row.
	if err := video.ValidateID(listed.ID); err != nil {
		return listed, err
	}
	listed.Views, err = parseViews(row[l.viewsIndex])
	return listed, err
}

// parseViewCounts returns the views by video ID, in ID order. It adds up the rows of one video.
func parseViewCounts(input io.Reader, names viewColumnNames) ([]api.VideoViews, error) {
	text := bufio.NewReaderSize(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), headerSearchBytes)
	start, err := text.Peek(headerSearchBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	layout, err := findLayout(start, names)
	if err != nil {
		return nil, err
	}
	var views []api.VideoViews
	reader := newCSVReader(text, layout.delimiter)
	for rowIndex := 0; ; rowIndex++ {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return sumViewsByID(omitTotalRow(views)), nil
		} else if err != nil {
			return nil, err
		} else if rowIndex < layout.skippedRowCount || isBlank(row) {
			continue
		}
		listed, err := layout.parseRow(row)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		views = append(views, listed)
	}
}

// omitTotalRow drops a last row that is named "total" and has the sum of the others.
func omitTotalRow(views []api.VideoViews) []api.VideoViews {
	if last := len(views) - 1; last > 0 && strings.EqualFold(views[last].ID, "total") && views[last].Views == sumViews(views[:last]) {
		return views[:last]
	}
	return views
}

func sumViews(views []api.VideoViews) (total float64) {
	for _, listed := range views {
		total += listed.Views
	}
	return total
}

func sumViewsByID(views []api.VideoViews) []api.VideoViews {
	slices.SortFunc(views, func(a, b api.VideoViews) int { return strings.Compare(a.ID, b.ID) })
	sums := views[:0]
	for _, listed := range views {
		if last := len(sums) - 1; last >= 0 && sums[last].ID == listed.ID {
			sums[last].Views += listed.Views
		} else {
			sums = append(sums, listed)
		}
	}
	return sums
}
