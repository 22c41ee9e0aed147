package faults_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// importGateway is the Gateway of an import, which chooses among several.
const importGateway = "import"

// listImportGateways omits the gateway with HTTPS.
func (w *workload) listImportGateways() []string { return w.gateways[:2] }

// runImporter adds a key to a bucket and imports the bucket again, until ctx ends. Each run is recorded
// as an upload of only the new key, so the checker reports a deleted video that a later run stores again.
func (w *workload) runImporter(ctx context.Context, t *testing.T, executable string) {
	bucket := httptest.NewServer(gofakes3.New(s3mem.New(), gofakes3.WithAutoBucket(true)).Server())
	defer bucket.Close()
	arguments := []string{"import", "s3://media", "--endpoint", bucket.URL, "--work-dir", t.TempDir(), "--gateway", strings.Join(w.listImportGateways(), ","), "--token", w.token}
	var ids []string
	for random := newRandom("importer", 0); wait.Sleep(ctx, drawDuration(random, 0, 10*time.Second)); {
		upload := operation{Kind: kindUpload, ID: w.newID("imported"), Gateway: importGateway, Content: getMediaContent(demoName), Status: http.StatusCreated}
		request, _ := http.NewRequest(http.MethodPut, bucket.URL+"/media/"+upload.ID+".mp4", bytes.NewReader(upload.Content.getBytes())) // The URL is valid.
		response, err := bucket.Client().Do(request)
		if !assert.NoError(t, err) {
			return
		}
		response.Body.Close()

		upload.Call = getTime()
		report, err := w.runImport(t.Context(), executable, arguments)
		upload.Return = getTime()
		if !assert.NoError(t, err) || !assert.Contains(t, report, fmt.Sprintf("\t%s\n", upload.ID)) {
			return
		}
		w.history.add(upload)
		ids = append(ids, upload.ID)
		w.download(chooseOne(random, w.gateways), upload.ID, 0, 0)
		w.listVideos(chooseOne(random, w.gateways), w.prefix+"imported-")
		w.deleteVideo(chooseOne(random, w.gateways), chooseOne(random, ids))
	}
}

// runImport returns the command's report. Only its first request, a listing that checks --gateway, is not
// retried for hours. Such a failure is recorded, so it needs a fault of each of its gateways, and the command is repeated.
func (w *workload) runImport(ctx context.Context, executable string, arguments []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		var report, messages strings.Builder
		command, startedAt := exec.CommandContext(ctx, executable, arguments...), getTime()
		command.Stdout, command.Stderr = &report, &messages
		if err := command.Run(); err == nil {
			return report.String(), nil
		} else if report.Len() > 0 || strings.Contains(messages.String(), "stopped after") || ctx.Err() != nil {
			return "", fmt.Errorf("%w: %s", err, &messages)
		}
		for _, gateway := range w.listImportGateways() {
			w.history.add(operation{Kind: kindList, Gateway: gateway, Call: startedAt, Return: getTime(), Error: messages.String()})
		}
	}
}
