package cli

import (
	"cmp"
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

// maxUnsegmentedFileCount is the number of a package's video files and playlists in one directory above which the files count as segments.
const maxUnsegmentedFileCount = 16

// hashMembers returns the sorted hashes of the URLs of the selected members.
func (i *importer) hashMembers(members []discovery.Member, isSelected func(name string) bool) (hashes []uint32) {
	for _, member := range members {
		if isSelected(member.Name) {
			hashes = append(hashes, hashURL(i.bucket.FormatURL(member.Name)))
		}
	}
	slices.Sort(hashes)
	return hashes
}

func hashURL(url string) uint32 { return uint32(xxh3.HashString(url)) }

func canBecomeTitle(name string) bool {
	return discovery.IsPlaylist(name) || discovery.HasVideoExtension(name)
}

func hasCommonHash(sortedHashes []uint32, hashes ...uint32) bool {
	return slices.ContainsFunc(hashes, func(hash uint32) bool {
		_, found := slices.BinarySearch(sortedHashes, hash)
		return found
	})
}

// checkFormerPackages returns why a title is omitted, if a file that it would add was in another video that was deleted or changed.
// A package becomes several titles when its playlists leave the bucket, and titles become one when a playlist refers to them.
// It fails if only a name relates the title to a deleted video, because the title may be unrelated.
func (t *titleImport) checkFormerPackages(ctx context.Context) (reason string, _ error) {
	if t.Mapping != "" || t.Reimport {
		return "", nil
	}
	members := slices.DeleteFunc(slices.Clone(t.title.Members), func(member discovery.Member) bool {
		url := t.bucket.FormatURL(member.Name)
		return !discovery.MayBeTitle(member.File) || t.previous != nil && (url == t.previous.SourceURL || hasCommonHash(t.previous.MemberHashes, hashURL(url)))
	})
	isMain := canBecomeTitle
	if t.countPlaylists() > 0 { // Unrelated playlists may share segments.
		isMain = discovery.IsPlaylist
	}
	mainMembers := slices.DeleteFunc(slices.Clone(members), func(member discovery.Member) bool { return !isMain(member.Name) })
	mainHashes, allHashes := t.hashMembers(members, isMain), t.hashMembers(members, func(string) bool { return true })
	hasMember := func(receipt receipts.Receipt) bool {
		return hasCommonHash(mainHashes, receipt.MemberHashes...) || hasCommonHash(allHashes, hashURL(receipt.SourceURL)) ||
			len(receipt.EntryURLs) == 0 && hasCommonHash(allHashes, receipt.MemberHashes...) || t.mayBeInOldReceipt(receipt, mainMembers)
	}
	ids, err := t.listPossibleOwners(members, mainMembers)
	if err != nil {
		return "", err
	}
	isLikelyOwner := t.findLikelyOwners(members)
	var ambiguityErr error
	for _, id := range ids {
		list, err := t.workspace.receipts.List(id)
		if err != nil {
			return "", err
		}
		wasImported := slices.ContainsFunc(list, hasMember)
		if !wasImported && (len(list) > 0 || !isLikelyOwner[id]) {
			continue
		}
		switch stored, err := t.getVideo(ctx, id); {
		case err != nil && !client.HasStatus(err, http.StatusNotFound):
			return "", err
		case err != nil && wasImported:
			return fmt.Sprintf("it has a file of video %q, which was deleted; pass --reimport or --mapping to store it", id), nil
		case wasDeleted(err):
			ambiguityErr = fmt.Errorf("it was not stored, because by name it may have a file of video %q, which was deleted and has no record in --work-dir: "+
				"if it is unrelated, import it with --mapping; otherwise remove or --exclude all its keys, including the segments", id)
		case wasImported && !slices.ContainsFunc(list, func(receipt receipts.Receipt) bool { return receipt.SHA256 == stored.SHA256 }):
			return fmt.Sprintf("it has a file of video %q, which was changed since; pass --reimport or --mapping to store it", id), nil
		}
	}
	return "", ambiguityErr
}

func (t *titleImport) countPlaylists() (count int) {
	for _, member := range t.title.Members {
		if discovery.IsPlaylist(member.Name) {
			count++
		}
	}
	return count
}

// findLikelyOwners returns the IDs whose deletion fails the title even without a receipt. Each costs a lookup.
func (t *titleImport) findLikelyOwners(members []discovery.Member) map[string]bool {
	isLikelyOwner, playlistCount := map[string]bool{}, t.countPlaylists()
	countByDirectory := map[string]int{}
	for _, member := range members {
		countByDirectory[path.Dir(member.Name)]++
	}
	for _, member := range members {
		isPlaylist := discovery.IsPlaylist(member.Name)
		if isPlaylist || playlistCount == 0 || countByDirectory[path.Dir(member.Name)] <= maxUnsegmentedFileCount {
			isLikelyOwner[t.deriveFileID(member.Name)] = true
		}
		if isPlaylist || t.Parts && canBecomeTitle(member.Name) {
			isLikelyOwner[t.deriveDirectoryID(member.Name)] = true
		}
		if isPlaylist && playlistCount == 1 { // It may be a variant.
			for _, id := range t.listEnclosingIDs(member.Name) {
				isLikelyOwner[id] = true
			}
		}
	}
	delete(isLikelyOwner, t.title.ID) // importTitle has looked it up.
	if t.stored == nil {
		for _, id := range t.title.AliasIDs {
			delete(isLikelyOwner, id) // checkAliases looks it up.
		}
	}
	return isLikelyOwner
}

// deriveFileID returns the ID of a member as a title of its own.
func (t *titleImport) deriveFileID(memberName string) string {
	return video.DeriveID(t.Prefix, memberName, t.KeepExtension || !canBecomeTitle(memberName))
}

// deriveDirectoryID returns the ID of a member's directory as a title.
func (t *titleImport) deriveDirectoryID(memberName string) string {
	directory, _ := path.Split(memberName)
	return video.DeriveID(t.Prefix, cmp.Or(strings.TrimSuffix(directory, "/"), path.Base(t.Source)), true)
}

// mayBeInOldReceipt takes a receipt of v0.6.0, which has no MemberHashes. It covers a member that
// is named after the receipt's playlist or directory, and is no newer than the newest object of that.
func (t *titleImport) mayBeInOldReceipt(receipt receipts.Receipt, members []discovery.Member) bool {
	prefix := receipt.SourceURL
	if discovery.IsPlaylist(prefix) {
		prefix = strings.TrimSuffix(prefix, path.Ext(prefix))
	} else if !strings.HasSuffix(prefix, "/") {
		return false
	}
	_, suffix, _ := strings.Cut(receipt.Fingerprint, "-")
	newestSeconds, _ := strconv.ParseInt(suffix, 10, 64)
	return receipt.Endpoint == "" && slices.ContainsFunc(members, func(member discovery.Member) bool {
		return strings.HasPrefix(t.bucket.FormatURL(member.Name), prefix) && member.ModifiedAt.Unix() <= newestSeconds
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

// listPossibleOwners returns the IDs, other than that of the stored video, under which members may have been imported.
func (t *titleImport) listPossibleOwners(members, mainMembers []discovery.Member) (ids []string, _ error) {
	for _, member := range members {
		ids = append(ids, t.deriveFileID(member.Name), t.deriveDirectoryID(member.Name))
	}
	for _, member := range mainMembers {
		owners, err := t.workspace.receipts.ListOwners(t.bucket.FormatURL(member.Name))
		if err != nil {
			return nil, err
		}
		ids = append(append(ids, owners...), t.listEnclosingIDs(member.Name)...)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return t.stored != nil && id == t.title.ID }), nil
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
