package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
)

// importStatus is the first column of an import's report.
type importStatus string

const (
	statusUploaded importStatus = "uploaded"
	statusSkipped  importStatus = "skipped"  // The video has the title's content.
	statusOmitted  importStatus = "omitted"  // The video was deleted or changed after its import.
	statusFailed   importStatus = "failed"   // The title, or a directory's listing, has failed.
	statusIncluded importStatus = "included" // The key belongs to the title of the same ID.
	statusIgnored  importStatus = "ignored"  // The key belongs to no title.
	statusNew      importStatus = "new"      // In a dry run, the video does not exist.
	statusCompare  importStatus = "compare"  // In a dry run, the video exists and may differ.
)

// importResult is one line of the report with --json.
type importResult struct {
	transferResult
	Status   importStatus `json:"status"`
	Reason   string       `json:"reason,omitempty"`
	KeyCount int          `json:"key_count,omitempty"`
	// Included has the URLs of the title's keys that are neither Path nor below it.
	Included []string `json:"included,omitempty"`
}

// importReport prints and counts one result at a time.
type importReport struct {
	display          *progress
	isJSON, isDryRun bool

	mutex                        sync.Mutex
	counts                       map[importStatus]int
	titleCount, replacementCount int
	// plannedBytes is what the import of a dry run would download.
	plannedBytes int64
}

func (r *importReport) addTitle(result importResult, size int64) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch r.titleCount++; {
	case result.Status == statusNew || result.Status == statusCompare:
		r.plannedBytes += size
	case result.Status == statusUploaded && result.Replaced != nil:
		r.replacementCount++
	}
	return r.printResult(result)
}

func (r *importReport) addIgnored(url, reason string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.printResult(importResult{Status: statusIgnored, Reason: reason, transferResult: transferResult{Path: url}})
}

func (r *importReport) printResult(result importResult) error {
	switch r.counts[result.Status]++; {
	case r.isJSON:
		return json.NewEncoder(r.display.stdout).Encode(result)
	case result.Status == statusUploaded:
		printWarnings(r.display, result.transferResult)
	case result.Error+result.Reason != "":
		printReason(r.display, string(result.Status), result.Path, result.Error+result.Reason)
	}
	var lines []byte
	appendLine := func(status importStatus, url string) {
		lines = fmt.Appendf(lines, "%s\t%s\t%s\n", status, strings.ReplaceAll(EscapeControls(url), "\n", `\n`), result.ID)
	}
	appendLine(result.Status, result.Path)
	for _, url := range result.Included {
		appendLine(statusIncluded, url)
	}
	_, err := r.display.stdout.Write(lines)
	return err
}

func (r *importReport) formatSummary() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := transferTotals{uploadCount: r.counts[statusUploaded], skipCount: r.counts[statusSkipped], failureCount: r.counts[statusFailed], replacementCount: r.replacementCount}
	summary := totals.formatSummary()
	if r.isDryRun {
		summary = fmt.Sprintf("dry run: %d new and %d to compare (%s), %d already stored, %d failed",
			r.counts[statusNew], r.counts[statusCompare], formatBytes(r.plannedBytes), totals.skipCount, totals.failureCount)
	}
	if count := r.counts[statusOmitted]; count > 0 {
		summary += fmt.Sprintf("; %d omitted as deleted or changed since their import", count)
	}
	if count := r.counts[statusIgnored]; count > 0 {
		summary += fmt.Sprintf("; %d ignored", count)
	}
	return summary
}
