package etcdadapter

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

var (
	damageCount = flag.Int("damage-count", 40, "minimum number of damaged pages of each kind")
	pageBytes   = os.Getpagesize()
)

func newTestFiles(t *testing.T, shardIndex int) *Files {
	identity := &credentials.Credentials{Identity: credentials.Identity{Members: []credentials.Member{{Name: "a", Address: "a:1"}, {Name: "b", Address: "b:1"}}}}
	files := NewFiles(identity.Identity, "a", shardIndex, t.TempDir())
	require.NoError(t, files.Install(nil, 0, files.NewInitialConfiguration()))
	return files
}

func openTestStore(t *testing.T, files *Files) (database *checkedBackend, store mvcc.KV, closeStore func()) {
	database, _, err := files.openDatabase(datadir.ToBackendFileName(files.Directory))
	require.NoError(t, err)
	store = loadStore(database)
	return database, store, func() { require.NoError(t, errors.Join(store.Close(), database.Close())) }
}

func takeImage(t *testing.T, database backend.Backend) []byte {
	snapshot, image := database.Snapshot(), &bytes.Buffer{}
	defer snapshot.Close()
	_, err := snapshot.WriteTo(image)
	require.NoError(t, err)
	return image.Bytes()
}

func compactStore(t *testing.T, store mvcc.KV, revision int64) {
	finished, err := store.Compact(traceutil.TODO(), revision)
	require.NoError(t, err)
	<-finished
}

// writeHistory overwrites, deletes and compacts keys, and returns the database after each step.
func writeHistory(t *testing.T, database backend.Backend, store mvcc.KV) (images [][]byte) {
	random := rand.New(rand.NewPCG(1, 0))
	for step := range 8 {
		for range 60 {
			if key := fmt.Append(nil, "key-", random.IntN(100)); random.IntN(5) == 0 {
				store.DeleteRange(key, nil)
			} else {
				store.Put(key, bytes.Repeat(fmt.Append(nil, random.Int()), 1+random.IntN(20)), lease.NoLease)
			}
		}
		if step%3 == 1 {
			compactStore(t, store, store.Rev()-40)
		}
		images = append(images, takeImageAtIndex(t, database, step+1))
	}
	return images
}

// writeHistoryWithReusedPages is writeHistory with a last step whose entries are in pages that earlier
// entries have used. Without it, the timing of etcd's commits decides whether any page in use has a stale version.
func writeHistoryWithReusedPages(t *testing.T, database *checkedBackend, store mvcc.KV) [][]byte {
	images := writeHistory(t, database, store)
	// etcd closes its old read transactions in goroutines. The next commit then releases the compacted pages.
	file := *getPrivateField[*bolt.DB](database.Backend, "db")
	require.Eventually(t, func() bool { return file.Stats().OpenTxN == 1 }, time.Minute, time.Millisecond)
	database.ForceCommit()
	for index := range 30 {
		store.Put(fmt.Append(nil, "last-key-", index), bytes.Repeat([]byte{byte(index + 1)}, pageBytes/5), lease.NoLease)
	}
	return append(images, takeImageAtIndex(t, database, len(images)+1))
}

func takeImageAtIndex(t *testing.T, database backend.Backend, appliedIndex int) []byte {
	database.BatchTx().LockOutsideApply()
	schema.UnsafeUpdateConsistentIndexForce(database.BatchTx(), uint64(appliedIndex), 1)
	database.BatchTx().Unlock()
	return takeImage(t, database)
}

// damageFunc changes one page of image. earlier is an older image of the same database.
type damageFunc func(random *rand.Rand, page []byte, offset int, image, earlier []byte)

