package faults_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/zeebo/xxh3"
)

// TestChecker gives the checker short histories whose result is known.
func TestChecker(t *testing.T) {
	contents := map[string]content{"v1": {Offset: 1, Size: 300, SegmentBytes: 100}, "v2": {Offset: 1000, Size: 300, SegmentBytes: 100}}
	describe := func(version string) []recordDigest {
		return []recordDigest{{ID: "a", Version: version, SHA256: fmt.Sprintf("%x", sha256.Sum256(contents[version].getBytes())), Size: 300, DistinctHomes: 12}}
	}
	upload := func(version string) operation {
		return operation{Kind: kindUpload, Status: 201, Content: contents[version], Version: version, Records: describe(version)}
	}
	lookUp := func(version string) operation {
		return operation{Kind: kindLookup, Status: 200, Version: version, Records: describe(version)}
	}
	readSegment := func(version, sentVersion string, index, sentIndex int) operation {
		sent := contents[sentVersion].getBytes()[100*sentIndex:][:100]
		return operation{Kind: kindSegment, Status: 200, Version: version, Index: index, BodyBytes: 100, BodyHash: xxh3.Hash(sent)}
	}
	fail := func(kind operationKind, status int, gateway string) operation {
		return operation{Kind: kind, Status: status, Error: "failed", Gateway: gateway}
	}
	deletion, absent := operation{Kind: kindDelete, Status: 204}, fail(kindLookup, 404, "")
	unknownUpload, missingSegment, sharedHome := fail(kindUpload, 0, "faulty"), fail(kindSegment, 404, ""), upload("v1")
	unknownUpload.Content, missingSegment.Version, sharedHome.Records[0].DistinctHomes = contents["v2"], "v1", 11
	interruptedUpload, lateSegment, wrongRange := unknownUpload, readSegment("v1", "v1", 1, 1), readSegment("v1", "v1", 1, 1)
	interruptedUpload.IsInterrupted, lateSegment.Deadline, wrongRange.Length = true, -int64(time.Second), 50
	resume := func(sentOffset, reportedOffset int) operation {
		return operation{Kind: kindResumable, Status: 204, SentOffset: sentOffset, ReportedOffset: &reportedOffset}
	}
	oldPathStart, refusedStart := operation{Kind: kindStart, Status: 200, Version: "v2", PathVersion: "v1"}, fail(kindStart, 404, "")
	refusedStart.PathVersion = "v1"
	interruptedChunk := operation{Kind: kindResumable, Error: "interrupted", IsInterrupted: true, SentOffset: 200}
	addition, removal := operation{Kind: kindTrackAddition, Status: 200, Resource: "x"}, operation{Kind: kindTrackRemoval, Status: 200, Resource: "x"}
	undeletion := operation{Kind: kindUndelete, Status: 200, Version: "v1", Records: describe("v1")}
	readTitle := func(parts ...string) operation { return operation{Kind: kindTitle, Status: 200, Parts: parts} }

	for name, example := range map[string]struct {
		history  []operation
		expected promise
	}{
		"correct":                      {[]operation{upload("v1"), upload("v2"), lookUp("v2"), readSegment("v1", "v1", 2, 2), deletion, absent, missingSegment}, ""},
		"late unknown upload":          {[]operation{upload("v1"), unknownUpload, lookUp("v1"), lookUp("v2")}, ""},
		"unknown delete":               {[]operation{upload("v1"), fail(kindDelete, 503, "faulty"), lookUp("v1")}, ""},
		"lost upload":                  {[]operation{upload("v1"), absent}, promiseLinearizable},
		"upload missing in a list":     {[]operation{upload("v1"), {Kind: kindList, Status: 200}}, promiseLinearizable},
		"stale lookup":                 {[]operation{upload("v1"), upload("v2"), lookUp("v1")}, promiseLinearizable},
		"undone delete":                {[]operation{upload("v1"), deletion, lookUp("v1")}, promiseLinearizable},
		"undone unknown upload":        {[]operation{upload("v1"), unknownUpload, lookUp("v2"), lookUp("v1")}, promiseLinearizable},
		"path across an overwrite":     {[]operation{upload("v1"), upload("v2"), oldPathStart}, ""},
		"path ended by a delete":       {[]operation{upload("v1"), deletion, upload("v2"), refusedStart}, ""},
		"path without a delete":        {[]operation{upload("v1"), upload("v2"), refusedStart}, promiseLinearizable},
		"path of a deleted video":      {[]operation{upload("v1"), deletion, upload("v2"), oldPathStart}, promiseLinearizable},
		"stale segment":                {[]operation{upload("v1"), upload("v2"), readSegment("v2", "v1", 0, 0)}, promiseBytes},
		"reordered segment":            {[]operation{upload("v1"), readSegment("v1", "v1", 0, 1)}, promiseBytes},
		"eleven servers":               {[]operation{sharedHome}, promiseRecord},
		"replaced version is gone":     {[]operation{upload("v1"), upload("v2"), missingSegment}, promiseReadable},
		"failed download":              {[]operation{upload("v1"), fail(kindDownload, 503, "")}, promiseReadable},
		"stored partial body":          {[]operation{upload("v1"), interruptedUpload, {Kind: kindLookup, Status: 200, Records: describe("v2")}}, promiseRecord},
		"ignored range":                {[]operation{upload("v1"), wrongRange}, promiseBytes},
		"late segment":                 {[]operation{upload("v1"), lateSegment}, promiseSmooth},
		"resumed upload":               {[]operation{resume(100, 100), interruptedChunk, resume(0, 150), resume(300, 300)}, ""},
		"lost chunk":                   {[]operation{resume(100, 100), interruptedChunk, resume(0, 99)}, promiseOffset},
		"unsent bytes":                 {[]operation{resume(100, 100), interruptedChunk, resume(0, 201)}, promiseOffset},
		"lost resumable upload":        {[]operation{resume(100, 100), fail(kindResumable, 404, "faulty")}, promiseWritable},
		"edited title":                 {[]operation{addition, readTitle("x"), removal, readTitle()}, ""},
		"lost track":                   {[]operation{addition, readTitle()}, promiseLinearizable},
		"undone track removal":         {[]operation{addition, removal, readTitle("x")}, promiseLinearizable},
		"corrupt track":                {[]operation{readTitle("x" + corruptSuffix)}, promiseBytes},
		"restored path":                {[]operation{upload("v1"), deletion, undeletion, {Kind: kindStart, Status: 200, Version: "v1", PathVersion: "v1"}}, ""},
		"restored earlier video":       {[]operation{upload("v1"), deletion, upload("v2"), deletion, undeletion}, promiseLinearizable},
		"restored over an upload":      {[]operation{upload("v1"), deletion, upload("v2"), undeletion}, promiseLinearizable},
		"restored, but absent":         {[]operation{upload("v1"), deletion, undeletion, absent}, promiseLinearizable},
		"restored without segments":    {[]operation{upload("v1"), deletion, undeletion, missingSegment}, promiseReadable},
		"restored from an empty trash": {[]operation{upload("v1"), deletion, fail(kindUndelete, 404, "")}, promiseLinearizable},
		"failed delete":                {[]operation{fail(kindDelete, 503, "")}, promiseWritable},
	} {
		for index := range example.history {
			next := &example.history[index]
			if next.ID, next.Call, next.Return = "a", int64(2*index), int64(2*index+1); strings.HasPrefix(name, "restored") {
				if next.ID, next.Records = restoredPurpose, slices.Clone(next.Records); len(next.Records) > 0 {
					next.Records[0].ID = next.ID
				}
			}
		}
		violations := checkHistory(example.history, []fault{{End: int64(time.Second), Excuses: []string{"faulty"}}}, false)
		var expected []promise
		if example.expected != "" {
			expected = append(expected, example.expected)
		}
		assert.Equal(t, expected, slices.Collect(maps.Keys(violations)), "%s: %v", name, violations)
	}
}

