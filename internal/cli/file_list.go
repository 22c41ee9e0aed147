package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/csvfile"
	"github.com/sovira/vodstore/internal/format/video"
)

// formatPathCell quotes a path that readFileList would otherwise misread.
func formatPathCell(filePath string) string {
	if filePath = command.EscapeControls(filePath); strings.HasPrefix(filePath, `"`) {
		return `"` + strings.ReplaceAll(filePath, `"`, `""`) + `"`
	}
	return filePath
}

// readFileList parses the output of `files list`, which a spreadsheet may have saved again, into literal patterns.
func readFileList(input io.Reader) (patternsByID map[string][]string, err error) {
	isFileRow := func(row []string) bool { return len(row) >= 2 && video.ValidateID(row[0]) == nil }
	reader, err := csvfile.Open(input, func(row []string, rowIndex int) bool { return rowIndex == 0 && isFileRow(row) })
	if err != nil {
		return nil, err
	}
	patternsByID = map[string][]string{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return patternsByID, nil
		} else if err != nil {
			return nil, err
		}
		switch lineNumber, _ := reader.FieldPos(0); {
		case isBlank(row):
		case !isFileRow(row):
			return nil, fmt.Errorf("line %d is %.200q, expected a video ID, a tab and a path", lineNumber, strings.Join(row, string(reader.Comma)))
		case strings.ContainsRune(row[1], unicode.ReplacementChar): // It also matches invalid UTF-8.
			return nil, fmt.Errorf("line %d has the path %.200q with a replaced or invalid character: save the list as UTF-8, or use --pattern with ? for the character", lineNumber, row[1])
		default:
			patternsByID[row[0]] = append(patternsByID[row[0]], api.EscapePattern(row[1]))
		}
	}
}
