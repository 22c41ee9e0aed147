package command

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// Table aligns rows of cells.
type Table struct{ writer *tabwriter.Writer }

// AddRow prints one line, whatever the cells contain.
func (t Table) AddRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = strings.ReplaceAll(EscapeControls(fmt.Sprint(cell)), "\n", string(unicode.ReplacementChar))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// PrintResult prints value as JSON with --json, and otherwise the rows that render adds.
func (c *Connection) PrintResult(value any, render func(Table)) error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	output := Table{tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	render(output)
	return output.writer.Flush()
}

// PrintAction reports a request that has no response body.
func (c *Connection) PrintAction(key, name, action string) error {
	return c.PrintResult(map[string]string{key: name, "result": action}, func(output Table) { output.AddRow(name + ": " + action) })
}

// EscapeControls keeps text from files and servers from controlling the terminal.
func EscapeControls(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsControl(character) && character != '\n' {
			return unicode.ReplacementChar
		}
		return character
	}, text)
}

func FormatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }

func FormatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

func FormatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	if duration >= 10*time.Second {
		return duration.Round(time.Second).String()
	}
	return duration.Round(time.Millisecond).String()
}

const maxPageSize = 1000

// GetPageSize returns the size of the next request after receivedCount of limit items. A limit of 0 is unlimited.
func GetPageSize(limit uint, receivedCount int) int {
	if limit == 0 {
		return maxPageSize
	}
	return int(min(limit-uint(receivedCount), maxPageSize))
}

func FormatTime(value time.Time) string { return value.Local().Format(time.DateTime) }
