package site_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// The checks start thousands of streams as fast as they can, which admission refuses once the cores are saturated.
const noAdmission = "full,no-admission"

// takedownPath is a way to store or restore a video within one cluster.
type takedownPath struct {
	name string
	// options has the fields of each case.
	options takedownCase
	run     func(*pathRunner, []*takedownCase)
}

// pathRunner has what the paths need besides the cluster.
type pathRunner struct {
	*site
	archive    *s3mem.Backend
	archiveURL string
}

var localPaths = []takedownPath{
	{name: "upload", run: func(r *pathRunner, cases []*takedownCase) { r.uploadLaterVersions(cases) }},
	{name: "tus", run: (*pathRunner).uploadResumably},
	{name: "s3", run: (*pathRunner).commitObjects},
	{name: "track", options: takedownCase{isTitle: true, mayNotCreate: true}, run: (*pathRunner).addTracks},
	{name: "undelete", options: takedownCase{undoesDelete: true}, run: (*pathRunner).undeleteVideos},
	{name: "script", run: (*pathRunner).undoDeletesOfScript},
	{name: "rollback", run: (*pathRunner).rollBackVideos},
	{name: "import", options: takedownCase{mayNotCreate: true}, run: func(r *pathRunner, cases []*takedownCase) {
		require.Contains(r.t, r.importPackages(cases), "9 omitted")
	}},
	{name: "reimport", run: func(r *pathRunner, cases []*takedownCase) {
		output := r.importPackages(cases, "--reimport")
		require.Len(r.t, must(r.client.ListVersions(r.t.Context(), cases[0].id)).Versions, 3, output)
	}},
}

func (r *pathRunner) uploadResumably(cases []*takedownCase) {
	r.writeEachCase(cases, func(c *takedownCase) error {
		archive := c.buildArchive(laterVersion)
		_, err := r.client.UploadResumable(r.t.Context(), c.id, bytes.NewReader(archive), int64(len(archive)), client.ResumableOptions{UploadOptions: publicPictures})
		return err
	})
}

