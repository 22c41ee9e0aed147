package command

import (
	"context"
	"io"
	"os"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"
)

// Progress shows bars while standard error is a terminal.
type Progress struct {
	bars *mpb.Progress
	// Stdout and stderr write above the bars.
	Stdout, Stderr io.Writer
}

func StartProgress(ctx context.Context, enabled bool) *Progress {
	if !enabled || !term.IsTerminal(int(os.Stderr.Fd())) {
		return &Progress{Stdout: os.Stdout, Stderr: os.Stderr}
	}
	bars := mpb.NewWithContext(context.WithoutCancel(ctx), mpb.WithOutput(os.Stderr), mpb.WithWidth(32))
	started := &Progress{bars: bars, Stdout: os.Stdout, Stderr: bars}
	if term.IsTerminal(int(os.Stdout.Fd())) {
		started.Stdout = bars
	}
	return started
}

// AddBar returns the functions that update and remove a bar. A totalBytes of 0 is unknown.
func (p *Progress) AddBar(name string, totalBytes int64) (update func(int64), remove func()) {
	if p.bars == nil {
		return func(int64) {}, func() {}
	}
	// A bar that is created without a total stays until it is removed, so it covers the ingest too.
	bar := p.bars.AddBar(0, mpb.PrependDecorators(decor.Name(name, decor.WCSyncSpaceR)),
		mpb.AppendDecorators(decor.CountersKiloByte("% .1f / % .1f", decor.WCSyncSpace), decor.AverageSpeed(decor.SizeB1000(0), "% .1f", decor.WCSyncSpace)))
	bar.SetTotal(totalBytes, false)
	return bar.SetCurrent, func() { bar.Abort(true) }
}

func (p *Progress) Stop() {
	if p.bars != nil {
		p.bars.Wait()
	}
}
