package importer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/cli/command"
	"github.com/sovira/vodstore/internal/cli/discovery"
	"github.com/sovira/vodstore/internal/cli/importer/checkpoint"
	"github.com/sovira/vodstore/internal/cli/importer/importplan"
	"github.com/sovira/vodstore/internal/cli/importer/lookupcache"
	"github.com/sovira/vodstore/internal/format/manifest"
)

const (
	// maxUnsegmentedFileCount is the length of a numbered series above which only samples of its files are looked up.
	maxUnsegmentedFileCount = 16
	// originLifetime keeps the repeated listing of a large directory at about 1% of an import's time.
	originLifetime = time.Millisecond
	// maxSharedFraction is the part of a title's bytes, such as an intro, that may be files of available videos with a period.
	maxSharedFraction = 2.0 / 3
	reviewAdvice      = "to store it, set its action to import in the output of 'vodstore import plan'"
)

// refusal is the reason why a title is not imported.
type refusal struct {
	action importplan.Action
	reason string
}

func newReview(format string, arguments ...any) *refusal {
	return &refusal{importplan.Review, fmt.Sprintf(format, arguments...)}
}

// videoState is the result of a lookup. video is nil if the video does not exist.
type videoState struct {
	video      *api.Video
	wasDeleted bool
}

// originIndex has the origins of one directory.
type originIndex struct {
	// byID omits the imports with another source, --prefix, --keep-extension or --mapping.
	byID   map[string]*api.Origin
	byFile map[string][]*api.Origin
	// validUntil follows the request by originLifetime for each origin.
	validUntil time.Time
}

// ownerFinder finds the videos in which earlier imports have stored a file. It caches their states.
type ownerFinder struct {
	*importer
	idDeriver
	source string
	// omitsGuesses limits the search to receipts and origins.
	omitsGuesses bool
	// committedAt is zero, or the time of a commit, after which the origins are read again.
	committedAt time.Time
	states      lookupcache.Cache[videoState]
	receipts    lookupcache.Cache[[]checkpoint.Receipt]
	indexedIDs  lookupcache.Cache[[]string]
	formats     lookupcache.Cache[string]
}

func newOwnerFinder(i *importer, source string, deriver idDeriver) *ownerFinder {
	return &ownerFinder{
		importer: i, idDeriver: deriver, source: source,
		states: lookupcache.New[videoState](), receipts: lookupcache.New[[]checkpoint.Receipt](), indexedIDs: lookupcache.New[[]string](),
		formats: lookupcache.New[string](),
	}
}

func (f *ownerFinder) getState(ctx context.Context, id string) (videoState, error) {
	return f.states.GetOrLoad(id, func() (videoState, error) {
		record, err := f.getVideo(ctx, id)
		if client.HasStatus(err, http.StatusNotFound) {
			return videoState{wasDeleted: command.WasDeleted(err)}, nil
		}
		return videoState{video: record}, err
	})
}

// isOwnOrigin reports whether an import with the present flags has written origin.
func (f *ownerFinder) isOwnOrigin(origin *api.Origin) bool {
	if slices.Contains(origin.Entries, formatRenameTag(f.prefix)) && slices.Contains(origin.Entries, f.formatEndpoint()) {
		return true
	}
	return slices.ContainsFunc(origin.Files, func(name string) bool {
		relativeName, isInSource := strings.CutPrefix(strings.TrimSuffix(origin.Directory+name, "/"+singleFileName), f.source)
		return isInSource && (discovery.IsPlaylist(name) || isOriginEntry(origin, name)) && f.isDerivedID(origin.ID, relativeName)
	})
}

// getOrigins takes the URL of a directory. It omits the imports from another server that also had other flags.
func (f *ownerFinder) getOrigins(ctx context.Context, url string) (originIndex, error) {
	key := fmt.Sprintf("%q %q %v", f.source, url, f.idDeriver)
	load := func() (originIndex, error) {
		requestedAt := time.Now()
		origins, err := fetchWhileBusy(ctx, f.importer, url, func() ([]api.Origin, error) { return f.client.ListOrigins(ctx, url) })
		index := originIndex{map[string]*api.Origin{}, map[string][]*api.Origin{}, requestedAt.Add(time.Duration(len(origins)) * originLifetime)}
		for _, origin := range origins {
			if f.isOwnOrigin(&origin) {
				index.byID[origin.ID] = &origin
			} else if !slices.Contains(origin.Entries, f.formatEndpoint()) {
				continue
			}
			for _, name := range origin.Files {
				index.byFile[name] = append(index.byFile[name], &origin)
			}
		}
		if lacksOrigins(err) {
			return index, nil
		}
		return index, err
	}
	if index, err := f.origins.GetOrLoad(key, load); err != nil || !index.validUntil.Before(f.committedAt) {
		return index, err
	}
	f.origins.Remove(key)
	return f.origins.GetOrLoad(key, load)
}