func TestCheckerOfVersions(t *testing.T) {
	write := func(kind operationKind, version, condition, replaced string) operation {
		sent := content{Offset: int(version[0]), Size: 300, SegmentBytes: 300}
		record := recordDigest{ID: editedPurpose, Version: version, SHA256: fmt.Sprintf("%x", sha256.Sum256(sent.getBytes())), Size: 300, DistinctHomes: 12}
		return operation{Kind: kind, Status: 200, Content: sent, Version: version, Condition: condition, ReplacedVersion: replaced, Records: []recordDigest{record}}
	}
	refuse := func(condition string) operation {
		return operation{Kind: kindDelete, Status: 412, Error: "failed", Condition: condition}
	}
	deletion, purge := operation{Kind: kindDelete, Status: 204}, operation{Kind: kindPurge, Status: 200, Version: "a"}
	rollback, playlist := write(kindRollback, "a", "", "b"), operation{Kind: kindPlaylist, Status: 200, Version: "a", Index: 1}
	unanswered, replaceUnseen := operation{Kind: kindUpload, Error: "failed", Gateway: "faulty", Content: write(kindUpload, "c", "", "").Content}, write(kindUpload, "d", "", "unseen")
	failedDelete, absent := operation{Kind: kindDelete, Error: "failed", Gateway: "faulty"}, operation{Kind: kindLookup, Status: 404, Error: "failed"}
	missingRollback := operation{Kind: kindRollback, Status: 404, Error: "failed", Version: "a"}

	// Each history follows the uploads of a and b. Its requests are 6 s apart.
	for expected, histories := range map[promise][][]operation{
		"": {
			{rollback, refuse("b"), write(kindUpload, "c", "a", "a"), purge, playlist}, {unanswered, replaceUnseen},
			{failedDelete, rollback}, {failedDelete, absent, playlist, playlist, playlist, missingRollback},
		},
		promiseLinearizable: {
			{write(kindUpload, "c", "a", "b")}, {write(kindUpload, "c", conditionAbsent, "b")}, {write(kindUpload, "c", "", "")},
			{refuse("b")}, {purge, rollback}, {deletion, write(kindRollback, "a", "", "")}, {rollback, write(kindLookup, "b", "", "")},
			{replaceUnseen}, {deletion, replaceUnseen}, {unanswered, write(kindLookup, "c", "", ""), replaceUnseen},
			{missingRollback}, {failedDelete, missingRollback, write(kindLookup, "b", "", "")}, {failedDelete, absent, write(kindRollback, "a", "", "")},
		},
		promiseTakedown: {{deletion, playlist, playlist}, {purge, playlist, playlist}, {failedDelete, absent, playlist, playlist, playlist, playlist}},
	} {
		for _, history := range histories {
			history = append([]operation{write(kindUpload, "a", conditionAbsent, ""), write(kindUpload, "b", "", "a")}, history...)
			for index := range history {
				calledAt := int64(index) * int64(6*time.Second)
				history[index].ID, history[index].Call, history[index].Return = editedPurpose, calledAt, calledAt+1
			}
			violations := checkHistory(history, []fault{{End: int64(time.Minute), Excuses: []string{"faulty"}}}, false)
			assert.Equal(t, "["+string(expected)+"]", fmt.Sprint(slices.Collect(maps.Keys(violations))), "%+v: %v", history[2:], violations)
		}
	}
}

