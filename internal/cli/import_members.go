package cli

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/receipts"
	"github.com/sovira/vodstore/internal/format/video"
)

// hashMembers returns the sorted hashes of the URLs of the selected members.
func (i *importer) hashMembers(title *discovery.Title, isSelected func(name string) bool) (hashes []uint32) {
	for _, member := range title.Members {
		if isSelected(member.Name) {
			hashes = append(hashes, uint32(xxh3.HashString(i.bucket.FormatURL(member.Name))))
		}
	}
	slices.Sort(hashes)
	return hashes
}

func canBecomeTitle(name string) bool {
	return discovery.IsPlaylist(name) || discovery.HasVideoExtension(name)
}

// checkFormerPackages returns why a new title is omitted, if it was a member of a video that was deleted.
// A package becomes several titles when its playlists leave the bucket.
func (t *titleImport) checkFormerPackages(ctx context.Context) (reason string, _ error) {
	hashes := t.hashMembers(t.title, discovery.IsPlaylist) // Unrelated playlists may share segments.
	if hashes == nil {
		hashes = t.hashMembers(t.title, canBecomeTitle)
	}
	hasMember := func(receipt receipts.Receipt) bool {
		return slices.ContainsFunc(hashes, func(hash uint32) bool { return slices.Contains(receipt.MemberHashes, hash) })
	}
	for _, id := range t.listEnclosingIDs() {
		if list, err := t.workspace.receipts.List(id); err != nil {
			return "", err
		} else if !slices.ContainsFunc(list, hasMember) {
			continue
		}
		if _, err := t.getVideo(ctx, id); client.HasStatus(err, http.StatusNotFound) {
			return fmt.Sprintf("it was part of video %q, which was deleted; pass --reimport or --mapping to store it", id), nil
		} else if err != nil {
			return "", err
		}
	}
	return "", nil
}

// listEnclosingIDs returns the IDs of the title's directories, and of the playlists that it may be named after.
func (t *titleImport) listEnclosingIDs() []string {
	if t.Mapping != "" {
		return nil
	}
	names := []string{path.Base(t.Source)}
	for index, character := range t.title.Name {
		if name := t.title.Name[:index]; strings.ContainsRune("/._- ", character) {
			if names = append(names, name); t.KeepExtension {
				names = append(names, name+".m3u8", name+".mpd")
			}
		}
	}
	for index, name := range names {
		names[index] = video.DeriveID(t.Prefix, name, true)
	}
	return names
}
