package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// table aligns rows of cells.
type table struct{ writer *tabwriter.Writer }

func (t table) addRow(cells ...any) {
	texts := make([]string, len(cells))
	for index, cell := range cells {
		texts[index] = EscapeControls(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// printResult prints value as JSON with --json, and otherwise the rows that render adds.
func (c *Connection) printResult(value any, render func(table)) error {
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(value)
	}
	output := table{tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)}
	render(output)
	return output.writer.Flush()
}

// printAction reports a request that has no response body.
func (c *Connection) printAction(key, name, action string) error {
	return c.printResult(map[string]string{key: name, "result": action}, func(output table) { output.addRow(name + ": " + action) })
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

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }

func formatPercent(fraction float64) string { return fmt.Sprintf("%.0f%%", 100*fraction) }

func formatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	if duration >= 10*time.Second {
		return duration.Round(time.Second).String()
	}
	return duration.Round(time.Millisecond).String()
}

// progress shows bars while standard error is a terminal.
type progress struct {
	bars *mpb.Progress
	// stdout and stderr write above the bars.
	stdout, stderr io.Writer
}

func startProgress(ctx context.Context, enabled bool) *progress {
	if !enabled || !term.IsTerminal(int(os.Stderr.Fd())) {
		return &progress{stdout: os.Stdout, stderr: os.Stderr}
	}
	bars := mpb.NewWithContext(context.WithoutCancel(ctx), mpb.WithOutput(os.Stderr), mpb.WithWidth(32))
	started := &progress{bars: bars, stdout: os.Stdout, stderr: bars}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		started.stdout = bars
	}
	return started
}

// addBar returns the functions that update and remove a bar. A totalBytes of 0 is unknown.
func (p *progress) addBar(name string, totalBytes int64) (update func(int64), remove func()) {
	if p.bars == nil {
		return func(int64) {}, func() {}
	}
	// A bar that is created without a total stays until it is removed, so it covers the ingest too.
	bar := p.bars.AddBar(0, mpb.PrependDecorators(decor.Name(name, decor.WCSyncSpaceR)),
		mpb.AppendDecorators(decor.CountersKiloByte("% .1f / % .1f", decor.WCSyncSpace), decor.AverageSpeed(decor.SizeB1000(0), "% .1f", decor.WCSyncSpace)))
	bar.SetTotal(totalBytes, false)
	return bar.SetCurrent, func() { bar.Abort(true) }
}

func (p *progress) stop() {
	if p.bars != nil {
		p.bars.Wait()
	}
}