func TestCheckerAcceptsOnlyConfirmedRefusals(t *testing.T) {
	const second = int64(time.Second)
	sent := content{Offset: 1, Size: 300, SegmentBytes: 100}
	record := recordDigest{ID: "a", Version: "v1", SHA256: fmt.Sprintf("%x", sha256.Sum256(sent.getBytes())), Size: 300, DistinctHomes: 12}
	type example struct {
		put, refusal operation
		isSaturated  bool
	}
	for name, change := range map[string]func(*example){
		"accepted":               func(*example) {},
		"PUT of 9 s":             func(e *example) { e.put.Return -= second },
		"PUT before the refusal": func(e *example) { e.put.Call, e.put.Return = 0, e.refusal.Call-1 },
		"PUT after the refusal":  func(e *example) { e.put.Call, e.put.Return = e.refusal.Return+1, 100*second },
		"excused PUT":            func(e *example) { e.put.Gateway = "faulty" },
		"refusal after 24 s":     func(e *example) { e.refusal.Return -= second },
		"another cause":          func(e *example) { e.refusal.Error = "connection refused" },
		"unsaturated disks":      func(e *example) { e.isSaturated = false },
	} {
		next := example{
			put:         operation{Kind: kindUpload, ID: "a", Call: 15 * second, Return: 25 * second, Status: 201, Content: sent, Version: "v1", Records: []recordDigest{record}},
			refusal:     operation{Kind: kindUpload, ID: "b", Call: 20 * second, Return: 45 * second, Status: 503, Error: "write backlog", Content: sent},
			isSaturated: true,
		}
		change(&next)
		violations := checkHistory([]operation{next.put, next.refusal}, []fault{{End: 100 * second, Excuses: []string{"faulty"}}}, next.isSaturated)
		var expected []promise
		if name != "accepted" {
			expected = append(expected, promiseWritable)
		}
		assert.Equal(t, expected, slices.Collect(maps.Keys(violations)), "%s: %v", name, violations)
	}
}

