package cli

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/csvfile"
	"github.com/sovira/vodstore/internal/format/video"
)

var (
	// Views are whole numbers, so a separator before three digits groups thousands.
	groupedNumberPattern = regexp.MustCompile(`^([1-9]\d{0,2}(?:[,.'’_\pZ]\d{2,3})*[,.'’_\pZ]\d{3})(?:[.,]00?)?$`)
	plainNumberPattern   = regexp.MustCompile(`^\+?\d+([.,]\d*)?([eE]\+?\d+)?$`)
	punctuationPattern   = regexp.MustCompile(`[^\pL\pN]`)
)

// viewColumnNames are the accepted headers, the preferred one first.
type viewColumnNames struct{ id, views []string }

type viewTableLayout struct{ idIndex, viewsIndex, columnCount int }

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

func (n viewColumnNames) parseHeader(row []string) viewTableLayout {
	return viewTableLayout{findColumn(row, n.id), findColumn(row, n.views), len(row)}
}

func (n viewColumnNames) isHeader(row []string, _ int) bool {
	layout := n.parseHeader(row)
	return layout.idIndex >= 0 && layout.viewsIndex >= 0
}

// beginsWithoutHeader reports whether the file's first row is an ID and a number.
func beginsWithoutHeader(row []string, rowIndex int) bool {
	if rowIndex > 0 || len(row) != 2 {
		return false
	}
	_, err := parseViews(row[1])
	return err == nil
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
	reader, err := csvfile.Open(input, names.isHeader, beginsWithoutHeader)
	if err != nil {
		return nil, err
	}
	row, err := reader.Read()
	layout := viewTableLayout{viewsIndex: 1, columnCount: 2}
	if names.isHeader(row, 0) {
		layout, row = names.parseHeader(row), nil
	} else if !beginsWithoutHeader(row, 0) {
		return nil, fmt.Errorf("no header names one of %q and one of %q, and the first row is not a video ID and a number: name the columns with --id-column and --views-column", names.id, names.views)
	}
	var views []api.VideoViews
	for ; err == nil; row, err = reader.Read() {
		if isBlank(row) {
			continue
		}
		listed, err := layout.parseRow(row)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		views = append(views, listed)
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	return sumViewsByID(omitTotalRow(views)), nil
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
