package video

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"
)

const (
	// maxDeniedWildcardCount bounds the cost of matching one path against a DenyList.
	maxDeniedWildcardCount = 1000
	maxDenyEntryCount      = 20_000
	// maxExactExceptionCount is the number of files beyond which an entry gets the patterns of a publish instead of their paths.
	maxExactExceptionCount = 100
)

// ErrDenyListFull means that a change would exceed the limits of a DenyList.
var ErrDenyListFull = errors.New("the list of hidden files is full")

// DenyList has the hidden files of a video ID. It overrides the patterns of every version, and outlasts
// uploads and deletes (journal/deny-list.md). The methods never modify the array of Entries.
type DenyList struct {
	// Incarnation and Sequence order the states of one list.
	Incarnation uint64      `cbor:"1,keyasint,omitempty"`
	Sequence    int64       `cbor:"2,keyasint,omitempty"`
	Entries     []DenyEntry `cbor:"3,keyasint,omitempty"` // sorted by Pattern
	// IsIncomplete means that some hides may be recorded only in the patterns of versions, as by v0.7.0.
	IsIncomplete bool `cbor:"4,keyasint,omitempty"`
	// ChangeOrder is the cluster's time of the last change, in nanoseconds.
	ChangeOrder uint64 `cbor:"5,keyasint,omitempty"`
	// Site is set in the list of one reserved ID.
	Site *Site `cbor:"6,keyasint,omitempty"`
	// Held is stored here, because the ID has no record.
	Held HeldAvailability `cbor:"7,keyasint,omitzero"`
	// Restored is zero unless a restore has applied a takedown.
	Restored RestoredTakedowns `cbor:"9,keyasint,omitzero"`
	// Uncopied applies while the ID has no current version.
	Uncopied UncopiedAvailability `cbor:"10,keyasint,omitzero"`
}

// RestoreState is api.RestoreState.
type RestoreState struct {
	AvailabilityDigest uint64 `cbor:"1,keyasint,omitempty"`
	HidesDigest        uint64 `cbor:"2,keyasint,omitempty"`
	DeleteOrder        uint64 `cbor:"3,keyasint,omitempty"`
	IsDeletePending    bool   `cbor:"4,keyasint,omitempty"`
	KeptFrom           uint64 `cbor:"5,keyasint,omitempty"`
	KeptUntil          uint64 `cbor:"6,keyasint,omitempty"`
}

// RestoredTakedowns distinguishes the takedowns of a restore from those of clients.
type RestoredTakedowns struct {
	State RestoreState `cbor:"1,keyasint,omitzero"`
	// TrashOrder is this cluster's order of the last delete that a restore has made.
	TrashOrder uint64 `cbor:"2,keyasint,omitempty"`
}

// CoversDelete reports whether a restore has made the last delete of the ID, which has order, and no client has repeated it.
func (r RestoredTakedowns) CoversDelete(order uint64, deletion Deletion) bool {
	return order > 0 && deletion.RepeatedAt.IsZero() && (r.State.IsDeletePending || r.TrashOrder == order)
}

// UncopiedAvailability is that of a video whose bytes the mirror has yet to copy, or whose last version in the trash a restore has erased.
// It ends with the ID's next delete, unless that finds no video and updates DeletionOrder.
type UncopiedAvailability struct {
	Held          HeldAvailability `cbor:"1,keyasint"`
	DeletionOrder uint64           `cbor:"2,keyasint,omitempty"`
	// RenewedOrder is that of such a delete during a rebuild, which resets it if it then finds a version after DeletionOrder.
	RenewedOrder uint64 `cbor:"3,keyasint,omitempty"`
}

// GetAvailability returns what an upload inherits at now, if the ID has deletionOrder and no current version.
func (u UncopiedAvailability) GetAvailability(now time.Time, deletionOrder uint64) Availability {
	if max(u.DeletionOrder, u.RenewedOrder) != deletionOrder || !now.Before(u.Held.ExpiresAt) {
		return Availability{}
	}
	return u.Held.Availability
}

// DenyEntry hides the files of Pattern, except those of Exceptions. All patterns are in Unicode NFC.
type DenyEntry struct {
	_          struct{} `cbor:",toarray"`
	Pattern    string
	Exceptions []string
	// IsUnverified means that Pattern was not compared with the files of all versions, so it may be misspelled.
	IsUnverified bool
}