func TestCheckerExcusesATimeoutOnlyAfterLongFaults(t *testing.T) {
	for name, example := range map[string]struct {
		faultSeconds [][2]int64
		isViolation  bool
	}{
		"12 s in all":         {[][2]int64{{50, 70}, {0, 17}}, false},
		"11 s in all":         {[][2]int64{{50, 70}, {0, 16}}, true},
		"simultaneous faults": {[][2]int64{{20, 31}, {22, 30}}, true},
	} {
		const second = int64(time.Second)
		faults := []fault{{End: 100 * second, Excuses: []string{"other"}}}
		for _, seconds := range example.faultSeconds {
			faults = append(faults, fault{Start: seconds[0] * second, End: seconds[1] * second, Excuses: []string{everyGateway}})
		}
		timeout := operation{Kind: kindLookup, ID: "a", Call: 10 * second, Return: 10*second + int64(requestTimeout), Error: "timeout"}
		assert.Equal(t, example.isViolation, len(checkHistory([]operation{timeout}, faults, true)[promiseReadable]) > 0, name)
	}
}

// checkSequence numbers the requests of history, and returns the broken promises. An operation without a Kind is a loss of the catalog.
func checkSequence(id string, history []operation) string {
	faults := []fault{{End: int64(time.Minute), Excuses: []string{"faulty"}}}
	var requests []operation
	for index, next := range history {
		if next.ID, next.Call, next.Return = id, int64(2*index), int64(2*index+1); next.Kind == "" {
			faults = append(faults, fault{Start: next.Call, End: next.Return, CatalogLostAt: next.Call})
			continue
		}
		if body := next.Content.getBytes(); next.isSuccess() && len(body) > 0 {
			next.Records = []recordDigest{{ID: id, Version: next.Version, SHA256: fmt.Sprintf("%x", sha256.Sum256(body)), Size: int64(len(body)), DistinctHomes: 12}}
		}
		requests = append(requests, next)
	}
	return fmt.Sprint(slices.Sorted(maps.Keys(checkHistory(requests, faults, false))))
}

