package importer

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"

	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/upload"
)

// importStatus is the first column of an import's report.
type importStatus string

const (
	statusUploaded   importStatus = "uploaded"
	statusSkipped    importStatus = "skipped"    // The video has the title's content.
	statusOmitted    importStatus = "omitted"    // The video, or one with its files, was taken down or changed after its import.
	statusFailed     importStatus = "failed"     // The title, or a directory's listing, has failed.
	statusIncluded   importStatus = "included"   // The key belongs to the title of the same ID.
	statusSuperseded importStatus = "superseded" // The video with this ID is a part of the title.
	statusIgnored    importStatus = "ignored"    // The key belongs to no title.
	statusNew        importStatus = "new"        // In a dry run, the video does not exist.
	statusCompare    importStatus = "compare"    // In a dry run, the video exists and may differ.
)

// importResult is one line of the report with --json.
type importResult struct {
	upload.Result
	Status   importStatus `json:"status"`
	Reason   string       `json:"reason,omitempty"`
	KeyCount int          `json:"key_count,omitempty"`
	// Included has the URLs of the title's keys that are neither Path nor below it.
	Included []string `json:"included,omitempty"`
	// Superseded has the IDs of the videos that are parts of the title.
	Superseded []string `json:"superseded,omitempty"`
}

// importReport prints and counts one result at a time.
type importReport struct {
	display          *command.Progress
	isJSON, isDryRun bool

	mutex            sync.Mutex
	counts           map[importStatus]int
	replacementCount int
	// plannedBytes is what the import of a dry run would download.
	plannedBytes int64
}

func (r *importReport) addResult(result importResult, size int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case result.Status == statusNew || result.Status == statusCompare:
		r.plannedBytes += size
	case result.Status == statusUploaded && result.Replaced != nil:
		r.replacementCount++
	}
	return r.printResult(result)
}

func (r *importReport) printResult(result importResult) error {
	r.counts[statusSuperseded] += len(result.Superseded)
	switch r.counts[result.Status]++; {
	case r.isJSON:
		return json.NewEncoder(r.display.Stdout).Encode(result)
	case result.Status == statusUploaded:
		upload.PrintWarnings(r.display, result.Result)
	case result.Error+result.Reason != "":
		upload.PrintReason(r.display, string(result.Status), result.Path, result.Error+result.Reason)
	}
	var lines []byte
	appendLine := func(status importStatus, url, id string) {
		lines = fmt.Appendf(lines, "%s\t%s\t%s\n", status, strings.ReplaceAll(command.EscapeControls(url), "\n", `\n`), id)
	}
	appendLine(result.Status, result.Path, result.ID)
	for _, url := range result.Included {
		appendLine(statusIncluded, url, result.ID)
	}
	for _, id := range result.Superseded {
		appendLine(statusSuperseded, result.Path, id)
	}
	_, err := r.display.Stdout.Write(lines)
	return err
}

func (r *importReport) formatSummary() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := upload.Totals{UploadCount: r.counts[statusUploaded], SkipCount: r.counts[statusSkipped], FailureCount: r.counts[statusFailed], ReplacementCount: r.replacementCount}
	summary := totals.FormatSummary()
	if r.isDryRun {
		summary = fmt.Sprintf("dry run: %d new and %d to compare (%s), %d already stored, %d failed",
			r.counts[statusNew], r.counts[statusCompare], command.FormatBytes(r.plannedBytes), totals.SkipCount, totals.FailureCount)
	}
	if count := r.counts[statusOmitted]; count > 0 {
		summary += fmt.Sprintf("; %d omitted as deleted or changed since their import", count)
	}
	if count := r.counts[statusSuperseded]; count > 0 {
		summary += fmt.Sprintf("; %d superseded by the titles that contain them, and still to be deleted", count)
	}
	if count := r.counts[statusIgnored]; count > 0 {
		summary += fmt.Sprintf("; %d ignored", count)
	}
	return summary
}