// ParseDenyList validates entries, which no version has verified.
func ParseDenyList(entries []DenyEntry) (list DenyList, _ error) {
	var normalized []DenyEntry
	for _, entry := range entries {
		if _, err := parsePatterns(append(slices.Clip(entry.Exceptions), entry.Pattern)); err != nil {
			return list, err
		}
		normalized = append(normalized, DenyEntry{Pattern: NormalizePattern(entry.Pattern), Exceptions: normalizePatterns(entry.Exceptions), IsUnverified: true})
	}
	slices.SortFunc(normalized, func(x, y DenyEntry) int { return strings.Compare(x.Pattern, y.Pattern) })
	if len(slices.CompactFunc(slices.Clone(normalized), func(x, y DenyEntry) bool { return x.Pattern == y.Pattern })) < len(normalized) {
		return list, errors.New("a hidden pattern is repeated")
	}
	err := list.setEntries(normalized)
	return list, err
}

// SelectLaterDenyList merges two states of one list, either of which may be nil.
func SelectLaterDenyList(x, y *DenyList) *DenyList {
	if x == nil || y != nil && cmp.Or(cmp.Compare(y.Incarnation, x.Incarnation), cmp.Compare(y.Sequence, x.Sequence)) > 0 {
		return y
	}
	return x
}

// CountBytes returns the size of the list's patterns.
func (l *DenyList) CountBytes() (byteCount int) {
	for _, entry := range l.Entries {
		byteCount += len(entry.Pattern) + 1
		for _, exception := range entry.Exceptions {
			byteCount += len(exception) + 1
		}
	}
	return byteCount
}

// HasSameContent disregards the order of the two states.
func (l *DenyList) HasSameContent(other *DenyList) bool {
	return l.IsIncomplete == other.IsIncomplete && slices.EqualFunc(l.Entries, other.Entries, func(x, y DenyEntry) bool {
		return x.Pattern == y.Pattern && x.IsUnverified == y.IsUnverified && slices.Equal(x.Exceptions, y.Exceptions)
	})
}

// setEntries returns ErrDenyListFull, and changes nothing, if entries exceed the limits.
func (l *DenyList) setEntries(entries []DenyEntry) error {
	wildcardCount := 0
	for _, entry := range entries {
		wildcardCount += countWildcards(entry.Exceptions) + countWildcards([]string{entry.Pattern})
	}
	if byteCount := (&DenyList{Entries: entries}).CountBytes(); byteCount > maxPublicPatternBytes || wildcardCount > maxDeniedWildcardCount || len(entries) > maxDenyEntryCount {
		return fmt.Errorf("%w: it would have %d entries, %d bytes and %d wildcard patterns, expected at most %d, %d and %d: name a directory or *, which replaces the entries below it",
			ErrDenyListFull, len(entries), byteCount, wildcardCount, maxDenyEntryCount, maxPublicPatternBytes, maxDeniedWildcardCount)
	}
	l.Entries = entries
	return nil
}

// Hide adds valid patterns. If the list is full, it keeps only the entries that no other covers, or returns ErrDenyListFull.
func (l *DenyList) Hide(patterns []string, isUnverified bool) error {
	patterns = normalizePatterns(patterns)
	if l.setEntries(addEntries(l.Entries, patterns, isUnverified)) == nil {
		return nil
	}
	var unconditional []string
	for _, entry := range l.Entries {
		if len(entry.Exceptions) == 0 {
			unconditional = append(unconditional, entry.Pattern)
		}
	}
	patterns = slices.DeleteFunc(patterns, newPatternSet(unconditional).coversPattern)
	added := newPatternSet(patterns)
	remaining := slices.DeleteFunc(slices.Clone(l.Entries), func(entry DenyEntry) bool { return added.coversPattern(entry.Pattern) })
	return l.setEntries(addEntries(remaining, patterns, isUnverified))
}

