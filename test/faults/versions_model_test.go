package faults_test

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/anishathalye/porcupine"
)

// uploadSet has one bit for each upload of one video ID.
type uploadSet uint64

// versionState is a video with its retained versions. stored includes current.
type versionState struct{ current, stored uploadSet }

// versionAccess is a request with its versions resolved. source is nil for a read of target.
type versionAccess struct {
	source            *operation
	target, condition uploadSet
	// replaced has the candidates for the version that the response names as replaced.
	replaced uploadSet
}

func (a versionAccess) reportsReplacement(replaced uploadSet) bool {
	if a.source.ReplacedVersion == "" {
		return replaced == 0
	}
	return a.replaced&replaced != 0
}

// applyWrite returns the specified status of a write and the state after it. 0 stands for success.
func (s versionState) applyWrite(write versionAccess) (status int, next versionState) {
	switch kind := write.source.Kind; {
	case kind == kindRollback && s.stored&write.target == 0:
		return http.StatusNotFound, s
	case write.source.Condition != "" && s.current != write.condition:
		return http.StatusPreconditionFailed, s
	case kind == kindDelete:
		return 0, versionState{}
	case kind == kindPurge && s.current == write.target:
		return http.StatusConflict, s
	case kind == kindPurge:
		return 0, versionState{s.current, s.stored &^ write.target}
	}
	return 0, versionState{write.target, s.stored | write.target}
}

func (s versionState) listSuccessors(request versionAccess) []any {
	next, isLegal := s, s.current == request.target
	if write := request.source; write != nil {
		var status int
		switch status, next = s.applyWrite(request); {
		case write.isSuccess():
			isLegal = status == 0 && (len(write.Records) == 0 || request.reportsReplacement(s.current&^next.current))
		case write.Status/100 == 4:
			isLegal = status == write.Status
		default: // The outcome is unknown, and a delete may have left retained versions.
			return []any{s, versionState{next.current, next.stored | s.stored}}
		}
	}
	if !isLegal {
		return nil
	}
	return []any{next}
}

var versionsModel = (&porcupine.NondeterministicModel{
	Init: func() []any { return []any{versionState{}} },
	Step: func(state, input, _ any) []any { return state.(versionState).listSuccessors(input.(versionAccess)) },
}).ToModel()

// listVersionOperations is the input of versionsModel, for at most 63 writes.
func (c *checker) listVersionOperations(writes []*operation, reads []access) (operations []porcupine.Operation) {
	getBit := func(upload *operation) uploadSet { return 1 << (slices.Index(writes, upload) + 1) >> 1 } // 0 for nil
	for _, read := range reads {
		operations = append(operations, porcupine.Operation{Input: versionAccess{target: getBit(read.value)}, Output: read.source, Call: read.source.Call, Return: read.source.Return})
	}
	// A version that no record describes can only be that of an upload without a response.
	var unidentified uploadSet
	for _, write := range writes {
		if write.Kind == kindUpload && !write.isSuccess() && !slices.Contains(slices.Collect(maps.Values(c.uploads)), write) {
			unidentified |= getBit(write)
		}
	}
	for _, write := range writes {
		input := versionAccess{write, getBit(c.uploads[write.Version]), getBit(c.uploads[write.Condition]), cmp.Or(getBit(c.uploads[write.ReplacedVersion]), unidentified)}
		if write.Kind == kindUpload {
			input.target = getBit(write)
		}
		// A delete removes versions one by one, so checkAvailability judges a rollback's 404.
		if !write.IsUnsent && write.Status != http.StatusNotFound {
			operations = append(operations, porcupine.Operation{Input: input, Output: write, Call: write.Call, Return: getLatestEffect(write)})
		}
	}
	return operations
}

// checkTakedown requires that no gateway, whatever its faults, serves a version that was deleted or
// purged more than takedownTimeout before the request.
func (c *checker) checkTakedown(read *operation) {
	upload := c.uploads[read.Version]
	if read.Kind != kindSegment && read.Kind != kindPlaylist || read.Status/100 != 2 || upload == nil {
		return
	}
	if slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return write.removesVersion(read.Version) && write.isSuccess() && getLatestEffect(upload) < write.Call && write.Return < read.Call-int64(takedownTimeout)
	}) {
		c.report(promiseTakedown, read, "status %d more than %s after its removal", read.Status, takedownTimeout)
	}
}
