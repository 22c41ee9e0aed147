package faults_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// listCopyFiles returns the paths of a storage node's fragment files by copy key.
func listCopyFiles(process *localcluster.Process) map[string]string {
	paths, _ := filepath.Glob(filepath.Join(process.DataDirectory, "copies", "*")) // The pattern is valid.
	files := map[string]string{}
	for _, path := range paths {
		key, _, _ := strings.Cut(filepath.Base(path), ".")
		if strings.HasSuffix(path, ".tmp") {
			key = filepath.Base(path)
		}
		files[key] = path
	}
	return files
}

// corruptions change the content of a fragment file. other is the content of another one.
var corruptions = map[string]func(random *rand.Rand, data, other []byte) []byte{
	"flip-one-bit": func(random *rand.Rand, data, _ []byte) []byte {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		return data
	},
	"flip-every-block": func(random *rand.Rand, data, _ []byte) []byte {
		for offset := getHeaderSize(data) + random.IntN(100); offset < len(data); offset += 100 {
			data[offset] ^= 0x10
		}
		return data
	},
	"truncate":   func(random *rand.Rand, data, _ []byte) []byte { return data[:random.IntN(len(data))] },
	"stale-file": func(_ *rand.Rand, _, other []byte) []byte { return other },
	"stale-blocks": func(_ *rand.Rand, data, other []byte) []byte {
		copy(data[getHeaderSize(data):], other[getHeaderSize(other):])
		return data
	},
	"remove": func(*rand.Rand, []byte, []byte) []byte { return nil },
}

// getHeaderSize follows internal/storage/FORMAT.md.
func getHeaderSize(data []byte) int { return min(79+int(data[5]), len(data)) }

// readContent returns the content of a copy, and where that is stored. A replica's entry names a range of a slab.
func readContent(path string) (data []byte, contentPath string, offset int64, err error) {
	var size, slab int64
	_, suffix, _ := strings.Cut(filepath.Base(path), ".")
	if _, err := fmt.Sscanf(suffix, "%d@%d-%d", &size, &slab, &offset); err != nil {
		data, err = os.ReadFile(path)
		return data, path, 0, err
	}
	data, contentPath = make([]byte, size), filepath.Join(path, "../../arena", fmt.Sprint(slab))
	file, err := os.Open(contentPath)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(data, offset)
	}
	return data, contentPath, offset, err
}

// corruptFile changes the file in place, as a failing disk does, and reports whether it did.
func corruptFile(random *rand.Rand, kind, path, otherPath string) bool {
	data, contentPath, offset, err := readContent(path)
	other, _, _, otherErr := readContent(otherPath)
	if err != nil || otherErr != nil || min(len(data), len(other)) < 80 {
		return false // The node has deleted one, or an earlier fault has truncated it.
	}
	original := slices.Clone(data)
	if data = corruptions[kind](random, data, other); data == nil {
		return os.Remove(path) == nil
	} else if bytes.Equal(data, original) {
		return false // The other file had been overwritten with this one.
	}
	file, err := os.OpenFile(contentPath, os.O_WRONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if contentPath != path { // An extent keeps its length.
		data = append(data, make([]byte, len(original))...)[:len(original)]
		_, err = file.WriteAt(data, offset)
		return err == nil && !bytes.Equal(data, original)
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data)))) == nil
}

func listFlashFiles(process *localcluster.Process) []string {
	paths, _ := filepath.Glob(filepath.Join(process.DataDirectory+flashSuffix, "*", "*")) // The pattern is valid.
	return paths
}

func corruptFlash(random *rand.Rand, kind string, process *localcluster.Process) {
	paths := listFlashFiles(process)
	for _, path := range paths {
		corruptFile(random, kind, path, chooseOne(random, paths))
	}
}

func copyDirectory(source, destination string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return runCommand("cp", "-a", "--sparse=always", source, destination)
}

// reference is why the catalog needs a file.
type reference int

const (
	referenceIntent reference = iota + 1
	referenceExtra
	referenceHome
)