// wasImported is discovery.Options.WasImported.
func (f *ownerFinder) wasImported(ctx context.Context, entry *importplan.Entry) (bool, error) {
	list, err := f.listReceipts(entry.ID)
	expected := f.newReceipt(entry)
	if found := slices.ContainsFunc(list, func(r checkpoint.Receipt) bool { return len(r.EntryURLs) > 0 && r.HasSameKey(expected) }); found || err != nil {
		return found, err
	}
	for directory := range discovery.ListAncestors(entry.Name) {
		index, err := f.getOrigins(ctx, f.source+directory)
		if origin := index.byID[entry.ID]; origin != nil || err != nil {
			return err == nil && slices.ContainsFunc(origin.Entries, func(name string) bool { return slices.Contains(entry.EntryNames, directory+name) }), err
		}
	}
	return false, nil
}

// findPreviousImport returns the title's receipt, or nil. If an edited plan gave the title another ID, it sets entry.ID.
func (f *ownerFinder) findPreviousImport(entry *importplan.Entry) (*checkpoint.Receipt, error) {
	expected := f.newReceipt(entry)
	list, err := f.listReceipts(entry.ID)
	if previous, _ := findReceipts(list, expected); previous != nil || err != nil {
		return previous, err
	}
	ids, err := f.listIndexedIDs(expected.SourceURL)
	for _, id := range ids {
		if list, err = f.listReceipts(id); err != nil {
			break
		} else if previous, _ := findReceipts(list, expected); previous != nil && previous.IsRenamed && previous.Prefix == f.prefix {
			entry.ID = id
			return previous, nil
		}
	}
	return nil, err
}

func (f *ownerFinder) listReceipts(id string) ([]checkpoint.Receipt, error) {
	return f.receipts.GetOrLoad(id, func() ([]checkpoint.Receipt, error) { return f.workspace.receipts.List(id) })
}

func (f *ownerFinder) listIndexedIDs(url string) ([]string, error) {
	return f.indexedIDs.GetOrLoad(url, func() ([]string, error) { return f.workspace.receipts.ListOwners(url) })
}

// owner is a video that has a file, by a receipt, an origin or only its ID.
type owner struct {
	id string
	// receipts is empty unless one has the file.
	receipts []checkpoint.Receipt
	// isEntry means that the file is the video's entry playlist or its only file.
	isEntry bool
	// isCertain is false if the video has only a series with the file's name, and isGuess if only its ID suggests it.
	isCertain, isGuess bool
	// isForeign marks an import with another source, --prefix, --keep-extension or --mapping. A copy of it is intended, unless it was taken down.
	isForeign bool
}

// ownerSearch is the search for the owners of one title's files.
type ownerSearch struct {
	*ownerFinder
	entry         *importplan.Entry
	playlistCount int
	fingerprint   string
	// sharedPeriodReview is set by checkMember for a file that the title shares with an available video that has a period.
	sharedPeriodReview *refusal
}

// checkTitle refuses a title, or sets entry.Supersedes, if a file that previous lacks is in another video. A package becomes several
// titles when its playlists leave the bucket, and titles become one when a playlist refers to them.
func (f *ownerFinder) checkTitle(ctx context.Context, entry *importplan.Entry, title *discovery.Title, previous *checkpoint.Receipt) (result *refusal, _ error) {
	expected := f.newReceipt(entry)
	search := &ownerSearch{ownerFinder: f, entry: entry, playlistCount: len(expected.PlaylistURLs), fingerprint: expected.Fingerprint}
	entry.Supersedes = map[string]string{}
	members := slices.DeleteFunc(slices.Clone(title.Members), func(member discovery.Member) bool {
		isRelevant := discovery.MayBeTitle(member.File) || previous == nil && isTracked(member.Name)
		return !isRelevant || previous != nil && previous.Contains(entry.Source+member.Name)
	})
	var sharedMembers []discovery.Member
	var periodReview *refusal
	for _, group := range groupMembers(members, maxUnsegmentedFileCount) {
		search.sharedPeriodReview = nil
		samples, err := f.selectSamples(group.members)
		if err != nil {
			return nil, err
		}
		for _, member := range samples {
			found, err := search.checkMember(ctx, member)
			if err != nil || found != nil && found.action == importplan.Omit {
				return found, err
			} else if result == nil {
				result = found
			}
		}
		if search.sharedPeriodReview != nil {
			sharedMembers, periodReview = append(sharedMembers, group.members...), search.sharedPeriodReview
		}
	}
	if result == nil && sumTrackedBytes(sharedMembers) > maxSharedFraction*sumTrackedBytes(listServedMembers(title)) {
		return periodReview, nil
	}
	return result, nil
}

