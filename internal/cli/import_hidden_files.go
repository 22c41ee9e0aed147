package cli

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// publishSkippedTitle is publishAfterSkip, which also keeps the hides under the title's other IDs.
func (t *titleImport) publishSkippedTitle(ctx context.Context) error {
	for _, id := range t.title.AliasIDs {
		if t.Reimport || len(t.title.Members) == 1 {
			break
		}
		if reason, err := t.checkHiddenFiles(ctx, id); err != nil && !client.HasStatus(err, http.StatusNotFound) {
			return err
		} else if reason != "" {
			fmt.Fprintf(t.display.stderr, "%s: nothing was published: %s\n", t.title.ID, reason)
			return nil
		}
	}
	return t.retryWhileBusy(ctx, func() error { return publishAfterSkip(ctx, t.client, t.stored, t.Public) })
}

// checkHiddenFiles returns why the title is omitted, if storing it would publish a file that may have been hidden in video id.
// For the title's own ID it sets t.publicRevision.
func (t *titleImport) checkHiddenFiles(ctx context.Context, id string) (reason string, _ error) {
	selected, err := video.ParsePublicFiles(addLiteralPatterns(t.Public))
	if err != nil || len(t.Public) == 0 || t.Reimport {
		return "", err
	}
	var files *api.PublicFiles
	err = t.retryWhileBusy(ctx, func() (err error) {
		files, err = t.client.GetPublicFiles(ctx, id)
		return err
	})
	if err == nil && id == t.title.ID {
		t.publicRevision = files.Revision
	}
	if err != nil || !mayHaveHides(files) {
		return "", err
	}
	// The video may have another root directory than the title, so any suffix of a key may be its path.
	isPublished := map[string]bool{}
	for _, member := range t.title.Members {
		if member.Path == "" || !selected.Contains(member.Path) {
			continue
		}
		isPublished[member.Path] = true
		for suffix := member.Name; suffix != ""; _, suffix, _ = strings.Cut(suffix, "/") {
			isPublished[suffix] = true
		}
	}
	mayBeArchive := t.title.Members[0].Path == ""
	for _, file := range files.Unreferenced {
		if !file.Public && (isPublished[file.Path] || mayBeArchive && selected.Contains(file.Path)) {
			return fmt.Sprintf("--public selects %q, which may have been hidden in video %q; change --public, --exclude the file, or pass --reimport to publish it", file.Path, id), nil
		}
	}
	return "", nil
}