func TestCheckerOfPublicFiles(t *testing.T) {
	getContent := func(version string) content { return content{Offset: int(version[0]), Size: 100, IsPoster: true} }
	newWrite := func(kind operationKind, version, replaced string) operation {
		return operation{Kind: kind, Status: 200, Content: getContent(version), Version: version, ReplacedVersion: replaced}
	}
	readPoster := func(version string) operation {
		return operation{Kind: kindFile, Status: 200, BodyBytes: 100, BodyHash: xxh3.Hash(getContent(version).getPoolBytes())}
	}
	hide, publish, rollback := operation{Kind: kindHide, Status: 200}, operation{Kind: kindPublish, Status: 200}, newWrite(kindRollback, "a", "b")
	refusal, failedHide := operation{Kind: kindFile, Status: 404, Error: "has no public file"}, operation{Kind: kindHide, Error: "failed", Gateway: "faulty"}
	var catalogLoss operation

	// Each history follows the uploads of a and b.
	for expected, histories := range map[promise][][]operation{
		"": {{readPoster("b"), hide, refusal, publish, readPoster("b"), rollback, refusal}, {rollback, failedHide, readPoster("a"), refusal}},
		promiseLinearizable: {
			{refusal}, {readPoster("a")}, {hide, readPoster("b")}, {hide, publish, refusal}, {hide, rollback, readPoster("a")},
			{hide, publish, rollback, readPoster("a")}, {failedHide, refusal, readPoster("b")}, {hide, failedHide, refusal, catalogLoss, readPoster("b")},
			{failedHide, refusal, catalogLoss, readPoster("b")},
		},
		promiseBytes:    {{readPoster("c")}},
		promiseWritable: {{{Kind: kindHide, Status: 503, Error: "failed"}}},
	} {
		for _, history := range histories {
			uploads := []operation{newWrite(kindUpload, "a", ""), newWrite(kindUpload, "b", "a")}
			assert.Equal(t, "["+string(expected)+"]", checkSequence(editedPurpose, append(uploads, history...)), "%+v", history)
		}
	}
}

func TestCheckerOfCatalogLosses(t *testing.T) {
	newRequest := func(kind operationKind, version string) operation {
		return operation{Kind: kind, Status: 200, Content: content{Offset: int(version[0]), Size: 100}, Version: version}
	}
	readA, readB, absent := newRequest(kindLookup, "a"), newRequest(kindLookup, "b"), operation{Kind: kindLookup, Status: 404, Error: "failed"}
	failedUpload := operation{Kind: kindUpload, Content: readB.Content, Error: "failed", Gateway: "faulty"}
	failedDelete := operation{Kind: kindDelete, Error: "failed", Gateway: "faulty"}
	var catalogLoss operation

	// Each history follows the upload of a.
	for expected, histories := range map[promise][][]operation{
		"": {{failedUpload, catalogLoss, readA}, {failedUpload, readB, catalogLoss, readB}},
		promiseLinearizable: {
			{failedUpload, readB, catalogLoss, readA}, {failedDelete, absent, catalogLoss, readA},
			{newRequest(kindUpload, "b"), catalogLoss, readA}, {failedUpload, readB, catalogLoss, absent},
			{failedUpload, catalogLoss, readB, readA}, {failedUpload, readB, readA, catalogLoss},
			{{Kind: kindDelete, Status: 204}, failedDelete, catalogLoss, readA}, {absent, failedDelete, catalogLoss},
		},
	} {
		for _, history := range histories {
			assert.Equal(t, "["+string(expected)+"]", checkSequence("pilot", append([]operation{newRequest(kindUpload, "a")}, history...)), "%+v", history)
		}
	}
}