// AddHides makes the list hide all files that other does. If that exceeds its limits, it hides every file.
func (l *DenyList) AddHides(other *DenyList) (isChanged, isFull bool) {
	if index, found := findEntry(l.Entries, "*"); found && len(l.Entries[index].Exceptions) == 0 {
		return false, false
	}
	entries := slices.Clone(l.Entries)
	for _, entry := range other.Entries {
		index, found := findEntry(l.Entries, entry.Pattern)
		if !found {
			entries, isChanged = append(entries, entry), true
			continue
		}
		common := slices.DeleteFunc(slices.Clone(entries[index].Exceptions), func(exception string) bool { return !slices.Contains(entry.Exceptions, exception) })
		if len(common) < len(entries[index].Exceptions) {
			entries[index].Exceptions, isChanged = common, true
		}
	}
	slices.SortFunc(entries, func(x, y DenyEntry) int { return strings.Compare(x.Pattern, y.Pattern) })
	if isFull = isChanged && l.setEntries(entries) != nil; isFull {
		l.Entries = []DenyEntry{{Pattern: "*"}}
	}
	return isChanged, isFull
}

// HideExcept adds unverified entries for the files of patterns that allowed does not select. Unless allowed is empty, the list must be too.
func (l *DenyList) HideExcept(patterns, allowed []string) error {
	if len(allowed) == 0 {
		return l.Hide(patterns, true)
	} else if len(l.Entries) > 0 {
		return fmt.Errorf("the list of hidden files has %d entries, expected none", len(l.Entries))
	}
	allowed = normalizePatterns(allowed)
	entries := addEntries(nil, slices.DeleteFunc(normalizePatterns(patterns), newPatternSet(allowed).coversPattern), true)
	for index, entry := range entries {
		entries[index].Exceptions = slices.DeleteFunc(slices.Clone(allowed), func(other string) bool {
			return !hasWildcard(entry.Pattern) && !hasWildcard(other) && !strings.HasPrefix(other, entry.Pattern+"/")
		})
	}
	return l.setEntries(entries)
}

// addEntries takes normalized patterns. An existing entry of one loses its exceptions.
func addEntries(entries []DenyEntry, patterns []string, isUnverified bool) []DenyEntry {
	result := slices.Clone(entries)
	for _, pattern := range patterns {
		if index, found := findEntry(entries, pattern); found {
			result[index] = DenyEntry{Pattern: pattern, IsUnverified: isUnverified && entries[index].IsUnverified}
		} else {
			result = append(result, DenyEntry{Pattern: pattern, IsUnverified: isUnverified})
		}
	}
	slices.SortFunc(result, func(x, y DenyEntry) int { return strings.Compare(x.Pattern, y.Pattern) })
	return result
}

func findEntry(entries []DenyEntry, pattern string) (index int, found bool) {
	return slices.BinarySearchFunc(entries, pattern, func(entry DenyEntry, target string) int { return strings.Compare(entry.Pattern, target) })
}

// HasVerifiedEntry reports whether pattern has matched a file when it was hidden.
func (l *DenyList) HasVerifiedEntry(pattern string) bool {
	index, found := findEntry(l.Entries, NormalizePattern(pattern))
	return found && !l.Entries[index].IsUnverified
}

// Publish ends the hides of filePaths, which the valid patterns select. An entry that hides one of them is removed if
// patterns cover it, and otherwise gets exceptions. If removesNamedEntries is set, an entry that equals a pattern is removed too.
// It returns the patterns of the changed entries, or ErrDenyListFull.
func (l *DenyList) Publish(patterns, filePaths []string, removesNamedEntries bool) (changed []string, err error) {
	patterns = normalizePatterns(patterns)
	published, matcher, pathsByEntry := newPatternSet(patterns), l.NewMatcher(), map[int][]string{}
	for _, filePath := range filePaths {
		for index := range matcher.FindEntries(filePath) {
			pathsByEntry[index] = append(pathsByEntry[index], escapeLiteral(filePath))
		}
	}
	var entries []DenyEntry
	for index, entry := range l.Entries {
		_, isNamed := slices.BinarySearch(patterns, entry.Pattern)
		exceptions := normalizePatterns(pathsByEntry[index])
		if len(exceptions) == 0 && (!isNamed || !removesNamedEntries) {
			entries = append(entries, entry)
			continue
		}
		if changed = append(changed, entry.Pattern); published.coversPattern(entry.Pattern) || slices.Contains(exceptions, entry.Pattern) {
			continue
		} else if len(exceptions) > len(patterns)+maxExactExceptionCount {
			exceptions = patterns
		}
		entry.Exceptions = normalizePatterns(slices.Concat(entry.Exceptions, exceptions))
		entries = append(entries, entry)
	}
	return changed, l.setEntries(entries)
}

