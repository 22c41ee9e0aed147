package s3_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

const (
	otherBucket            = "other"
	entryName, segmentName = "index.m3u8", "0.ts"
	// extraObjectCount makes a snapshot large enough to be archived.
	extraObjectCount = 17
)

// modelDirectory is the keys of one bucket and rule. Their names are relative to root, so that of a single file is "".
type modelDirectory struct {
	bucket, root string
	writes       map[string][]byte
	// deletions has the version from which each name was deleted.
	deletions map[string]*modelVersion
}

func (d *modelDirectory) isSingleFile() bool { return !strings.HasSuffix(d.root, "/") }

type modelVersion struct {
	name    string
	owner   *modelDirectory // nil after an upload through /v1/
	objects map[string][]byte
}

// modelVideo is the versions from a first upload to a delete.
type modelVideo struct {
	current  *modelVersion
	versions []*modelVersion
}

// model predicts the keys and the video of one ID, which three directories share.
type model struct {
	*harness
	t           *testing.T
	id          string
	random      *rand.Rand
	archive     []byte
	directories []*modelDirectory
	video       modelVideo
	trash       []modelVideo
	// remainder is the version whose entry the last delete has removed, until its directory's next commit.
	remainder *modelVersion
	history   []string
}

func (h *harness) newModel(t *testing.T, seed uint64) *model {
	m := &model{harness: h, id: fmt.Sprint("model", seed), random: rand.New(rand.NewPCG(seed, 0)), archive: buildArchive(t)}
	for _, location := range [][2]string{{bucket, "vod/" + m.id + "/"}, {bucket, "files/" + m.id + ".mp4"}, {otherBucket, m.id + "/"}} {
		m.directories = append(m.directories, &modelDirectory{location[0], location[1], map[string][]byte{}, map[string]*modelVersion{}})
	}
	return m
}

func (m *model) selectEndpoint() *minio.Client { return m.endpoints[m.random.IntN(len(m.endpoints))] }

// findBase returns the version whose objects d shows, or nil.
func (m *model) findBase(d *modelDirectory) *modelVersion {
	for _, version := range []*modelVersion{m.video.current, m.remainder} {
		if version != nil && version.owner == d {
			return version
		}
	}
	return nil
}

func (m *model) listExpected(d *modelDirectory) map[string][]byte {
	objects := map[string][]byte{}
	if base := m.findBase(d); base != nil {
		objects = maps.Clone(base.objects)
		maps.DeleteFunc(objects, func(name string, _ []byte) bool {
			return d.deletions[name] == base || base == m.remainder && name == entryName
		})
	}
	maps.Copy(objects, d.writes)
	return objects
}

func (m *model) isOwnedByOther(d *modelDirectory) bool {
	return m.video.current != nil && m.video.current.owner != nil && m.video.current.owner != d
}

func (m *model) addVersion(owner *modelDirectory, objects map[string][]byte) {
	record, err := m.api.GetVideo(m.t.Context(), m.id)
	require.NoError(m.t, err)
	require.False(m.t, slices.ContainsFunc(m.video.versions, func(known *modelVersion) bool { return known.name == record.Version }), "the version is not new")
	m.video.current = &modelVersion{record.Version, owner, objects}
	m.video.versions = append(m.video.versions, m.video.current)
}

func (m *model) moveToTrash(remainder *modelVersion) {
	m.trash, m.video, m.remainder = append(m.trash, m.video), modelVideo{}, remainder
}