// listReferences returns the copy keys that the catalog refers to, by storage node name. It reads
// intents before records, so a commit during the scan hides no copy.
func listReferences(ctx context.Context, store *catalog.Catalog) (map[string]map[string]reference, error) {
	nodes, err := store.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	byID, byName := map[video.NodeID]map[string]reference{}, map[string]map[string]reference{}
	for _, node := range append(nodes, cluster.Node{}) { // A rebuilt record has node 0 for a file that is gone.
		byName[node.Name] = map[string]reference{}
		byID[node.ID] = byName[node.Name]
	}
	add := func(kind reference, version video.Version, copies ...video.Copy) error {
		for _, stored := range copies {
			keys, isListed := byID[stored.Node]
			if !isListed { // A rebuild without a backup lists no node that has not returned.
				keys = byID[0]
			}
			keys[stored.Key(version).String()] = kind
		}
		return nil
	}
	for shard := range store.ShardCount() {
		err = errors.Join(err,
			store.ScanUploads(ctx, shard, func(upload video.Reference, intent catalog.UploadIntent) error {
				return add(referenceIntent, upload.Version, intent.Copies...)
			}),
			store.ScanCopyIntents(ctx, shard, func(intent catalog.CopyIntent) error {
				return add(referenceIntent, intent.Reference.Version, intent.Copy)
			}),
			store.ScanPlacements(ctx, shard, func(placement *video.Placement) error {
				return errors.Join(add(referenceExtra, placement.Version, placement.Extras...), add(referenceHome, placement.Version, placement.Homes[:]...))
			}))
	}
	return byName, err
}

type storedFile struct{ node, key string }

// listGraceEnds returns the time before which each retired file must not be deleted.
func listGraceEnds(ctx context.Context, store *catalog.Catalog) map[string]time.Time {
	ends := map[string]time.Time{}
	for shard := range store.ShardCount() {
		// Retirements come in order of NotBefore, so even a failed scan has the earliest of a copy.
		_ = store.ScanRetirements(ctx, shard, func(retirement catalog.StoredRetirement) error {
			for _, retired := range retirement.Copies {
				if key := retired.Key(retirement.Reference.Version).String(); ends[key].IsZero() {
					ends[key] = retirement.NotBefore
				}
			}
			return nil
		})
	}
	return ends
}

// watchFiles checks the cause of P3 instead of its symptom, which needs four more faults to show:
// a file exists while a record refers to it, and until the end of its grace period.
func (i *injector) watchFiles(ctx context.Context) {
	for ctx.Err() == nil {
		startedAt := time.Now()
		before, _ := listReferences(ctx, i.catalog) // What a failed scan has read is still evidence.
		wait.Sleep(ctx, moveGrace/3)
		absent := i.listAbsentCopies(before)
		if len(absent) == 0 {
			continue
		}
		listedAt := time.Now()
		after, _ := listReferences(ctx, i.catalog)
		graceEnds := listGraceEnds(ctx, i.catalog)
		for _, file := range absent {
			// After moveGrace, an earlier retirement of the same copy may have come and gone.
			isInGrace := graceEnds[file.key].After(listedAt) && listedAt.Sub(startedAt) < moveGrace && !isRetiredAgain(ctx, i.catalog, file.key)
			if after[file.node][file.key] >= referenceExtra || isInGrace {
				i.damagedFiles.Store(file, nil)
				i.t.Errorf("%s: deleted too early: copy %s on %s", formatTime(getTime()), file.key, file.node)
			}
		}
	}
}

// listAbsentCopies returns the recorded copies in references that have no file, unless a fault may have removed it.
func (i *injector) listAbsentCopies(references map[string]map[string]reference) (absent []storedFile) {
	i.mountMutex.RLock()
	defer i.mountMutex.RUnlock()
	for _, name := range i.cluster.ListNames(cluster.RoleStorage) {
		files := listCopyFiles(i.cluster.GetProcess(name))
		for key, kind := range references[name] {
			if kind >= referenceExtra && files[key] == "" && !i.mayBeRemoved(storedFile{name, key}) {
				absent = append(absent, storedFile{name, key})
			}
		}
	}
	return absent
}