var escapeLiteral = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`).Replace

// NormalizePattern returns the form in which a DenyList stores pattern.
func NormalizePattern(pattern string) string {
	return norm.NFC.String(strings.TrimSuffix(pattern, "/"))
}

// normalizePatterns returns a sorted list without repetitions.
func normalizePatterns(patterns []string) []string {
	normalized := make([]string, len(patterns))
	for index, pattern := range patterns {
		normalized[index] = NormalizePattern(pattern)
	}
	slices.Sort(normalized)
	return slices.Compact(normalized)
}

// AddNormalForms returns patterns in both Unicode normalization forms too, with repetitions, for ExcludePatterns.
// It does not decompose a character class: in NFD, [ä] also selects a.
func AddNormalForms(patterns []string) []string {
	var result []string
	for _, pattern := range patterns {
		if result = append(result, norm.NFC.String(pattern)); !strings.Contains(escapePattern.ReplaceAllString(pattern, ""), "[") {
			result = append(result, norm.NFD.String(pattern))
		}
	}
	return append(slices.DeleteFunc(result, func(pattern string) bool { return len(pattern) > maxPatternLength }), patterns...)
}

// DenyMatcher matches paths, in any Unicode normalization form, against the entries of a DenyList. Nil matches none.
type DenyMatcher struct {
	literals   map[string][]int // indexes of entries
	wildcards  []indexedWildcard
	exceptions map[int]*PublicFiles
}

type indexedWildcard struct {
	wildcard
	index int
}

// NewMatcher returns nil for an empty list.
func (l *DenyList) NewMatcher() *DenyMatcher {
	if len(l.Entries) == 0 {
		return nil
	}
	matcher := &DenyMatcher{literals: map[string][]int{}, exceptions: map[int]*PublicFiles{}}
	for index, entry := range l.Entries {
		if hasWildcard(entry.Pattern) {
			matcher.wildcards = append(matcher.wildcards, indexedWildcard{newWildcard(entry.Pattern), index})
		} else {
			name := unescapePattern(entry.Pattern)
			matcher.literals[name] = append(matcher.literals[name], index)
		}
		if len(entry.Exceptions) > 0 {
			matcher.exceptions[index] = newPatternSet(entry.Exceptions)
		}
	}
	return matcher
}

// NewPatternMatcher returns the matcher of a list whose entry i has the valid patterns[i].
func NewPatternMatcher(patterns []string) *DenyMatcher {
	var list DenyList
	for _, pattern := range patterns {
		list.Entries = append(list.Entries, DenyEntry{Pattern: NormalizePattern(pattern)})
	}
	return list.NewMatcher()
}

// FindEntries yields the indexes of the entries that hide filePath, possibly repeatedly.
func (m *DenyMatcher) FindEntries(filePath string) iter.Seq[int] {
	return func(yield func(int) bool) {
		if m == nil {
			return
		}
		forms := listPathForms(filePath)
		yieldEntry := func(index int) bool {
			exceptions := m.exceptions[index]
			return exceptions != nil && slices.ContainsFunc(forms, exceptions.Contains) || yield(index)
		}
		for _, name := range forms {
			for ; name != "." && name != "/"; name = path.Dir(name) {
				for _, index := range m.literals[name] {
					if !yieldEntry(index) {
						return
					}
				}
				slashCount := strings.Count(name, "/")
				for index := range m.wildcards {
					if wildcard := &m.wildcards[index]; (wildcard.slashCount == slashCount || wildcard.slashCount < 0) && wildcard.matches(name) && !yieldEntry(wildcard.index) {
						return
					}
				}
			}
		}
	}
}

// listPathForms returns the forms of filePath that a hide is compared with.
func listPathForms(filePath string) []string {
	return slices.Compact([]string{norm.NFC.String(filePath), filePath})
}

// Hides reports whether an entry hides filePath.
func (m *DenyMatcher) Hides(filePath string) bool {
	for range m.FindEntries(filePath) {
		return true
	}
	return false
}
