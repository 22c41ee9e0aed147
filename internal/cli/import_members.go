package cli

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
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

// checkFormerPackages returns why a new title is omitted, if it was a member of a video that was deleted or changed.
// A package becomes several titles when its playlists leave the bucket.
func (t *titleImport) checkFormerPackages(ctx context.Context) (reason string, _ error) {
	hashes := t.hashMembers(t.title, discovery.IsPlaylist) // Unrelated playlists may share segments.
	if hashes == nil {
		hashes = t.hashMembers(t.title, canBecomeTitle)
	}
	hasMember := func(receipt receipts.Receipt) bool {
		return slices.ContainsFunc(hashes, func(hash uint32) bool { return slices.Contains(receipt.MemberHashes, hash) }) || t.mayBeInOldReceipt(receipt)
	}
	ids, err := t.listPossibleOwners()
	if err != nil {
		return "", err
	}
	for _, id := range ids {
		list, err := t.workspace.receipts.List(id)
		if err != nil {
			return "", err
		} else if !slices.ContainsFunc(list, hasMember) {
			continue
		}
		if stored, err := t.getVideo(ctx, id); client.HasStatus(err, http.StatusNotFound) {
			return fmt.Sprintf("it was part of video %q, which was deleted; pass --reimport or --mapping to store it", id), nil
		} else if err != nil {
			return "", err
		} else if !slices.ContainsFunc(list, func(receipt receipts.Receipt) bool { return receipt.SHA256 == stored.SHA256 }) {
			return fmt.Sprintf("it was part of video %q, which was changed since; pass --reimport or --mapping to store it", id), nil
		}
	}
	return "", nil
}

// mayBeInOldReceipt takes a receipt of v0.6.0, which has no MemberHashes. It covers a title that
// is named after the receipt's playlist or directory, and is no newer than the newest object of that.
func (t *titleImport) mayBeInOldReceipt(receipt receipts.Receipt) bool {
	prefix := receipt.SourceURL
	if discovery.IsPlaylist(prefix) {
		prefix = strings.TrimSuffix(prefix, path.Ext(prefix))
	} else if !strings.HasSuffix(prefix, "/") {
		return false
	}
	_, suffix, _ := strings.Cut(receipt.Fingerprint, "-")
	newestSeconds, _ := strconv.ParseInt(suffix, 10, 64)
	return receipt.Endpoint == "" && slices.ContainsFunc(t.listEntries(), func(member discovery.Member) bool {
		return strings.HasPrefix(t.bucket.FormatURL(member.Name), prefix) && member.ModifiedAt.Unix() <= newestSeconds
	})
}

// listEntries returns the title's top playlists or, if it has none, its video files.
func (t *titleImport) listEntries() []discovery.Member {
	return slices.DeleteFunc(slices.Clone(t.title.Members), func(member discovery.Member) bool {
		if len(t.title.EntryNames) == 0 {
			return !canBecomeTitle(member.Name)
		}
		return !discovery.IsPlaylist(member.Name) || !slices.Contains(t.title.EntryNames, strings.TrimSuffix(member.Name, path.Ext(member.Name)))
	})
}

// indexMembers records the members from whose names listEnclosingIDs cannot derive the title's ID.
func (t *titleImport) indexMembers() error {
	var urls []string
	for _, name := range t.title.ListOtherNames() {
		if t.Mapping == "" && canBecomeTitle(name) && !slices.Contains(t.listEnclosingIDs(name), t.title.ID) {
			urls = append(urls, t.bucket.FormatURL(name))
		}
	}
	return t.workspace.receipts.PutMembers(t.title.ID, urls)
}

func (t *titleImport) listPossibleOwners() (ids []string, _ error) {
	if t.Mapping != "" {
		return nil, nil
	}
	ids = t.listEnclosingIDs(t.title.Name)
	for _, entry := range t.listEntries() {
		owners, err := t.workspace.receipts.ListOwners(t.bucket.FormatURL(entry.Name))
		if err != nil {
			return nil, err
		}
		ids = append(append(ids, owners...), t.listEnclosingIDs(entry.Name)...)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// listEnclosingIDs returns the IDs of a member's directories, and of the playlists that it may be named after.
func (t *titleImport) listEnclosingIDs(memberName string) []string {
	names := []string{path.Base(t.Source)}
	for index, character := range memberName {
		if name := memberName[:index]; strings.ContainsRune("/._- ", character) {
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