// listServedMembers returns all members of a title whose playlists have not been read.
func listServedMembers(title *discovery.Title) []discovery.Member {
	if referenced := slices.DeleteFunc(slices.Clone(title.Members), func(member discovery.Member) bool { return !member.IsReferenced }); len(referenced) > 0 {
		return referenced
	}
	return title.Members
}

// sumTrackedBytes omits playlists.
func sumTrackedBytes(members []discovery.Member) (byteCount float64) {
	for _, member := range members {
		if isTracked(member.Name) && !discovery.IsPlaylist(member.Name) {
			byteCount += float64(member.Size)
		}
	}
	return byteCount
}

// selectSamples returns the middle file of a series, and those that may have been imported as videos of their own.
func (f *ownerFinder) selectSamples(series []discovery.Member) ([]discovery.Member, error) {
	if len(series) == 1 || !canBecomeTitle(series[0].Name) {
		return series[len(series)/2:][:1], nil
	}
	ids := make([]string, len(series))
	for index, member := range series {
		ids[index] = f.deriveFileID(member.Name)
	}
	lists, err := f.workspace.receipts.ListAll(ids)
	var samples []discovery.Member
	for index, member := range series {
		if index == len(series)/2 || lists[ids[index]] != nil {
			samples = append(samples, member)
		}
	}
	return samples, err
}

func (s *ownerSearch) checkMember(ctx context.Context, member discovery.Member) (result *refusal, _ error) {
	owners, err := s.listOwners(ctx, member)
	if err != nil {
		return nil, err
	}
	isPlaylist := discovery.IsPlaylist(member.Name)
	isEntry := s.playlistCount == 0 || isPlaylist && slices.Contains(s.entry.EntryNames, discovery.TrimExtension(member.Name))
	isServed := s.playlistCount == 0 || isPlaylist || member.IsReferenced
	var periodReview *refusal
	for _, owner := range owners {
		if !isServed && !owner.isEntry && !owner.isGuess {
			continue
		}
		state, err := s.getState(ctx, owner.id)
		if err != nil {
			return nil, err
		}
		isWhole, takedown := isEntry || owner.isEntry, owner.describeTakedown(state)
		isAvailable := takedown == periodRestriction && state.video.Availability.State == api.StateAvailable
		switch {
		case state.video != nil && owner.id == s.entry.ID:
		case isAvailable && owner.isGuess && !owner.isEntry && !s.mayContain(ctx, owner.id, isPlaylist):
		case isAvailable && !isWhole && !isPlaylist:
			periodReview = newTakedownReview(member, owner.id, takedown)
		case takedown != "" && owner.isCertain && isWhole:
			return newOmission(member, owner.id, takedown), nil
		case takedown != "" && owner.isCertain && isPlaylist:
			result = newOmission(member, owner.id, takedown)
		case takedown != "" && result == nil:
			result = newTakedownReview(member, owner.id, takedown)
		case takedown != "" || state.video == nil || owner.isForeign || owner.isGuess && (!owner.isEntry || !isPlaylist):
		case !isWhole:
			return nil, nil // Titles may share an intro or a soundtrack, and the takedown of one leaves it to the others.
		case isServed && owner.isEntry && (!isEntry || s.playlistCount == 0 && len(s.entry.Files) > 1):
			s.entry.Supersedes[owner.id] = state.video.SHA256
		case isServed && result == nil:
			result = newReview("%q is already stored in video %q, and a takedown of one would leave the other; %s, and then delete the video that is not needed", member.Name, owner.id, reviewAdvice)
		}
	}
	s.sharedPeriodReview = cmp.Or(s.sharedPeriodReview, periodReview)
	return result, nil
}

// mayContain reports false if the format of video id shows that it was not made from a directory's playlists, or else from its media files.
func (s *ownerSearch) mayContain(ctx context.Context, id string, isPlaylist bool) bool {
	expected := manifest.FormatTitle
	if isPlaylist {
		expected = manifest.FormatPackage
	}
	format, err := s.formats.GetOrLoad(id, func() (string, error) {
		settings, err := s.client.GetSettings(ctx, id)
		if err != nil {
			return "", err
		}
		return settings.Format, nil
	})
	return err != nil || format == expected.String()
}

func newTakedownReview(member discovery.Member, id, takedown string) *refusal {
	return newReview("%q may be a file of video %q, which was %s; %s", member.Name, id, takedown, reviewAdvice)
}

func newOmission(member discovery.Member, id, takedown string) *refusal {
	return &refusal{importplan.Omit, fmt.Sprintf("%q is a file of video %q, which was %s; to store it, set its action to reimport in a plan", member.Name, id, takedown)}
}

