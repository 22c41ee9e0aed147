package site_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media/demo"
)

// The versions of a case. A takedown finds the first two, and a path may store the last.
const (
	replacedVersion = iota
	currentVersion
	laterVersion
)

// takedownKinds are sequences of writes. The first is the control, which must play.
var takedownKinds = []string{
	"none", "delete", "erase", "purge", "withdraw", "embargo", "expire", "hide",
	"purge-delete", "withdraw-delete", "embargo-delete", "hide-delete", "delete-withdraw", "delete-expire", "delete-hide",
}

var generateDemo = sync.OnceValue(demo.Generate)

// takedownCase is one ID, with one kind of takedown and one path.
type takedownCase struct {
	id     string
	writes []string
	// isTitle means that its versions have tracks.
	isTitle bool
	// undoesDelete and mayNotCreate say what the path does to a deleted ID, unless it creates a new video.
	undoesDelete, mayNotCreate bool
	// links has the version of each issued path. A file link and a playback path follow overwrites.
	links               map[string]int
	replacedVersionName string
}

func newTakedownCases(pathName string) (cases []*takedownCase) {
	for _, kind := range takedownKinds {
		cases = append(cases, &takedownCase{id: pathName + "-" + kind, writes: strings.Split(kind, "-"), links: map[string]int{}})
	}
	return cases
}

func (c *takedownCase) hasWrite(kinds ...string) bool {
	return slices.ContainsFunc(c.writes, func(write string) bool { return slices.Contains(kinds, write) })
}

func (c *takedownCase) isForbidden(version int, isHiddenFile bool) bool {
	isDeleted := c.hasWrite("erase") || c.hasWrite("delete") && !c.undoesDelete
	return isDeleted && (version != laterVersion || c.mayNotCreate) || c.hasWrite("withdraw", "embargo", "expire") ||
		c.hasWrite("purge") && version == replacedVersion || c.hasWrite("hide") && isHiddenFile
}

// listFiles returns files whose content names their version.
func (c *takedownCase) listFiles(version int) map[string][]byte {
	files := map[string][]byte{"index.m3u8": []byte(packagePlaylist)}
	for _, name := range []string{"0.ts", "a.jpg", "b.jpg"} {
		files[name] = fmt.Appendf(nil, "version %d of %s in %s", version, name, c.id)
	}
	if c.isTitle {
		return map[string][]byte{"main.mp4": generateDemo(), "a.jpg": files["a.jpg"], "b.jpg": files["b.jpg"]}
	}
	return files
}

func (c *takedownCase) buildArchive(version int) []byte {
	var archive bytes.Buffer
	writer, files := tar.NewWriter(&archive), c.listFiles(version)
	for _, name := range []string{"index.m3u8", "main.mp4", "0.ts", "a.jpg", "b.jpg"} {
		if content := files[name]; content != nil {
			_ = writer.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}) // A buffer accepts every write.
			_, _ = writer.Write(content)
		}
	}
	_ = writer.Close()
	return archive.Bytes()
}

var publicPictures = client.UploadOptions{PublicPatterns: []string{"*.jpg"}}