func TestCheckerRequiresEvidenceForARefusedStart(t *testing.T) {
	const second = int64(time.Second)
	refusal := operation{Kind: kindStart, Call: 200 * second, Return: 201 * second, Status: 503, Error: "no capacity for another stream"}
	repeatSegment := func(count int, callSecond, returnSecond int64) []operation {
		return slices.Repeat([]operation{{Kind: kindSegment, IsInterrupted: true, Call: callSecond * second, Return: returnSecond * second}}, count)
	}
	for name, example := range map[string]struct {
		segments    []operation
		injected    fault
		isSaturated bool
		expected    promise
	}{
		"idle cluster":          {expected: promiseAdmitted},
		"saturated disks":       {isSaturated: true},
		"4 late segments":       {segments: repeatSegment(4, 195, 198)},
		"3 late segments":       {segments: repeatSegment(3, 195, 198), expected: promiseAdmitted},
		"fast segments":         {segments: repeatSegment(4, 197, 198), expected: promiseAdmitted},
		"earlier late segments": {segments: repeatSegment(4, 180, 184), expected: promiseAdmitted},
		"paused server":         {injected: fault{Kind: "storage pause", End: 300 * second}, expected: promiseAdmitted},
		"hung disk":             {injected: fault{Kind: "storage hung-disk", End: 300 * second}, expected: promiseAdmitted},
		"controller partition":  {injected: fault{Kind: "controller partition", End: 300 * second}, expected: promiseAdmitted},
		"short CPU shortage":    {injected: fault{Kind: cpuShortageKind, Start: 177 * second, End: 180 * second}, expected: promiseAdmitted},
		"recent CPU shortage":   {injected: fault{Kind: cpuShortageKind, End: 90 * second}, expected: issueNeedlessRefusal},
		"earlier CPU shortage":  {injected: fault{Kind: cpuShortageKind, End: 70 * second}, expected: promiseAdmitted},
	} {
		violations := checkHistory(append(example.segments, refusal), []fault{example.injected}, example.isSaturated)
		assert.Equal(t, "["+string(example.expected)+"]", fmt.Sprint(slices.Collect(maps.Keys(violations))), name)
	}
}

func TestMissingHomesAreExcusedOnlyDuringARestore(t *testing.T) {
	c, lookup := &checker{faults: []fault{{Start: 10, End: 20, CatalogLostAt: 11}, {End: 40}}}, &operation{Kind: kindLookup, Call: 15, Return: 16}
	assert.True(t, c.awaitsUnreadNodes(lookup, recordDigest{DistinctHomes: 11, MissingHomes: 1}))
	assert.False(t, c.awaitsUnreadNodes(lookup, recordDigest{DistinctHomes: 11}), "two fragments share a server")
	assert.False(t, c.awaitsUnreadNodes(lookup, recordDigest{DistinctHomes: 7, MissingHomes: 5}))
	assert.False(t, c.awaitsUnreadNodes(&operation{Kind: kindLookup, Call: 21, Return: 22}, recordDigest{DistinctHomes: 11, MissingHomes: 1}))
}

func TestCheckerOfAbortedResponses(t *testing.T) {
	sent := content{Offset: 1, Size: 300, SegmentBytes: 100}
	record := recordDigest{ID: "a", Version: "v1", SHA256: fmt.Sprintf("%x", sha256.Sum256(sent.getBytes())), Size: 300, DistinctHomes: 12}
	upload := operation{Kind: kindUpload, ID: "a", Status: 201, Return: 1, Content: sent, Version: "v1", Records: []recordDigest{record}}
	setTimes := func(next operation, callMS, returnMS int64) operation {
		next.ID, next.Call, next.Return = "a", callMS*int64(time.Millisecond), returnMS*int64(time.Millisecond)
		return next
	}
	newRefusal := func(gateway string, hasTransportError bool) operation {
		return setTimes(operation{Kind: kindFile, Status: 404, Error: "failed", Gateway: gateway, HasTransportError: hasTransportError}, 10, 20)
	}
	const resetError = "stream error: stream ID 1; INTERNAL_ERROR; received from peer"
	segment := operation{Kind: kindSegment, Version: "v1", Error: resetError, HasTransportError: true}
	file, closedSegment := operation{Kind: kindFile, Error: resetError, HasTransportError: true}, segment
	closedSegment.Error = "EOF"
	deletion, hide := operation{Kind: kindDelete, Status: 204}, operation{Kind: kindHide, Status: 200}

	for name, example := range map[string]struct {
		history    []operation
		isAccepted bool
	}{
		"404 truncated by a fault":      {[]operation{newRefusal("faulty", true)}, true},
		"404 truncated without a fault": {[]operation{newRefusal("", true)}, false},
		"wrong 404 during a fault":      {[]operation{newRefusal("faulty", false)}, false},
		"reset by a delete":             {[]operation{setTimes(segment, 10, 2000), setTimes(deletion, 20, 30)}, true},
		"reset before the access check": {[]operation{setTimes(segment, 10, 900), setTimes(deletion, 20, 30)}, false},
		"reset before a delete":         {[]operation{setTimes(segment, 10, 2000), setTimes(deletion, 2010, 2020)}, false},
		"closed without a response":     {[]operation{setTimes(closedSegment, 10, 2000), setTimes(deletion, 20, 30)}, false},
		"reset by a hide":               {[]operation{setTimes(file, 10, 2000), setTimes(hide, 20, 30)}, true},
		"reset without a hide":          {[]operation{setTimes(file, 10, 2000)}, false},
		"reset after a hide":            {[]operation{setTimes(hide, 20, 30), setTimes(file, 40, 2000)}, false},
	} {
		violations := checkHistory(append([]operation{upload}, example.history...), []fault{{End: int64(time.Second), Excuses: []string{"faulty"}}}, false)
		assert.Equal(t, example.isAccepted, len(violations[promiseReadable]) == 0, "%s: %v", name, violations)
	}
}