var damageKinds = map[string]damageFunc{
	"inverted bit": func(random *rand.Rand, page []byte, _ int, _, _ []byte) {
		page[random.IntN(len(bytes.TrimRight(page[1:], "\x00"))+1)] ^= 1 << random.IntN(8)
	},
	"inverted bit in a header": func(random *rand.Rand, page []byte, _ int, _, _ []byte) {
		page[random.IntN(128)] ^= 1 << random.IntN(8)
	},
	"zeroed page": func(_ *rand.Rand, page []byte, _ int, _, _ []byte) { clear(page) },
	"stale page": func(_ *rand.Rand, page []byte, offset int, _, earlier []byte) {
		copy(page, earlier[min(offset, len(earlier)):])
	},
	"misdirected write": func(random *rand.Rand, page []byte, _ int, image, _ []byte) {
		copy(page[8:], image[random.IntN(len(image)/pageBytes)*pageBytes+8:]) // with a valid page ID
	},
}

// buildDamagedPage returns a damaged copy of the page at offset, from a random one of earlierImages that changes it.
func buildDamagedPage(random *rand.Rand, damagePage damageFunc, offset int, image []byte, earlierImages [][]byte) []byte {
	page := bytes.Clone(image[offset:][:pageBytes])
	for _, index := range random.Perm(len(earlierImages)) {
		if damagePage(random, page, offset, image, earlierImages[index]); !bytes.Equal(page, image[offset:][:pageBytes]) {
			break
		}
	}
	return page
}

func readEntries(t *testing.T, store mvcc.KV) (entries []string) {
	result, err := store.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})
	require.NoError(t, err)
	for _, entry := range result.KVs {
		entries = append(entries, fmt.Sprint(string(entry.Key), string(entry.Value), entry.CreateRevision, entry.ModRevision, entry.Version))
	}
	return entries
}

func scanRevisions(snapshot databaseSnapshot) (revisions []string) {
	defer snapshot.Close()
	for revision, value := range snapshot.iterateFrom(mvcc.Revision{}) {
		revisions = append(revisions, fmt.Sprint(revision, string(value)))
	}
	return revisions
}

func TestInstallAcceptsOnlyIntactContent(t *testing.T) {
	database, store, closeStore := openTestStore(t, newTestFiles(t, 0))
	images := writeHistoryWithReusedPages(t, database, store)
	expectedEntries, expectedRevisions := readEntries(t, store), scanRevisions(database.openRevisions())
	require.NoError(t, database.damage.getError())
	closeStore()
	for name, damagePage := range damageKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files, random, refusedCount := newTestFiles(t, 0), rand.New(rand.NewPCG(2, 0)), 0
			pageCount := len(images[len(images)-1]) / pageBytes
			for index := range max(*damageCount, pageCount) {
				image, offset := bytes.Clone(images[len(images)-1]), index%pageCount*pageBytes
				copy(image[offset:], buildDamagedPage(random, damagePage, offset, image, images[:len(images)-1]))
				if err := files.Install(bytes.NewReader(image), uint64(len(images)), nil); err != nil {
					require.ErrorAs(t, err, new(*DamageError))
					refusedCount++
					continue
				}
				database, store, closeStore := openTestStore(t, files)
				entries, revisions := readEntries(t, store), scanRevisions(database.openRevisions())
				closeStore()
				require.Equal(t, expectedEntries, entries)
				require.Equal(t, expectedRevisions, revisions)
			}
			require.Positive(t, refusedCount)
		})
	}
}

func TestInstallRefusesTruncatedDatabaseAndOtherShard(t *testing.T) {
	files := newTestFiles(t, 0)
	database, store, closeStore := openTestStore(t, files)
	image := writeHistory(t, database, store)[0]
	closeStore()
	for _, length := range []int{0, 100, pageBytes, 2 * pageBytes, len(image) / 2} {
		require.ErrorAs(t, files.Install(bytes.NewReader(image[:length]), 0, nil), new(*DamageError), "length %d", length)
	}
	require.ErrorAs(t, newTestFiles(t, 1).Install(bytes.NewReader(image), 0, nil), new(*DamageError))
	require.NoError(t, files.Install(bytes.NewReader(image), 0, nil))
}

