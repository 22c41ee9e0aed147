package model_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const maxStepNumber = 1000

// step is one line of a schedule: an action, and optionally a video ID and a number. Unless an
// action gives the number a meaning, it selects the gateway, the nodes, the version and the like.
type step struct {
	action, videoID string
	number          int
}

type schedule []step

// These take effect before the cluster starts, wherever they stand. The number of enableTrash is the retention in seconds.
const skewOperatorClock, enableTrash = "skew-operator-clock", "enable-trash"

// actions do nothing where they do not apply, so every subsequence of a schedule is valid.
var actions = map[string]func(client, step){
	"upload":                func(c client, current step) { c.uploadVersion(current, video.Precondition{}) },
	"upload-if-absent":      func(c client, current step) { c.uploadVersion(current, video.Precondition{IfNoneMatch: "*"}) },
	"upload-when-available": client.uploadWhenAvailable,
	"abandon-upload":        func(c client, current step) { c.beginUpload(current) },
	"roll-back":             client.rollBackVideo,
	"purge":                 client.purgeVersion,
	"delete":                client.deleteVideo,
	"publish":               client.publishFiles,
	"hide-in-retained":      client.hideFilesOfRetainedVersion,
	"hide-during-rebuild":   client.hideFileDuringRebuild,
	"toggle-hide":           client.toggleHiddenFile,
	"add-extra-copy":        client.addExtraCopy,
	"publish-repeatedly":    client.publishFilesRepeatedly,
	"undelete":              client.undeleteVideo,
	"erase":                 client.eraseTrash,
	"toggle-withdrawal":     client.toggleWithdrawal,
	enableTrash:             func(client, step) {},

	"stop-holders":    func(c client, _ step) { c.stopStorageNodes(c.listHolders()) },
	"replace-holders": func(c client, _ step) { c.replaceNodes(c.listHolders()) },
	"replace-fleet":   func(c client, _ step) { c.replaceNodes(slices.Clone(c.fleet.nodes)) },
	"wipe-disk":       client.wipeDisk,
	"skew-clock":      client.skewClock,
	skewOperatorClock: func(client, step) {},
	"stop-purge-hook": func(c client, _ step) { c.isHookDown.Store(true) },
	"delay-responses": func(c client, _ step) { c.fleet.responseDelay.Store(int64(600 * time.Millisecond)) },
	"swap-nodes": func(c client, _ step) {
		running, stopped := c.fleet.listNodes(true), c.fleet.listNodes(false)
		c.stopStorageNodes(running)
		c.startStorageNodes(stopped...)
	},
	"restart-controller": func(c client, _ step) {
		c.controller.stop()
		c.startController()
	},
	"lose-response":   func(c client, _ step) { c.failNextWrite(false) },
	"interrupt-write": func(c client, _ step) { c.failNextWrite(true) },

	"back-up":               client.writeBackup,
	"restore":               client.restoreBackup,
	"rebuild":               client.rebuildCatalog,
	"rebuild-while-running": func(c client, _ step) { c.replaceCatalog(c.store.GetHistory(), c.beginIncarnation) },
	"stop-member":           func(c client, _ step) { c.memberDisk = c.store.GetHistory() },
	"force-recovery":        client.forceRecovery,

	"stop-nodes-during-write":     client.stopNodesDuringNextWrite,
	"restore-during-write":        pauseNextWrite(client.restoreBackup),
	"rebuild-during-write":        pauseNextWrite(client.rebuildCatalog),
	"force-recovery-during-write": pauseNextWrite(client.forceRecovery),

	// The number is a count of nodes.
	"stop-nodes": func(c client, current step) {
		c.stopStorageNodes(drawNodes(c.fleet.listNodes(true), current.number, current.number))
	},
	"start-nodes": func(c client, current step) {
		c.startStorageNodes(drawNodes(c.fleet.listNodes(false), current.number, current.number)...)
	},
	// The number is in seconds.
	"wait":     func(c client, current step) { c.waitAndCheck(current.getDuration(), func() bool { return false }) },
	"converge": func(c client, current step) { c.checkConvergence(current.getDuration()) },
}

func (s step) getDuration() time.Duration { return time.Duration(s.number) * time.Second }

func (s step) String() string { return fmt.Sprintf("%s %s %d", s.action, s.videoID, s.number) }