// describeTakedown returns "" unless the video was deleted, changed or restricted after its import.
func (o *owner) describeTakedown(state videoState) string {
	switch {
	case state.video == nil && (state.wasDeleted || len(o.receipts) > 0):
		return "deleted"
	case state.video != nil && len(o.receipts) > 0 && !slices.ContainsFunc(o.receipts, func(r checkpoint.Receipt) bool { return r.SHA256 == state.video.SHA256 }):
		return "changed"
	case state.video != nil:
		return describeRestriction(state.video)
	}
	return ""
}

// listOwners prefers receipts to origins, and origins to guesses.
func (s *ownerSearch) listOwners(ctx context.Context, member discovery.Member) ([]owner, error) {
	url, isKnown := s.entry.Source+member.Name, map[string]bool{}
	owners, err := s.listReceiptOwners(member, isKnown)
	if err != nil {
		return nil, err
	}
	directories, guesses := slices.Collect(listParentURLs(url)), s.guessOwners(member)
	if !discovery.IsPlaylist(url) && discovery.MayBeTitle(member.File) {
		directories = append(directories, url+"/")
	}
	for _, directory := range directories {
		index, err := s.getOrigins(ctx, directory)
		if err != nil {
			return nil, err
		}
		name, isBelow := strings.CutPrefix(url, directory)
		if !isBelow {
			name = singleFileName
		}
		for position, origin := range slices.Concat(index.byFile[name], index.byFile[discovery.FormatSeriesName(name)]) {
			if !isKnown[origin.ID] {
				isKnown[origin.ID] = true
				owners = append(owners, owner{id: origin.ID, isEntry: isOriginEntry(origin, name), isCertain: position < len(index.byFile[name]), isForeign: index.byID[origin.ID] == nil})
			}
		}
		guesses = slices.DeleteFunc(guesses, func(guess owner) bool { return index.byID[guess.id] != nil })
	}
	return append(owners, slices.DeleteFunc(guesses, func(guess owner) bool { return isKnown[guess.id] || guess.id == s.entry.ID })...), nil
}

// listReceiptOwners sets isKnown for each ID whose receipts tell whether it has member.
func (s *ownerSearch) listReceiptOwners(member discovery.Member, isKnown map[string]bool) (owners []owner, _ error) {
	url, ids := s.entry.Source+member.Name, s.listAllIDs(member.Name)
	for _, indexedURL := range slices.AppendSeq([]string{url}, listParentURLs(url)) {
		indexedIDs, err := s.listIndexedIDs(indexedURL)
		if err != nil {
			return nil, err
		}
		ids = append(ids, indexedIDs...)
	}
	for _, id := range ids {
		list, err := s.listReceipts(id)
		if err != nil {
			return nil, err
		} else if isKnown[id] || len(list) == 0 {
			continue
		}
		index := slices.IndexFunc(list, func(r checkpoint.Receipt) bool { return r.Contains(url) })
		if index >= 0 {
			receipt := list[index]
			isOwn := receipt.IsRenamed && receipt.Prefix == s.prefix || s.isDerivedID(id, strings.TrimPrefix(receipt.SourceURL, s.entry.Source))
			isOtherServer := receipt.Endpoint != "" && receipt.Endpoint != s.formatEndpoint() && receipt.Fingerprint != s.fingerprint
			if isOwn || !isOtherServer {
				owners = append(owners, owner{id: id, receipts: list, isEntry: receipt.IsEntry(url), isCertain: true, isForeign: !isOwn})
			}
		}
		isKnown[id] = index >= 0 || canBecomeTitle(member.Name) && slices.ContainsFunc(list, func(r checkpoint.Receipt) bool { return r.Endpoint != "" })
	}
	return owners, nil
}

// guessOwners returns the videos that have no origin even if they contain the file. Each costs a lookup.
func (s *ownerSearch) guessOwners(member discovery.Member) (owners []owner) {
	if s.omitsGuesses || !canBecomeTitle(member.Name) {
		return nil
	}
	owners = append(owners, owner{id: s.deriveFileID(member.Name), isEntry: true, isGuess: true})
	isPlaylist, directoryIDs := discovery.IsPlaylist(member.Name), s.listDirectoryIDs(member.Name)
	switch isBelow := strings.Count(member.Name, "/") > strings.Count(s.entry.Name, "/"); {
	case s.playlistCount == 1 && isPlaylist: // It may be a variant, also of a package that v0.7.0 imported.
		directoryIDs = append(directoryIDs, s.listPrefixPlaylistIDs(member.Name)...)
	case isPlaylist:
		if len(directoryIDs) > 1 && discovery.IsGenericName(path.Dir(member.Name)) { // film/hls/master.m3u8 may have been stored as film.
			owners = append(owners, owner{id: directoryIDs[1], isGuess: true})
		}
		return append(owners, owner{id: directoryIDs[0], isEntry: isBelow, isGuess: true})
	case s.playlistCount > 0:
		return owners
	}
	for _, id := range directoryIDs {
		owners = append(owners, owner{id: id, isGuess: true})
	}
	return owners
}
