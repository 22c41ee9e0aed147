package cli

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
)

// checkOldReceipt refuses to replace the video of another endpoint or playlist. A receipt of v0.6.0 or earlier names neither.
func (t *titleImport) checkOldReceipt(ctx context.Context) error {
	if t.previous == nil || t.previous.Endpoint != "" {
		return nil
	}
	if isShared, err := t.hasOtherWorkspaces(); err != nil {
		return err
	} else if isShared {
		return fmt.Errorf("video %q was kept, because it may come from another endpoint that has used --work-dir: pass --reimport and --replace to replace it", t.title.ID)
	} else if len(t.receipt.EntryURLs) == 0 || !strings.HasSuffix(t.receipt.SourceURL, "/") {
		return nil
	}
	var hasEntry bool
	err := t.retryWhileBusy(ctx, func() (err error) {
		hasEntry, err = t.hasStoredEntry(ctx)
		return err
	})
	if client.HasStatus(err, http.StatusForbidden) { // With that status, the error would end the import.
		return fmt.Errorf("video %q was kept, because the comparison of its playlists needs a token with the scope download", t.title.ID)
	} else if err != nil {
		return fmt.Errorf("download video %q to compare its playlists: %w", t.title.ID, err)
	} else if !hasEntry {
		return fmt.Errorf("video %q was kept, because it lacks the playlist %s.* and may be another title: pass --mapping for another ID, or with --reimport and --replace to replace it", t.title.ID, t.receipt.EntryURLs[0])
	}
	return nil
}

// hasStoredEntry reads the stored archive up to one of the title's entry playlists.
func (t *titleImport) hasStoredEntry(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() { writer.CloseWithError(t.client.Download(ctx, t.stored, writer, client.DownloadOptions{})) }()
	for archive := tar.NewReader(reader); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) || errors.Is(err, tar.ErrHeader) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		// The archive's root may be any ancestor of the playlist.
		extension := path.Ext(header.Name)
		isEntry := func(url string) bool { return strings.HasSuffix(url+extension, "/"+header.Name) }
		if discovery.IsPlaylist(header.Name) && slices.ContainsFunc(t.receipt.EntryURLs, isEntry) {
			return true, nil
		}
	}
}
