package importer

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/format/video"
)

// maxOriginBytes keeps an origin within the gateway's limit. Only segments without numbers exceed it.
const maxOriginBytes = 12 << 10

// singleFileName is the file of an origin whose Directory is the URL of that file with a slash. So no listing grows with a flat library.
const singleFileName = "."

// idDeriver lists the IDs of the videos that may contain a file, by its name alone. It finds
// those that an earlier release has imported without an origin or an index of its receipt.
type idDeriver struct {
	prefix, rootName string
	keepsExtension   bool
}

// deriveFileID returns the ID of a file as a title.
func (d idDeriver) deriveFileID(name string) string {
	return video.DeriveID(d.prefix, name, d.keepsExtension || !canBecomeTitle(name))
}

// listDirectoryIDs begins with the nearest directory.
func (d idDeriver) listDirectoryIDs(name string) (ids []string) {
	for directory := range discovery.ListAncestors(name) {
		if directory == "" {
			directory = d.rootName
		}
		ids = append(ids, video.DeriveID(d.prefix, strings.TrimSuffix(directory, "/"), true))
	}
	return ids
}

// listPrefixPlaylistIDs returns the IDs of the playlists that a file may be named after, such as show/ep1.m3u8 for show/ep1_low.m3u8.
func (d idDeriver) listPrefixPlaylistIDs(name string) (ids []string) {
	for index := strings.LastIndex(name, "/") + 1; index < len(name); index++ {
		if stem := name[:index]; !strings.ContainsRune("._- ", rune(name[index])) {
			continue
		} else if ids = append(ids, video.DeriveID(d.prefix, stem, true)); d.keepsExtension {
			ids = append(ids, video.DeriveID(d.prefix, stem+".m3u8", true), video.DeriveID(d.prefix, stem+".mpd", true))
		}
	}
	return ids
}

func (d idDeriver) listAllIDs(name string) []string {
	ids := slices.Concat([]string{d.deriveFileID(name)}, d.listDirectoryIDs(name), d.listPrefixPlaylistIDs(name))
	for directory := range discovery.ListAncestors(name) { // show/ep1.m3u8 for show/ep1_low/index.m3u8
		if directory != "" {
			ids = append(ids, d.listPrefixPlaylistIDs(strings.TrimSuffix(directory, "/")+".")...)
		}
	}
	return ids
}

// isDerivedID reports whether a title with this file, playlist or directory could get id from d.
func (d idDeriver) isDerivedID(id, name string) bool {
	return slices.Contains(d.listDirectoryIDs(name), id) || d.deriveFileID(name) == id
}

func canBecomeTitle(name string) bool {
	return discovery.IsPlaylist(name) || discovery.HasVideoExtension(name)
}

// isTracked reports whether an origin lists a file.
func isTracked(name string) bool { return canBecomeTitle(name) || path.Ext(name) == ".m4s" }

// isRenamed reports whether a user has changed the ID of entry.
func isRenamed(entry *importplan.Entry) bool {
	return entry.SourceName != "" && entry.ID != video.DeriveID(entry.Prefix, entry.SourceName, false) && entry.ID != video.DeriveID(entry.Prefix, entry.SourceName, true)
}

func (t *titleImport) newIDDeriver() idDeriver {
	keepsExtension := canBecomeTitle(t.entry.Name) && t.entry.ID == video.DeriveID(t.entry.Prefix, t.entry.SourceName, true)
	return idDeriver{t.entry.Prefix, path.Base(t.entry.Source), keepsExtension}
}

// indexMembers lets later imports find the title's receipt from each file, whatever IDs they derive.
func (t *titleImport) indexMembers() error {
	if t.previous != nil && t.previous.HasOrigin && t.previous.Fingerprint == t.receipt.Fingerprint {
		return nil
	}
	urls := []string{t.receipt.SourceURL}
	for _, name := range t.title.ListOtherNames() {
		if canBecomeTitle(name) {
			urls = append(urls, t.entry.Source+name)
		}
	}
	return t.workspace.receipts.PutMembers(t.title.ID, urls)
}

