// Package testbrowser drives headless Chromium in tests.
package testbrowser

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const stepTimeout = time.Minute

// Browser is one tab. Its methods fail the test on an error.
type Browser struct {
	t   *testing.T
	ctx context.Context
}

// Process is a Chromium process that several tests share. It starts with its first window.
type Process struct {
	start func() (context.Context, error)
}

// NewProcess returns a Process that ends with t.
func NewProcess(t *testing.T) *Process {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("autoplay-policy", "no-user-gesture-required"), chromedp.WindowSize(1440, 900), chromedp.WSURLReadTimeout(stepTimeout))
	allocator, stopAllocator := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeBrowser := chromedp.NewContext(allocator)
	t.Cleanup(func() {
		closeBrowser()
		stopAllocator()
	})
	return &Process{start: sync.OnceValues(func() (context.Context, error) { return ctx, chromedp.Do(ctx) })}
}

// OpenWindow opens a window until t ends. An uncaught exception or a violation of the content
// security policy fails the test.
func (p *Process) OpenWindow(t *testing.T) *Browser {
	t.Helper()
	testcluster.RequireProgram(t, "chromium")
	ctx, err := p.start()
	require.NoError(t, err)
	ctx, closeTab := chromedp.NewContext(ctx)
	done := make(chan struct{})
	t.Cleanup(func() {
		closeTab()
		<-done
	})
	messages := chromedp.Console(ctx)
	go func() {
		defer close(done)
		for message, err := range messages {
			if err != nil {
				return
			}
			if message.IsException() || message.Source == "security" {
				t.Errorf("browser console: %s", message)
			}
		}
	}()
	return &Browser{t: t, ctx: ctx}
}

// Do runs steps.
func (b *Browser) Do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	require.NoError(b.t, chromedp.Do(ctx, steps...))
}

// Evaluate returns the value of a JavaScript expression.
func Evaluate[T any](b *Browser, expression string) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, stepTimeout)
	defer cancel()
	value, err := chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
	require.NoError(b.t, err, expression)
	return value
}

// WaitUntil polls a JavaScript condition.
func (b *Browser) WaitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(stepTimeout); !Evaluate[bool](b, "Boolean("+condition+")"); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.t.Fatalf("timeout waiting for %s; the page shows:\n%.2000s", condition, Evaluate[string](b, "document.body.innerText"))
		}
	}
}

// WaitForText waits until the page shows text.
func (b *Browser) WaitForText(text string) {
	b.t.Helper()
	b.WaitUntil(fmt.Sprintf("document.body?.innerText.includes(%q)", text))
}

// ReadHLSScript returns hls.min.js.
func ReadHLSScript(t *testing.T) []byte {
	t.Helper()
	return ReadScript(t, "hls.js/dist/hls.min.js")
}

// ReadScript returns a file of an npm package. Where it is not installed the test is skipped, or
// fails under CI=true.
func ReadScript(t *testing.T, path string) []byte {
	t.Helper()
	script, err := os.ReadFile(filepath.Join(testcluster.GetModuleDirectory(), "internal/gateway/console/node_modules", path))
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed: run `npm ci` in internal/gateway/console", path)
	}
	require.NoError(t, err)
	return script
}