func (m *model) putObjects(d *modelDirectory, names ...string) {
	var group errgroup.Group
	for _, name := range names {
		content, endpoint := fmt.Append(nil, m.random.Uint64()), m.selectEndpoint()
		if name == entryName {
			content = fmt.Appendf(nil, "#EXTM3U\n#EXT-X-TARGETDURATION:4\n# %s\n#EXTINF:4,\n%s\n#EXT-X-ENDLIST\n", content, segmentName)
		}
		d.writes[name] = content
		delete(d.deletions, name)
		group.Go(func() error {
			_, err := endpoint.PutObject(m.t.Context(), d.bucket, d.root+name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
			return err
		})
	}
	require.NoError(m.t, group.Wait())
}

func (m *model) putFile(d *modelDirectory) {
	content := append(slices.Clone(m.archive), make([]byte, 512*m.random.IntN(100))...)
	_, err := m.selectEndpoint().PutObject(m.t.Context(), d.bucket, d.root, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{})
	if m.isOwnedByOther(d) {
		requireCode(m.t, "OperationAborted", err)
		return
	}
	require.NoError(m.t, err)
	m.addVersion(d, map[string][]byte{"": content})
}

func (m *model) deleteObjects(d *modelDirectory, names ...string) {
	keys, before, base := make(chan minio.ObjectInfo, len(names)), m.listExpected(d), m.findBase(d)
	var expectedRefusals, refusals []string
	for _, name := range names {
		keys <- minio.ObjectInfo{Key: d.root + name}
		if before[name] != nil {
			delete(d.writes, name)
			d.deletions[name] = base
		} else if m.video.current != nil && m.video.current.owner == nil {
			expectedRefusals = append(expectedRefusals, d.root+name)
		}
	}
	close(keys)
	for failure := range m.selectEndpoint().RemoveObjects(m.t.Context(), d.bucket, keys, minio.RemoveObjectsOptions{}) {
		requireCode(m.t, "OperationAborted", failure.Err)
		refusals = append(refusals, failure.ObjectName)
	}
	require.ElementsMatch(m.t, expectedRefusals, refusals)
	if base != nil && base == m.video.current && d.isSingleFile() {
		clear(d.deletions)
		m.moveToTrash(nil)
	} else if base != nil && base == m.video.current && slices.Contains(names, entryName) {
		m.moveToTrash(base)
	}
}

func (m *model) commitPrefix(d *modelDirectory) {
	objects, base := m.listExpected(d), m.findBase(d)
	record, err := m.api.CommitPrefix(m.t.Context(), d.bucket, api.CommitRequest{Prefix: d.root})
	switch {
	case objects[entryName] == nil || objects[segmentName] == nil:
		problem := &api.Problem{}
		require.ErrorAs(m.t, err, &problem)
		require.Less(m.t, problem.Status, http.StatusInternalServerError, err)
	case m.isOwnedByOther(d):
		require.True(m.t, client.HasStatus(err, http.StatusConflict), err)
	case base != nil && base == m.video.current && maps.EqualFunc(objects, base.objects, bytes.Equal):
		require.NoError(m.t, err)
		require.Equal(m.t, base.name, record.Version)
	default:
		require.NoError(m.t, err)
		if m.addVersion(d, objects); base == m.remainder {
			m.remainder = nil
		}
		clear(d.writes)
		clear(d.deletions)
	}
}

func (m *model) discardChanges(d *modelDirectory) {
	require.NoError(m.t, m.api.DiscardStaged(m.t.Context(), d.bucket, d.root))
	if base := m.findBase(d); base == nil || base != m.remainder {
		clear(d.deletions)
	} else {
		for name := range d.writes {
			d.deletions[name] = base
		}
	}
	clear(d.writes)
}

// writeVideo performs a write through /v1/ that the state allows.
func (m *model) writeVideo() (description string) {
	ctx := m.t.Context()
	switch choice := m.random.IntN(10); {
	case choice == 0:
		status, body := sendRequest(m.t, http.MethodPut, m.Gateways[0]+"/v1/videos/"+m.id, m.Token, m.archive)
		require.Equal(m.t, http.StatusCreated, status, body)
		m.addVersion(nil, nil)
		return "upload"
	case choice == 1:
		m.requireSuccess(m.t, http.MethodDelete, "/v1/trash/"+m.id)
		m.trash, m.remainder = nil, nil
		return "erase the trash"
	case m.video.current != nil && choice < 4:
		require.NoError(m.t, m.api.DeleteVideo(ctx, m.id))
		m.moveToTrash(nil)
		return "delete"
	case m.video.current != nil:
		replaced := m.video.current
		m.video.current = m.video.versions[m.random.IntN(len(m.video.versions))]
		if owner := m.video.current.owner; owner != nil && m.video.current != replaced {
			maps.DeleteFunc(owner.deletions, func(_ string, base *modelVersion) bool { return base == m.video.current })
		}
		m.requireSuccess(m.t, http.MethodPost, "/v1/videos/"+m.id+"/versions/"+m.video.current.name+"/rollback")
		return "roll back to " + m.video.current.name
	case len(m.trash) > 0:
		index := max(0, len(m.trash)-1-m.random.IntN(2))
		m.video, m.remainder = m.trash[index], nil
		m.trash = slices.Delete(m.trash, index, index+1)
		_, err := m.api.UndeleteVideo(ctx, m.id, m.video.current.name)
		require.NoError(m.t, err)
		for _, d := range m.directories {
			clear(d.deletions)
		}
		return "undelete " + m.video.current.name
	}
	return "no write"
}

func (m *model) runStep() {
	d := m.directories[[]int{0, 0, 0, 0, 0, 0, 1, 2}[m.random.IntN(8)]]
	names := []string{entryName, segmentName}
	for index := range extraObjectCount {
		names = append(names, fmt.Sprint("extra", index))
	}
	name, choice := names[m.random.IntN(4)], m.random.IntN(20)
	m.history = append(m.history, fmt.Sprintf("choice=%d s3://%s/%s name=%s", choice, d.bucket, d.root, name))
	switch {
	case choice < 5:
		m.history = append(m.history, m.writeVideo())
	case d.isSingleFile() && choice < 13:
		m.putFile(d)
	case d.isSingleFile():
		m.deleteObjects(d, "")
	case choice < 8:
		m.putObjects(d, names[:2+extraObjectCount*m.random.IntN(2)]...)
		m.commitPrefix(d)
	case choice < 11:
		m.putObjects(d, name)
	case choice < 15:
		m.deleteObjects(d, name)
	case choice == 15:
		m.deleteObjects(d, names...)
	case choice == 16:
		m.discardChanges(d)
	default:
		m.commitPrefix(d)
	}
}

// checkState compares the video, all listings and one object of each directory.
func (m *model) checkState() {
	if record, err := m.api.GetVideo(m.t.Context(), m.id); m.video.current == nil {
		require.True(m.t, client.HasStatus(err, http.StatusNotFound), err)
	} else {
		require.NoError(m.t, err)
		require.Equal(m.t, m.video.current.name, record.Version)
	}
	for _, d := range m.directories {
		objects, endpoint := m.listExpected(d), minio.Core{Client: m.selectEndpoint()}
		expectedTags, actualTags := map[string]string{}, map[string]string{}
		for name, content := range objects {
			expectedTags[d.root+name] = fmt.Sprintf("%x", md5.Sum(content))
		}
		page, err := endpoint.ListObjectsV2(d.bucket, d.root, "", "", "", 1000)
		require.NoError(m.t, err)
		for _, object := range page.Contents {
			actualTags[object.Key] = strings.Trim(object.ETag, `"`)
		}
		require.Equal(m.t, expectedTags, actualTags)
		if names := slices.Sorted(maps.Keys(objects)); len(names) > 0 {
			name := names[m.random.IntN(len(names))]
			body, _, _, err := endpoint.GetObject(m.t.Context(), d.bucket, d.root+name, minio.GetObjectOptions{})
			require.NoError(m.t, err, name)
			content, err := io.ReadAll(body)
			require.NoError(m.t, err, name)
			require.True(m.t, bytes.Equal(objects[name], content), "content of %s", name)
		}
	}
}

func TestKeysAndVideosFollowTheModel(t *testing.T) {
	const seedCount, stepCount = 8, 40
	h := startHarness(t, 12)
	require.NoError(t, h.endpoints[0].MakeBucket(t.Context(), otherBucket, minio.MakeBucketOptions{}))
	var models []*model
	for seed := range uint64(seedCount) {
		models = append(models, h.newModel(t, seed))
	}
	runModels := func(t *testing.T) {
		for _, m := range models {
			t.Run(m.id, func(t *testing.T) {
				t.Parallel()
				t.Cleanup(func() {
					if t.Failed() {
						t.Log(strings.Join(m.history, "\n"))
					}
				})
				m.t = t
				m.checkState()
				for range stepCount {
					m.runStep()
					m.checkState()
				}
			})
		}
	}
	if t.Run("BeforeRebuild", runModels) {
		h.rebuildCatalog(t, 0)
		t.Run("AfterRebuild", runModels)
	}
}