func (r *pathRunner) commitObjects(cases []*takedownCase) {
	endpoint := r.createBucket()
	r.writeEachCase(cases, func(c *takedownCase) error {
		for name, content := range c.listFiles(laterVersion) {
			if _, err := endpoint.PutObject(r.t.Context(), bucketName, "vod/"+c.id+"/"+name, bytes.NewReader(content), int64(len(content)), minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		_, err := r.client.CommitPrefix(r.t.Context(), bucketName, api.CommitRequest{Prefix: "vod/" + c.id + "/", Public: publicPictures.PublicPatterns})
		return err
	})
}

func (r *pathRunner) addTracks(cases []*takedownCase) {
	r.writeEachCase(cases, func(c *takedownCase) error {
		_, err := r.client.PutTrack(r.t.Context(), c.id, "second.mp4", bytes.NewReader(generateDemo()), int64(len(generateDemo())), client.Precondition{})
		return ignoreRefusal(err)
	})
}

func (r *pathRunner) undeleteVideos(cases []*takedownCase) {
	r.writeEachCase(cases, func(c *takedownCase) error {
		if err := r.client.DeleteVideo(r.t.Context(), c.id); err != nil {
			return err
		}
		_, err := r.client.UndeleteVideo(r.t.Context(), c.id, "")
		return ignoreRefusal(err)
	})
}

// undoDeletesOfScript lets the script delete before the takedown's token does so again.
func (r *pathRunner) undoDeletesOfScript(cases []*takedownCase) {
	token := strings.TrimSpace(string(must(r.newCommand("credentials", "token", "add", "script", "--scope=delete", "--credentials="+r.CredentialsDirectory).Output())))
	script := must(client.New(client.Config{Gateways: r.Gateways, Token: token}))
	r.waitUntil(func(t *assert.CollectT) { require.NoError(t, script.DeleteVideo(r.t.Context(), "absent")) })
	r.writeEachCase(cases, func(c *takedownCase) error {
		if _, err := r.client.UndeleteVideo(r.t.Context(), c.id, ""); ignoreRefusal(err) != nil {
			return err
		} else if err := script.DeleteVideo(r.t.Context(), c.id); err != nil || !c.hasWrite("delete") {
			return err
		}
		return r.client.DeleteVideo(r.t.Context(), c.id)
	})
	r.requireCommand("undelete", "--deleted-by=script")
}

func (r *pathRunner) rollBackVideos(cases []*takedownCase) {
	r.writeEachCase(cases, func(c *takedownCase) error {
		_, err := r.client.RollBack(r.t.Context(), c.id, c.replacedVersionName, client.Precondition{})
		return ignoreRefusal(err)
	})
}

func (r *pathRunner) importPackages(cases []*takedownCase, flags ...string) string {
	for _, c := range cases {
		for name, content := range c.listFiles(laterVersion) {
			must(r.archive.PutObject("archive", cases[0].id+"/"+c.id+"/"+name, map[string]string{"Last-Modified": "Wed, 01 Jan 2020 00:00:00 GMT"}, bytes.NewReader(content), int64(len(content)), nil))
		}
	}
	flags = append(flags, "--replace", "--public=*.jpg", "--endpoint="+r.archiveURL, "--work-dir="+r.t.TempDir())
	output, _ := r.runCommand(append([]string{"import", "s3://archive/" + cases[0].id}, flags...)...) // It fails for the videos that it keeps.
	return output
}

func startSite(t *testing.T, config localcluster.Config) *site {
	started := testcluster.Start(t, config)
	return &site{Cluster: started, t: t, client: must(started.NewClient())}
}

func TestTakedownsHoldOnEveryPath(t *testing.T) {
	t.Parallel()
	t.Run("copies", testTakedownsOfCopies)
	t.Run("salvage", testTakedownsOfSalvage)
	t.Run("adoption", testTakedownsOfAdoption)
}

// testTakedownsOfCopies follows all cases through a mirror, an export, a failback and a rebuild.
func testTakedownsOfCopies(t *testing.T) {
	t.Parallel()
	first, second := startSites(t, localcluster.Config{Policy: noAdmission, ServesS3: true})
	sourceClock := gofakes3.FixedTimeSource(time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)) // No import waits for its objects, and the files of a deleted video expire at once.
	restored, runner := startSite(t, localcluster.Config{Policy: noAdmission, StorageNodes: 12}), &pathRunner{site: first, archive: s3mem.New(s3mem.WithTimeSource(sourceClock))}
	require.NoError(t, runner.archive.CreateBucket("archive"))
	server := httptest.NewServer(gofakes3.New(runner.archive).Server())
	t.Cleanup(server.Close)
	runner.archiveURL = server.URL
	copyVideos := func() {
		first.requireCommand(second.listMirrorArguments()...)
		first.requireCommand("mirror", "--to=s3://archive/export", "--endpoint="+server.URL)
		restored.requireCommand("import", "s3://archive/export", "--replace", "--endpoint="+server.URL)
	}

	// These are copied before their takedown.
	recopied, ofFormer, ofPromoted := newTakedownCases("recopied"), newTakedownCases("former"), newTakedownCases("promoted")
	first.createCases(slices.Concat(recopied, ofFormer, ofPromoted))
	copyVideos()
	// These are not. The promoted site stores a later version of the second.
	uncopied, inherited := newTakedownCases("uncopied"), newTakedownCases("inherited")
	cases := slices.Concat(recopied, uncopied, inherited)
	first.createCases(cases[len(recopied):])
	first.applyTakedowns(cases)
	for _, path := range localPaths {
		pathCases := newTakedownCases(path.name)
		for _, c := range pathCases {
			c.isTitle, c.undoesDelete, c.mayNotCreate = path.options.isTitle, path.options.undoesDelete, path.options.mayNotCreate
		}
		first.createCases(pathCases)
		first.applyTakedowns(pathCases)
		path.run(runner, pathCases)
		cases = append(cases, pathCases...)
	}
	first.checkCases("the primary", cases)
	copyVideos()
	second.checkCases("the standby", cases)
	restored.uploadLaterVersions(inherited)
	restored.checkCases("the restored cluster", cases)

	second.requireCommand("site", "promote")
	first.applyTakedowns(ofFormer)
	second.applyTakedowns(ofPromoted)
	second.uploadLaterVersions(slices.Concat(ofFormer, inherited))
	first.uploadLaterVersions(ofPromoted)
	second.checkCases("the promoted site", slices.Concat(cases, ofPromoted))
	second.requireCommand(first.listMirrorArguments()...)
	cases = slices.Concat(cases, ofFormer, ofPromoted)
	for name, checked := range map[string]*site{"the former primary": first, "the promoted site": second} {
		checked.checkCases(name+" after the failback", cases)
	}
	second.RestartAndWait(t, second.ReplaceCatalog(t, "")...)
	second.checkCases("the promoted site after a rebuild", cases)
	first.RestartAndWait(t, first.ReplaceCatalog(t, "")...)
	second.requireCommand(first.listMirrorArguments()...)
	first.checkCases("the standby after a rebuild", cases)
}

// testTakedownsOfAdoption adopts later versions whose markers are lost.
func testTakedownsOfAdoption(t *testing.T) {
	t.Parallel()
	s, cases := startSite(t, localcluster.Config{Policy: noAdmission, StorageNodes: 12}), newTakedownCases("adopted")
	s.createCases(cases)
	s.applyTakedowns(cases)
	backupPath := filepath.Join(t.TempDir(), "catalog.backup")
	s.RequireCatalogCommand(t, "backup", backupPath)
	s.uploadLaterVersions(cases)
	stopped := s.ReplaceCatalog(t, backupPath)
	for _, path := range must(filepath.Glob(filepath.Join(s.Directory, "data", "storage-*", "markers.log"))) {
		require.NoError(t, os.Remove(path))
	}
	s.RestartAndWait(t, stopped...)
	s.waitUntil(func(collector *assert.CollectT) {
		output, _ := s.RunCatalogCommand(t, "ambiguous", "--json") // It fails during the rebuild.
		require.Equal(collector, len(cases), strings.Count(output, `"id":`), output)
	})
	s.RequireCatalogCommand(t, "adopt", "--all")
	s.checkCases("after the adoption", cases)
}

func (s *site) waitUntilNodesAre(state api.NodeState, expected []string) {
	s.waitUntil(func(t *assert.CollectT) {
		nodes, err := s.client.ListNodes(s.t.Context())
		require.NoError(t, err)
		nodes = slices.DeleteFunc(nodes, func(node api.Node) bool { return node.State != state || node.Role != "storage" || node.Down })
		require.Len(t, nodes, len(expected))
	})
}

func (s *site) restartNodes(names []string) {
	for _, name := range names {
		require.NoError(s.t, s.Restart(name))
	}
}

func (s *site) killNodes(names []string) {
	for _, name := range names {
		s.Kill(name)
	}
}

// testTakedownsOfSalvage makes the takedowns on nodes that a rebuild then lacks.
func testTakedownsOfSalvage(t *testing.T) {
	t.Parallel()
	s := startSite(t, localcluster.Config{Policy: noAdmission, StorageNodes: 24, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--no-rebalance", "--repair-delay=1h"}}})
	survivors, lost := s.ListNames(cluster.RoleStorage)[:12], s.ListNames(cluster.RoleStorage)[12:]
	alone, followed, overtaken := newTakedownCases("salvaged"), newTakedownCases("followed"), newTakedownCases("overtaken")
	cases := slices.Concat(alone, followed, overtaken)
	s.killNodes(lost)
	s.waitUntilNodesAre(api.NodeUp, survivors)
	s.createCases(cases)
	s.restartNodes(lost)
	s.killNodes(survivors)
	s.waitUntilNodesAre(api.NodeUp, lost)
	s.applyTakedowns(cases)
	s.uploadLaterVersions(followed)

	s.restartNodes(slices.DeleteFunc(s.ReplaceCatalog(t, ""), func(name string) bool { return slices.Contains(lost, name) }))
	s.waitUntil(func(t *assert.CollectT) {
		status, err := s.client.GetStatus(s.t.Context())
		require.NoError(t, err)
		require.NotNil(t, status.Rebuild)
		require.ElementsMatch(t, lost, status.Rebuild.AwaitedNodes)
	})
	s.RequireCatalogCommand(t, "declare-lost", append(slices.Clip(lost), "--accept-data-loss")...)
	s.waitForStatus("/readyz", http.StatusOK)
	s.uploadLaterVersions(overtaken)
	s.restartNodes(lost)
	s.waitUntilNodesAre(api.NodeRetired, lost)
	s.RequireCatalogCommand(t, "salvage", "--apply", "--all")
	s.checkCases("after the salvage", cases)
}