func TestAbortedResponsesMustMatchTheVideoState(t *testing.T) {
	newUpload := func(offset int, version, replacedVersion string) operation {
		sent := content{Offset: offset, Size: 300, SegmentBytes: 100}
		record := recordDigest{ID: editedPurpose, Version: version, SHA256: fmt.Sprintf("%x", sha256.Sum256(sent.getBytes())), Size: 300, DistinctHomes: 12}
		return operation{Kind: kindUpload, Status: 201, Content: sent, Version: version, ReplacedVersion: replacedVersion, Records: []recordDigest{record}}
	}
	newReset := func(kind operationKind, version string, status int) operation {
		return operation{Kind: kind, Version: version, Status: status, Error: "INTERNAL_ERROR; received from peer", HasTransportError: true}
	}
	hide, publish := operation{Kind: kindHide, Status: 200}, operation{Kind: kindPublish, Status: 204}
	deletion, rollback := operation{Kind: kindDelete, Status: 204}, operation{Kind: kindRollback, Status: 200, Version: "v1"}
	refusal := operation{Kind: kindFile, Status: 404, Error: "EOF", Gateway: "faulty", HasTransportError: true}
	file, segment := newReset(kindFile, "", 0), newReset(kindSegment, "v2", 0)
	excusedFile, lateSegment := file, segment
	excusedFile.Gateway, lateSegment.Call = "faulty", int64(takedownTimeout)

	for name, example := range map[string]struct {
		history    []operation
		isAccepted bool
	}{
		"truncated 404 of a hidden file":          {[]operation{hide, refusal}, true},
		"truncated 404 of a public file":          {[]operation{refusal}, false},
		"truncated 404 of a republished file":     {[]operation{hide, publish, refusal}, false},
		"reset by a hide":                         {[]operation{file, hide}, true},
		"reset by a rollback":                     {[]operation{file, rollback}, false},
		"reset by a fault during a rollback":      {[]operation{excusedFile, rollback}, true},
		"reset by an overwrite":                   {[]operation{file, newUpload(3, "v3", "v2")}, false},
		"reset within takedownTimeout":            {[]operation{deletion, segment}, true},
		"reset of a read after takedownTimeout":   {[]operation{deletion, lateSegment}, false},
		"reset of a 500 response during a delete": {[]operation{newReset(kindSegment, "v2", 500), deletion}, false},
	} {
		// Each aborted response overlaps the operations that follow it. The others are sequential.
		history := append([]operation{newUpload(1, "v1", ""), newUpload(2, "v2", "v1")}, example.history...)
		for index := range history {
			next := &history[index]
			next.ID, next.Call = editedPurpose, next.Call+int64(index)*int64(time.Millisecond)
			if next.Return = next.Call + 1; next.HasTransportError {
				next.Return += int64(4 * time.Second)
			}
		}
		violations := checkHistory(history, []fault{{End: int64(time.Second), Excuses: []string{"faulty"}}}, false)
		assert.Equal(t, example.isAccepted, len(violations) == 0, "%s: %v", name, violations)
	}
}