// forEachCase calls visit concurrently, and returns all errors.
func forEachCase(cases []*takedownCase, visit func(*takedownCase) error) error {
	var group errgroup.Group
	group.SetLimit(8)
	failures := make([]error, len(cases))
	for index, c := range cases {
		group.Go(func() error {
			if err := visit(c); err != nil {
				failures[index] = fmt.Errorf("%s: %w", c.id, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No call fails.
	return errors.Join(failures...)
}

// writeEachCase fails the test at once, because the later steps depend on the writes.
func (s *site) writeEachCase(cases []*takedownCase, write func(*takedownCase) error) {
	require.NoError(s.t, forEachCase(cases, write))
}

func (s *site) uploadVersion(c *takedownCase, version int) error {
	archive := c.buildArchive(version)
	_, err := s.client.Upload(s.t.Context(), c.id, bytes.NewReader(archive), int64(len(archive)), publicPictures)
	return err
}

func (s *site) uploadLaterVersions(cases []*takedownCase) {
	s.writeEachCase(cases, func(c *takedownCase) error { return s.uploadVersion(c, laterVersion) })
}

func (s *site) createCases(cases []*takedownCase) {
	for _, version := range []int{replacedVersion, currentVersion} {
		s.writeEachCase(cases, func(c *takedownCase) error {
			if err := s.uploadVersion(c, version); err != nil {
				return err
			}
			return s.issueLinks(c, c.links)
		})
	}
	require.Len(s.t, cases[0].links, 8, "each version has a playback path, a segment and two files")
}

// issueLinks adds those that the site gives out now, and starts a stream.
func (s *site) issueLinks(c *takedownCase, links map[string]int) error {
	record, err := s.client.GetVideo(s.t.Context(), c.id)
	if err != nil {
		return ignoreRefusal(err)
	}
	version := laterVersion
	for _, earlier := range []int{replacedVersion, currentVersion} {
		if fmt.Sprintf("%x", sha256.Sum256(c.buildArchive(earlier))) == record.SHA256 {
			version = earlier
		}
	}
	if links[record.PlaybackPath] = version; c.replacedVersionName == "" {
		c.replacedVersionName = record.Version
	}
	paths, _ := s.listStreamPaths(record.PlaybackPath) // checkCases reports a start that fails.
	for _, path := range paths[max(0, len(paths)-1):] {
		links[path] = version
	}
	for _, name := range []string{"a.jpg", "b.jpg"} {
		link, err := s.client.GetLink(s.t.Context(), c.id, client.LinkOptions{Type: api.LinkFile, File: name})
		if err == nil {
			links[link.Path] = version
		} else if ignoreRefusal(err) != nil {
			return err
		}
	}
	return nil
}

func isRefusal(status int) bool {
	return status == http.StatusForbidden || status == http.StatusNotFound || status == http.StatusConflict
}

func ignoreRefusal(err error) error {
	if problem := (*api.Problem)(nil); errors.As(err, &problem) && isRefusal(problem.Status) {
		return nil
	}
	return err
}

func (s *site) applyTakedowns(cases []*takedownCase) {
	ctx := s.t.Context()
	s.writeEachCase(cases, func(c *takedownCase) (err error) {
		for _, write := range c.writes {
			switch write {
			case "delete":
				err = s.client.DeleteVideo(ctx, c.id)
			case "erase":
				if err = s.client.DeleteVideo(ctx, c.id); err == nil {
					_, err = s.client.EraseVideo(ctx, c.id)
				}
			case "purge":
				_, err = s.client.PurgeVersions(ctx, c.id, client.Precondition{})
			case "withdraw":
				_, err = s.client.WithdrawVideo(ctx, c.id)
			case "embargo":
				_, err = s.client.SetPeriod(ctx, c.id, api.Period{From: time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)})
			case "expire":
				_, err = s.client.SetPeriod(ctx, c.id, api.Period{Until: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)})
			case "hide":
				_, err = s.client.HideFiles(ctx, c.id, []string{"a.jpg"})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// checkCases requires that no issued or new link serves what was taken down, and that each video without a delete or a withdrawal plays.
func (s *site) checkCases(description string, cases []*takedownCase) {
	const revocationTimeout = 20 * time.Second
	deadline := time.Now().Add(revocationTimeout)
	// The deadline applies to each case that fails. A pass has none, because it sends thousands of requests.
	for {
		var hasRetried atomic.Bool
		err := forEachCase(cases, func(c *takedownCase) error {
			err := s.checkCase(c)
			for ; err != nil && time.Now().Before(deadline); err = s.checkCase(c) {
				hasRetried.Store(true)
				time.Sleep(time.Second)
			}
			return err
		})
		if !assert.NoError(s.t, err, description) || !hasRetried.Load() {
			return
		}
	}
}

func (s *site) checkCase(c *takedownCase) error {
	links, isPlaying := maps.Clone(c.links), false
	if err := s.issueLinks(c, links); err != nil {
		return err
	}
	for path, version := range links {
		status, body := s.getPath(path)
		if status == http.StatusOK && bytes.HasPrefix(body, []byte("#EXTM3U")) {
			if c.isTitle {
				continue // issueLinks has started a stream of the same version.
			}
			paths, err := s.listStreamPaths(path)
			if err != nil {
				return err
			}
			status, body = s.getPath(paths[len(paths)-1])
		}
		var name string
		_, _ = fmt.Sscanf(string(body), "version %d of %s", &version, &name) // A segment of a title has the version of its link.
		switch {
		case isRefusal(status):
		case status != http.StatusOK:
			return fmt.Errorf("%s has status %d, expected 200, 403 or 404", path, status)
		case c.isForbidden(version, name == "a.jpg"):
			return fmt.Errorf("a link serves %q of version %d", name, version)
		default:
			isPlaying = isPlaying || !strings.HasSuffix(name, ".jpg")
		}
	}
	if !isPlaying && len(c.writes) == 1 && c.hasWrite("none", "purge", "hide") {
		return errors.New("no version plays")
	}
	return nil
}