func (s schedule) String() string {
	var text strings.Builder
	for _, current := range s {
		fmt.Fprintln(&text, current)
	}
	return text.String()
}

func parseSchedule(text string) (steps schedule, err error) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		} else if actions[fields[0]] == nil {
			return nil, fmt.Errorf("unknown action %q", fields[0])
		}
		next := step{action: fields[0], videoID: videoIDs[0]}
		for _, field := range fields[1:] {
			if next.number, err = strconv.Atoi(field); err != nil {
				next.videoID = field
			}
		}
		steps = append(steps, next)
	}
	return steps, nil
}

// An action's share of a list is its probability.
var (
	writeActions = strings.Fields("upload upload upload upload upload-if-absent abandon-upload roll-back roll-back purge delete delete publish publish hide-in-retained toggle-hide toggle-hide upload add-extra-copy")
	faultActions = strings.Fields("stop-holders stop-nodes start-nodes replace-holders replace-fleet wipe-disk skew-clock skew-clock " + skewOperatorClock +
		" stop-purge-hook delay-responses restart-controller rebuild-while-running lose-response interrupt-write wait wait wait")
)

// generateSchedule has no trash.
func generateSchedule(seed int) schedule { return drawSchedule(seed, writeActions) }

// generateTrashSchedule undeletes all videos before the end, which shows that the trash has kept them.
func generateTrashSchedule(seed int) schedule {
	steps := drawSchedule(seed, slices.Concat(writeActions, strings.Fields("delete delete delete delete undelete undelete undelete undelete erase toggle-withdrawal toggle-withdrawal")))
	endIndex, convergence := len(steps)-1-len(videoIDs), steps[len(steps)-1]
	steps = slices.Insert(steps[:endIndex], 0, step{enableTrash, videoIDs[0], []int{3600, 3600, 3600, 30}[seed%4]})
	for _, action := range []string{"undelete", "delete", "erase"} {
		for _, id := range videoIDs {
			steps = append(steps, step{action, id, 0})
		}
	}
	return append(steps, convergence)
}

// drawSchedule draws rounds that each lose the catalog: writes and faults before and after a
// backup, the loss with some nodes down, and more of them before and after those nodes return.
func drawSchedule(seed int, writeActions []string) (steps schedule) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	addStep := func(choices ...string) {
		// Most steps concern the first video, so that they interact.
		next := step{choices[random.IntN(len(choices))], videoIDs[max(0, random.IntN(6)-3)], random.IntN(maxStepNumber)}
		switch next.action {
		case "":
			return
		case "wait":
			next.number = []int{1, 3, 8, 16, 32}[random.IntN(5)]
		case "stop-nodes":
			next.number = []int{1, 4, 4, 5, 12, 18, 21, 25, 99}[random.IntN(9)]
		case "start-nodes":
			next.number = []int{1, 8, 99, 99}[random.IntN(4)]
		}
		steps = append(steps, next)
	}
	addTraffic := func(maxCount int) {
		for range random.IntN(maxCount + 1) {
			if random.IntN(3) == 0 {
				addStep(faultActions...)
			} else {
				addStep(writeActions...)
			}
		}
	}
	addStep("upload")
	addStep("upload")
	for range 1 + random.IntN(2) {
		loss := [][2]string{{"back-up", "restore"}, {"back-up", "restore"}, {"", "rebuild"}, {"stop-member", "force-recovery"}}[random.IntN(4)]
		addTraffic(6)
		addStep(loss[0])
		addTraffic(8)
		if random.IntN(6) == 0 {
			addStep("stop-nodes-during-write")
			addStep(writeActions...)
			addStep("swap-nodes")
		} else {
			addStep("stop-holders", "stop-holders", "stop-nodes", "stop-nodes", "start-nodes", "swap-nodes")
		}
		if random.IntN(4) == 0 {
			addStep(loss[1] + "-during-write")
			addStep(writeActions...)
		} else {
			addStep(loss[1])
		}
		addStep("hide-during-rebuild", "", "")
		addStep("wait", "wait", "wait", "")
		addTraffic(3)
		addStep("start-nodes")
		addStep("wait", "wait", "publish-repeatedly", "upload-when-available", "")
	}
	steps = append(steps, step{"converge", videoIDs[0], 300})
	for _, id := range videoIDs {
		steps = append(steps, step{"delete", id, 0})
	}
	return append(steps, step{"converge", videoIDs[0], 100})
}
