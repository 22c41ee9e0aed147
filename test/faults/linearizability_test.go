package faults_test

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
)

// unknownOutcomeWindow is how long after its failure a write may still take effect.
const unknownOutcomeWindow = time.Minute

func getLatestEffect(write *operation) int64 {
	if write.isSuccess() || write.Status == http.StatusPreconditionFailed || write.Kind == kindPurge && write.Status == http.StatusConflict ||
		write.Kind == kindRollback && write.Status == http.StatusNotFound || write.isUndeleteRefusal() {
		return write.Return
	}
	return write.Return + int64(unknownOutcomeWindow)
}

// access is an operation on one video ID, which is a register. Its value is the upload that is
// current, or nil.
type access struct {
	source     *operation
	value      *operation
	isWrite    bool
	isOptional bool // a delete whose outcome is unknown
	readCount  int  // of an upload's value
}

// register counts the reads that its value still has to serve. No upload becomes current twice, so
// a write that comes before them cannot lead to a linearization, and the search skips it.
type register struct {
	value       *operation
	unreadCount int
}

var registerModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{register{}} },
	Step: func(state, input, _ any) (results []any) {
		current, next := state.(register), input.(access)
		if next.isOptional {
			results = append(results, current)
		}
		if next.isWrite && current.unreadCount == 0 {
			results = append(results, register{next.value, next.readCount})
		} else if !next.isWrite && current.value == next.value {
			results = append(results, register{current.value, max(0, current.unreadCount-1)})
		}
		return results
	},
}).ToModel()

// listReads returns the values that were observed, by video ID. A list reads every ID with its prefix.
func (c *checker) listReads() map[string][]access {
	reads := map[string][]access{}
	for index := range c.history {
		switch next := &c.history[index]; {
		case next.Kind == kindList && next.isSuccess():
			values := map[string]*operation{}
			for _, record := range next.Records {
				values[record.ID] = c.uploads[record.Version]
			}
			for id := range c.byID {
				if strings.HasPrefix(id, next.ID) {
					reads[id] = append(reads[id], access{source: next, value: values[id]})
				}
			}
		case next.isHiddenFileRefusal() || next.isTruncatedFileRefusal():
			reads[next.ID] = append(reads[next.ID], access{source: next})
		case next.Kind == kindFile && next.isSuccess():
			if upload := c.findPosterUpload(next); upload != nil {
				reads[next.ID] = append(reads[next.ID], access{source: next, value: upload})
			} else {
				c.report(promiseBytes, next, "the %d received bytes match no poster", next.BodyBytes)
			}
		case next.Kind != kindLookup && next.Kind != kindStart && next.Kind != kindDownload:
		case next.Kind == kindStart && next.Status == http.StatusNotFound && c.mayBeDeleted(next, next.PathVersion):
			// A delete ends a playback path for good, so this says nothing about the current value.
		case next.Kind == kindStart && next.isSuccess() && c.isPathDeleted(next):
			c.report(promiseLinearizable, next, "the playback path of the deleted version %s started a stream", next.PathVersion)
		case next.Status == http.StatusNotFound || c.uploads[next.Version] != nil:
			reads[next.ID] = append(reads[next.ID], access{source: next, value: c.uploads[next.Version]})
		}
	}
	return reads
}

// isPathDeleted reports whether an acknowledged delete lies between the upload that issued the
// playback path of start, and start.
func (c *checker) isPathDeleted(start *operation) bool {
	upload := c.uploads[start.PathVersion]
	return upload != nil && slices.ContainsFunc(c.byID[start.ID], func(write *operation) bool {
		return write.Kind == kindDelete && write.isSuccess() && getLatestEffect(upload) < write.Call && write.Return < start.Call && !c.mayBeUndeleted(write, start)
	})
}

// removeImpliedReads drops each read that spans another read of the same value, since both can take
// effect at the same instant. The reads that wait for a paused gateway would otherwise make the
// search exponential.
func removeImpliedReads(reads []access) []access {
	slices.SortFunc(reads, func(a, b access) int { return cmp.Compare(a.source.Return, b.source.Return) })
	latestCalls := map[*operation]int64{}
	return slices.DeleteFunc(reads, func(read access) bool {
		if latestCall, found := latestCalls[read.value]; found && latestCall >= read.source.Call {
			return true
		}
		latestCalls[read.value] = read.source.Call
		return false
	})
}

// listRegisterOperations is the input of registerModel.
func listRegisterOperations(writes []*operation, reads []access) (operations []porcupine.Operation) {
	readCounts := map[*operation]int{}
	for _, read := range removeImpliedReads(reads) {
		readCounts[read.value]++
		operations = append(operations, porcupine.Operation{Input: read, Output: read.source, Call: read.source.Call, Return: read.source.Return})
	}
	for _, write := range writes {
		input := access{source: write, isWrite: true, isOptional: write.Kind == kindDelete && !write.isSuccess()}
		if write.Kind == kindUpload {
			input.value, input.readCount = write, readCounts[write]
		}
		// An upload that nobody observed constrains nothing if it may have had no effect, or if it
		// can take effect just before a write that it spans.
		isIrrelevant := write.Kind == kindUpload && readCounts[write] == 0 && (!write.isSuccess() || slices.ContainsFunc(writes, func(other *operation) bool {
			return other.isSuccess() && write.Call < other.Call && other.Return < write.Return
		}))
		if !write.IsUnsent && !isIrrelevant {
			operations = append(operations, porcupine.Operation{Input: input, Output: write, Call: write.Call, Return: getLatestEffect(write)})
		}
	}
	return operations
}

func (c *checker) checkLinearizability() {
	reads := c.listReads()
	for id, writes := range c.byID {
		model, listOperations := registerModel, listRegisterOperations
		if strings.Contains(id, editedPurpose) {
			model, listOperations = versionsModel, c.listVersionOperations
		}
		operations := listOperations(writes, slices.Clone(reads[id]))
		result := porcupine.CheckOperationsTimeout(model, operations, 5*time.Minute)
		if result == porcupine.Illegal {
			c.report(promiseLinearizable, findFirstUnexplained(model, operations), "no order of the %d operations on %s explains the responses from here on", len(operations), id)
		} else if result != porcupine.Ok {
			c.violations[promiseLinearizable] = append(c.violations[promiseLinearizable], fmt.Sprintf("the check of %d operations on %s timed out", len(operations), id))
		}
	}
}

// findFirstUnexplained returns the earliest response that the longest partial linearization lacks.
func findFirstUnexplained(model porcupine.Model, operations []porcupine.Operation) *operation {
	_, information := porcupine.CheckOperationsVerbose(model, operations, time.Minute)
	var longest []int
	for _, partial := range information.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	isExplained := map[int]bool{}
	for _, index := range longest {
		isExplained[index] = true
	}
	first := -1
	for index, candidate := range operations {
		if !isExplained[index] && (first < 0 || candidate.Return < operations[first].Return) {
			first = index
		}
	}
	return operations[max(first, 0)].Output.(*operation)
}