// putOrigin does the same for imports without the work directory.
func (t *titleImport) putOrigin(ctx context.Context) error {
	if t.receipt.HasOrigin {
		return nil
	}
	err := t.retryWhileBusy(ctx, t.title.ID, func() error { return t.client.PutOrigin(ctx, t.newOrigin()) })
	if t.receipt.HasOrigin = err == nil; lacksOrigins(err) {
		return nil
	}
	return err
}

// formatRenameTag returns the element of api.Origin.Entries which states that a plan replaced the ID derived with prefix.
func formatRenameTag(prefix string) string { return "renamed://" + prefix }

// listParentURLs yields the directories that contain an s3:// URL, from the nearest to the bucket.
func listParentURLs(url string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for directory := range discovery.ListAncestors(strings.TrimPrefix(url, "s3://")) {
			if directory == "" || !yield("s3://"+directory) {
				return
			}
		}
	}
}

// isOriginEntry is checkpoint.Receipt.IsEntry for a file of origin.
func isOriginEntry(origin *api.Origin, name string) bool {
	if !slices.ContainsFunc(origin.Files, discovery.IsPlaylist) {
		return true
	}
	isMapped := !slices.ContainsFunc(origin.Entries, func(entry string) bool { return !strings.Contains(entry, "://") })
	return discovery.IsPlaylist(name) && (isMapped || slices.Contains(origin.Entries, discovery.TrimExtension(name)))
}

// lacksOrigins recognizes a gateway of v0.7.0.
func lacksOrigins(err error) bool { return client.HasStatus(err, http.StatusNotFound) }

func (t *titleImport) newOrigin() api.Origin {
	origin := api.Origin{ID: t.title.ID, Entries: []string{t.receipt.Endpoint}}
	if t.receipt.IsRenamed {
		origin.Entries = append(origin.Entries, formatRenameTag(t.receipt.Prefix))
	}
	if file := t.title.Members[0]; file.Path == "" {
		origin.Directory, origin.Files = t.entry.Source+file.Name+"/", []string{singleFileName}
		return origin
	}
	var directory string
	for directory = range discovery.ListAncestors(t.title.Name) {
		if !slices.ContainsFunc(t.title.Members, func(member discovery.Member) bool { return !strings.HasPrefix(member.Name, directory) }) {
			break
		}
	}
	origin.Directory = t.entry.Source + directory
	remainingBytes := maxOriginBytes
	addName := func(list *[]string, name string) {
		encoded, _ := json.Marshal(name) // It is a string.
		if remainingBytes -= len(encoded) + 1; remainingBytes >= 0 {
			*list = append(*list, name)
		}
	}
	for _, url := range t.receipt.EntryURLs {
		if name, found := strings.CutPrefix(url, origin.Directory); found && name != "" && !slices.Contains(origin.Entries, name) {
			addName(&origin.Entries, name)
		}
	}
	maxSeparateCount := maxUnsegmentedFileCount
	if len(t.receipt.PlaylistURLs) > 0 {
		maxSeparateCount = 1
	}
	for _, group := range groupMembers(t.title.Members, maxSeparateCount) {
		if isTracked(group.name) || len(t.receipt.PlaylistURLs) == 0 && discovery.MayBeTitle(group.members[0].File) {
			addName(&origin.Files, strings.TrimPrefix(group.name, directory))
		}
	}
	return origin
}

// memberGroup is one file, or a series of numbered media files.
type memberGroup struct {
	name    string
	members []discovery.Member
}

// groupMembers returns the playlists first. It joins the files of a series that has more than maxSeparateCount.
func groupMembers(members []discovery.Member, maxSeparateCount int) []memberGroup {
	var playlists, others []memberGroup
	bySeries := map[string][]discovery.Member{}
	for _, member := range members {
		if series := discovery.FormatSeriesName(member.Name); series != "" {
			bySeries[series] = append(bySeries[series], member)
		}
	}
	for _, member := range members {
		name := discovery.FormatSeriesName(member.Name)
		switch single, series := (memberGroup{name: member.Name, members: []discovery.Member{member}}), bySeries[name]; {
		case discovery.IsPlaylist(member.Name):
			playlists = append(playlists, single)
		case len(series) <= maxSeparateCount:
			others = append(others, single)
		case series[0].Name == member.Name:
			others = append(others, memberGroup{name, series})
		}
	}
	return append(playlists, others...)
}
