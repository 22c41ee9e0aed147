package faults_test

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	mainPartName    = "main.mp4"
	tracksPerEditor = 3
	// corruptSuffix follows the name of a downloaded part whose bytes are not those of getPartBytes.
	corruptSuffix = " with other bytes"
)

func getPartBytes(name string) []byte {
	if name == mainPartName {
		return mediaFiles[demoName].source
	}
	return fmt.Appendf(nil, "WEBVTT\n\n00:00.000 --> 00:02.000\n%s\n", name)
}

// runTrackEditors edits one title from all gateways at once until ctx ends, and then deletes it with
// all its retained versions. Each part is added once and removed once.
func (w *workload) runTrackEditors(ctx context.Context, t *testing.T) {
	id := "title." + w.prefix // Listings of the prefix expect the records of whole uploads.
	repeatUntilSuccess := func(send func() operation) {
		assert.NoError(t, waitUntil(recoveryTimeout, func(context.Context) error {
			if result := send(); !result.isSuccess() {
				return errors.New(result.Error)
			}
			return nil
		}))
	}
	editTrack := func(gateway string, kind operationKind, name string) operation {
		next, target := operation{Kind: kind, ID: id, Gateway: gateway, Resource: name}, "/v1/videos/"+id+"/tracks/"+name
		if kind == kindTrackRemoval {
			return w.send(next, http.MethodDelete, target, nil, nil)
		}
		return w.send(next, http.MethodPut, target, getPartBytes(name), nil)
	}
	downloadTitle := func(gateway string) operation {
		return w.send(operation{Kind: kindTitle, ID: id, Gateway: gateway}, http.MethodGet, "/v1/videos/"+id+"/source", nil, parseParts)
	}
	repeatUntilSuccess(func() operation { return editTrack(w.gateways[0], kindTrackAddition, mainPartName) })
	var group sync.WaitGroup
	for index, gateway := range w.gateways {
		group.Go(func() {
			var names []string
			for random := newRandom("track-editor", index); wait.Sleep(ctx, drawDuration(random, 0, 10*time.Second)); {
				if len(names) < tracksPerEditor {
					names = append(names, fmt.Sprintf("track%d.en.vtt", w.uploadCount.Add(1)))
					editTrack(gateway, kindTrackAddition, names[len(names)-1])
				} else if result := editTrack(gateway, kindTrackRemoval, names[0]); result.isSuccess() || result.Status == http.StatusNotFound {
					names = names[1:]
				}
				downloadTitle(chooseOne(random, w.gateways))
			}
		})
	}
	group.Wait()
	repeatUntilSuccess(func() operation { return downloadTitle(w.gateways[0]) })
	assert.NoError(t, waitUntil(recoveryTimeout, func(ctx context.Context) error { return w.admin.DeleteVideo(ctx, id) }))
}

func parseParts(result *operation, _ http.Header, body []byte) {
	archive := tar.NewReader(bytes.NewReader(body))
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		if data, err := io.ReadAll(archive); err != nil || !bytes.Equal(data, getPartBytes(header.Name)) {
			header.Name += corruptSuffix
		}
		result.Parts = append(result.Parts, header.Name)
	}
}

// checkTitles requires that a download has each part from the acknowledgement of its addition until
// the request of its removal, and lacks it from the acknowledgement of that.
func (c *checker) checkTitles() {
	additions, removals := map[string][]*operation{}, map[string][]*operation{}
	for index := range c.history {
		switch next := &c.history[index]; {
		case next.Kind == kindTrackAddition && !next.IsUnsent:
			additions[next.Resource] = append(additions[next.Resource], next)
		case next.Kind == kindTrackRemoval && !next.IsUnsent:
			removals[next.Resource] = append(removals[next.Resource], next)
		}
	}
	for index := range c.history {
		read := &c.history[index]
		isDone := func(edit *operation) bool { return edit.isSuccess() && edit.Return < read.Call }
		hasBegun := func(edit *operation) bool { return edit != read && edit.Call < read.Return }
		isRequired := func(name string) bool {
			return slices.ContainsFunc(additions[name], isDone) && !slices.ContainsFunc(removals[name], hasBegun)
		}
		if read.Kind == kindTrackRemoval && read.Status == http.StatusNotFound && isRequired(read.Resource) {
			c.report(promiseLinearizable, read, "the part %s is missing", read.Resource)
		}
		if read.Kind != kindTitle || !read.isSuccess() {
			continue
		}
		for _, name := range read.Parts {
			if !slices.ContainsFunc(additions[name], hasBegun) {
				c.report(promiseBytes, read, "the part %s was never added", name)
			} else if slices.ContainsFunc(removals[name], isDone) {
				c.report(promiseLinearizable, read, "the removed part %s has returned", name)
			}
		}
		for name := range additions {
			if isRequired(name) && !slices.Contains(read.Parts, name) {
				c.report(promiseLinearizable, read, "the part %s is missing", name)
			}
		}
	}
}