// mayFormCycle reports whether page, at offset in a tree of 2 levels, is a branch above a branch.
func mayFormCycle(page []byte, offset int, image []byte) bool {
	for index := 1; byteOrder.Uint16(page[8:]) == branchPageFlag && index < pageBytes/headerBytes; index++ {
		childOffset := byteOrder.Uint64(page[index*headerBytes+8:]) * uint64(pageBytes)
		if childOffset == uint64(offset) || (childOffset < uint64(len(image)) && byteOrder.Uint16(image[childOffset+8:]) == branchPageFlag) {
			return true
		}
	}
	return false
}

// The test avoids what ends the process: a cycle of pages.
func TestOpenDatabaseGivesRightContentOrReportsDamage(t *testing.T) {
	for name, damagePage := range damageKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			files, random, reportCount := newTestFiles(t, 0), rand.New(rand.NewPCG(3, 0)), 0
			database, store, closeStore := openTestStore(t, files)
			defer closeStore()
			images := writeHistoryWithReusedPages(t, database, store)
			expectedEntries, expectedRevisions := readEntries(t, store), scanRevisions(database.openRevisions())
			file, err := os.OpenFile(datadir.ToBackendFileName(files.Directory), os.O_RDWR, 0)
			require.NoError(t, err)
			defer file.Close()
			requireRightOrReported := func(expected, actual []string) {
				if database.damage.cause.Swap(nil) != nil {
					reportCount++
				} else {
					assert.Equal(t, expected, actual)
				}
			}
			dataPageCount := int(database.Size())/pageBytes - 2
			for index := range max(*damageCount, dataPageCount) {
				snapshot, image := database.openRevisions(), make([]byte, database.Size())
				assert.Equal(t, expectedEntries, readEntries(t, store))
				_, err := file.ReadAt(image, 0)
				require.NoError(t, err)
				offset := (2 + index%dataPageCount) * pageBytes
				page := buildDamagedPage(random, damagePage, offset, image, images)
				if !mayFormCycle(page, offset, image) {
					_, err = file.WriteAt(page, int64(offset))
					require.NoError(t, err)
				}
				requireRightOrReported(expectedEntries, readEntries(t, store))
				revisions := scanRevisions(snapshot)
				assert.Subset(t, expectedRevisions, revisions)
				requireRightOrReported(expectedRevisions, revisions)
				_, err = file.WriteAt(image[offset:][:pageBytes], int64(offset))
				require.NoError(t, err)
			}
			require.Positive(t, reportCount)
		})
	}
}

// v0.6.0 stores the members' addresses in each database that it starts from, and then has no checks.
func TestDatabaseChangedByReleaseWithoutChecksumsIsAccepted(t *testing.T) {
	files := newTestFiles(t, 0)
	database := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(files.Directory))
	for _, replica := range files.NewInitialConfiguration().Replicas {
		member, err := files.newEtcdMember(replica)
		require.NoError(t, err)
		schema.NewMembershipBackend(zap.NewNop(), database).MustSaveMemberToBackend(member)
	}
	store := loadStore(database)
	writeHistory(t, database, store)
	require.NoError(t, errors.Join(store.Close(), database.Close()))
	content, err := files.prepareStart(nil)
	require.NoError(t, err)
	require.NotEmpty(t, content.table.entries)
}

func TestStartFinishesInterruptedCompaction(t *testing.T) {
	var checksums []contentChecksum
	for _, isInterrupted := range []bool{false, true} {
		files := newTestFiles(t, 0)
		database, store, closeStore := openTestStore(t, files)
		if writeHistory(t, database, store); isInterrupted {
			mvcc.SetScheduledCompact(database.BatchTx(), store.Rev())
		} else {
			compactStore(t, store, store.Rev())
		}
		closeStore()
		content, err := files.prepareStart(nil)
		require.NoError(t, err)
		checksums = append(checksums, content.table.content)
	}
	require.Equal(t, checksums[0], checksums[1])
}
