package faults_test

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"
)

// uploadSet has one bit for each upload of one video ID.
type uploadSet uint64

// versionState is a video with its retained versions. stored includes current. hidden has the versions whose poster is hidden.
type versionState struct {
	current, stored, hidden uploadSet
	// trash has the deleted videos of an ID that gets undeletes, the last one first.
	trash [maxDeleteCount]struct{ current, stored uploadSet }
}

// maxDeleteCount bounds the deletes of an ID with restoredPurpose.
const maxDeleteCount = 16

// versionAccess is a request with its versions resolved. source is nil for a read of target.
type versionAccess struct {
	source            *operation
	target, condition uploadSet
	// replaced has the candidates for the version that the response names as replaced.
	replaced uploadSet
	// isPosterRead means that target is the version whose poster was served, or 0 if it was refused.
	isPosterRead bool
}

func (a versionAccess) reportsReplacement(replaced uploadSet) bool {
	if a.source.ReplacedVersion == "" {
		return replaced == 0
	}
	return a.replaced&replaced != 0
}

func (s versionState) isTrashed(target uploadSet) bool {
	return slices.ContainsFunc(s.trash[:], func(deleted struct{ current, stored uploadSet }) bool { return deleted.stored&target != 0 })
}

// applyWrite returns the specified status of a write and the state after it. 0 stands for success.
func (s versionState) applyWrite(write versionAccess) (status int, next versionState) {
	switch kind := write.source.Kind; {
	case kind == kindRollback && s.stored&write.target == 0:
		return http.StatusNotFound, s
	case write.source.Condition != "" && s.current != write.condition:
		return http.StatusPreconditionFailed, s
	case kind == kindDelete && s.current != 0 && strings.Contains(write.source.ID, restoredPurpose):
		copy(next.trash[1:], s.trash[:])
		next.trash[0].current, next.trash[0].stored = s.current, s.stored
		return 0, next
	case kind == kindDelete:
		return 0, versionState{trash: s.trash}
	case kind == kindUndelete && s.current != 0:
		return http.StatusConflict, s
	case kind == kindUndelete && s.trash[0].current == 0:
		return http.StatusNotFound, s
	case kind == kindUndelete:
		copy(next.trash[:], s.trash[1:])
		next.current, next.stored = s.trash[0].current, s.trash[0].stored
		return 0, next
	case kind == kindPurge && (s.current == write.target || s.isTrashed(write.target)):
		return http.StatusConflict, s
	case kind == kindPurge:
		return 0, versionState{s.current, s.stored &^ write.target, s.hidden, s.trash}
	case kind == kindHide:
		return 0, versionState{s.current, s.stored, s.stored, s.trash}
	case kind == kindPublish:
		return 0, versionState{s.current, s.stored, s.hidden &^ s.current, s.trash}
	}
	return 0, versionState{write.target, s.stored | write.target, s.hidden, s.trash}
}

func (s versionState) listSuccessors(request versionAccess) []any {
	next, isLegal := s, s.current == request.target
	if request.isPosterRead {
		isLegal = s.current != 0 && s.current&^s.hidden == request.target
	} else if write := request.source; write != nil {
		var status int
		switch status, next = s.applyWrite(request); {
		case write.isSuccess():
			isLegal = status == 0 && (len(write.Records) == 0 || request.reportsReplacement(s.current&^next.current) && (write.Kind != kindUndelete || next.current == request.target))
		case write.Status/100 == 4:
			// The state omits the trash of the other IDs.
			mayBeTrashed := write.Kind == kindPurge && s.stored&request.target == 0 && !strings.Contains(write.ID, restoredPurpose)
			if isLegal = status == write.Status || mayBeTrashed && write.Status == http.StatusConflict; isLegal {
				next = s
			}
		default: // The outcome is unknown.
			return []any{s, next}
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
		operations = append(operations, porcupine.Operation{Input: versionAccess{target: getBit(read.value), isPosterRead: read.source.Kind == kindFile}, Output: read.source, Call: read.source.Call, Return: read.source.Return})
	}
	// A version that no record describes can only be that of an upload without a response.
	var unidentified uploadSet
	for _, write := range writes {
		if write.Kind == kindUpload && !write.isSuccess() && !slices.Contains(slices.Collect(maps.Values(c.uploads)), write) {
			unidentified |= getBit(write)
		}
	}
	for _, write := range writes {
		input := versionAccess{source: write, target: getBit(c.uploads[write.Version]), condition: getBit(c.uploads[write.Condition]), replaced: cmp.Or(getBit(c.uploads[write.ReplacedVersion]), unidentified)}
		if write.Kind == kindUpload {
			input.target = getBit(write)
		}
		if !write.IsUnsent {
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
	if c.isAfterTakedownTimeout(read) {
		c.report(promiseTakedown, read, "status %d more than %s after its removal", read.Status, takedownTimeout)
	} else if slices.ContainsFunc(c.absences[read.ID], func(lookup *operation) bool {
		return getLatestEffect(upload) < lookup.Call && c.getPurgeDeadline(lookup) < read.Call-int64(takedownTimeout) && !c.mayBeUndeleted(lookup, read)
	}) {
		c.report(promiseTakedown, read, "status %d more than %s after a lookup has shown its delete", read.Status, purgeTimeout+takedownTimeout)
	}
}

// isAfterTakedownTimeout reports whether the removal of read.Version was acknowledged more than takedownTimeout before read.
func (c *checker) isAfterTakedownTimeout(read *operation) bool {
	upload := c.uploads[read.Version]
	return upload != nil && slices.ContainsFunc(c.byID[read.ID], func(write *operation) bool {
		return write.removesVersion(read.Version) && write.isSuccess() && getLatestEffect(upload) < write.Call && write.Return < read.Call-int64(takedownTimeout) &&
			(write.Kind != kindDelete || !c.mayBeUndeleted(write, read))
	})
}

// getPurgeDeadline returns when the versions must be purged whose delete lookup has seen, even if that delete failed.
// The purge needs purgeTimeout without a fault of a controller, a metadata member or the whole cluster.
func (c *checker) getPurgeDeadline(lookup *operation) int64 {
	deadline := lookup.Return + int64(purgeTimeout)
	for _, injected := range c.faults {
		role, _, _ := strings.Cut(injected.Kind, " ")
		if slices.Contains([]string{"controller", "metadata", "cluster", "unknown"}, role) && injected.Start < deadline {
			deadline = max(deadline, injected.End+int64(purgeTimeout))
		}
	}
	return deadline
}
