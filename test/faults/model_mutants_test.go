package faults_test

import (
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsRandomMutants = flag.Bool("random-mutants", false, "check that the model test's random schedules detect deliberate bugs, in about 30 CPU minutes")

// modelMutants each bring back a fault of v0.5.0's recovery, or its counterpart in the present design.
var modelMutants = []mutant{
	newModelMutant("rebuild-without-late-nodes", "late-homes-of-a-rollback", "controller/recovery/survey.go",
		"return len(c.unread)+c.emptiedCount <= markers.MaxUnreadNodes", "return len(c.unread)+c.emptiedCount <= 3*markers.MaxUnreadNodes"),
	newModelMutant("registered-nodes-as-fleet", "rebuild-with-late-nodes", "controller/recovery/survey.go",
		"survey := surveys[id]\n", "survey := surveys[id]\nif !slices.ContainsFunc(registered, func(node cluster.Node) bool { return node.ID == id }) { continue }\n"),
	newModelMutant("earlier-patterns-win", "hiding-while-a-node-returns", "controller/recovery/evidence.go",
		"cmp.Compare(next.Order, last.Order)", "cmp.Compare(last.Order, next.Order)"),
	newModelMutant("markers-leave-with-drained-nodes", "collected-takedowns-on-removed-nodes", "controller/recovery/publisher.go",
		"sender.add(ctx, listTargets(id), added)", ""),
	newModelMutant("acknowledgement-without-markers", "delete-while-all-nodes-are-down", "fragment/markers/markers.go",
		"storedCount <= MaxUnreadNodes", "false"),
	newModelMutant("reads-ignore-pending-writes", "delete-while-all-nodes-are-down", "metadata/catalog/pending_writes.go",
		"ranges = listPendingRanges(operations)", "_ = 0"),
	newModelMutant("long-patterns-omitted", "many-public-files", "metadata/catalog/public_files.go",
		"[]video.Marker{full, short}", "[]video.Marker{short}"),
	newModelMutant("purge-events-lost", "pending-purge-event", "controller/recovery/plan.go",
		"if !notice.IsDelivered {", "if false {"),
	newModelMutant("purge-as-delete", "purge-before-a-backup", "controller/recovery/plan.go",
		"p.planRemoval(&recovery, merged)", "p.planRemoval(&recovery, merged); recovery.Deletions.ErasureOrder = max(recovery.Deletions.ErasureOrder, merged.order)"),
	newModelMutant("unrecovered-as-deleted", "forced-recovery-of-an-upload", "gateway/takedown/takedown.go",
		"return !isDeleted[reference.ID]", "m.applyRemoval(reference); return !isDeleted[reference.ID]"),
	newModelMutant("wall-clock-orders-paths", "path-from-a-fast-gateway", "metadata/videostate/delete.go",
		"max(erased.GetCommitOrder(), ", "max("),
	newModelMutant("wall-clock-orders-uploads", "upload-after-a-fast-gateway", "metadata/videostate/apply.go",
		"!created.CreatedAt.After(predecessor)", "false"),
	newModelMutant("rebuild-erases-trash", "trash-through-a-rebuild", "controller/recovery/plan.go",
		"IsZero() && !hasTrash {", "IsZero() {"),
	newModelMutant("rebuild-publishes-trash", "trash-through-a-restore", "controller/recovery/plan.go",
		"merged.isTrashed = hasTrash &&", "merged.isTrashed = hasTrash && merged.stored == nil &&"),
	newModelMutant("restore-keeps-old-availability", "withdrawal-after-a-backup", "controller/recovery/plan.go",
		"latest.Lifecycle != record.Lifecycle", "false"),
	newModelMutant("log-shows-pending-writes", "change-log-before-a-loss", "metadata/changelog/sequencer.go",
		"return isPending && write.ModRevision >= revision", "return isPending && write.ModRevision < revision"),
	newModelMutant("wall-clock-expires-versions", "fast-controller", "controller/controller.go",
		"store.SetClock(p.clock.Now)", "store.SetClock(base.ReadWallClock)"),
}

func newModelMutant(name, scheduleName, file, original, replacement string) mutant {
	return mutant{
		name: name, file: "internal/" + file, original: original, replacement: replacement,
		testPackage: "./test/model", testName: "TestSavedSchedules/" + scheduleName + ".txt",
	}
}

// TestRandomSchedulesFindMutants shows that the model test needs no schedule that was written for the bug.
func TestRandomSchedulesFindMutants(t *testing.T) {
	if !*runsRandomMutants {
		t.Skip("-random-mutants is not set")
	}
	arguments := []string{"test", "-vet=off", "-v", "-failfast", "./test/model", "-run", "^TestRandomSchedules$", "-schedules", "500"}
	unchanged := mutant{file: "test/model/run_test.go", original: "\npackage", replacement: "\npackage"}
	output, err := unchanged.runGo(t, arguments...)
	require.NoError(t, err, "a schedule fails without a mutant: %s", findViolation(output))
	for _, mutant := range modelMutants {
		t.Run(mutant.name, func(t *testing.T) {
			output, _ := mutant.runGo(t, arguments...)
			passedCount, failedCount := strings.Count(output, "--- PASS: TestRandomSchedules/"), strings.Count(output, "--- FAIL: TestRandomSchedules/")
			require.NotZero(t, failedCount, "%d schedules passed:\n%.2000s", passedCount, output)
			t.Logf("%d of %d schedules failed: %s", failedCount, passedCount+failedCount, findViolation(output))
		})
	}
}

var findViolation = regexp.MustCompile(`VIOLATION: .{0,120}`).FindString
