package importplan

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const maxNamedCandidateCount = 8

// candidate is one of several entries with one ID.
type candidate struct {
	index   int
	action  Action
	url     string
	isOwner bool
	// contentHash is equal for equal content, unless the objects were uploaded in different parts.
	contentHash xxh3.Uint128
}

type resolution struct {
	action Action
	reason string
}

func (e *Entry) hashContent() xxh3.Uint128 {
	digest := xxh3.New()
	for _, file := range e.Files {
		fmt.Fprintf(digest, "%q %d %q\n", file.Path, file.Size, file.EntityTag)
		if file.EntityTag == "" {
			fmt.Fprintf(digest, "%q\n", file.Name)
		}
	}
	return digest.Sum128()
}

// visitCollisions passes each ID that several entries claim, with the candidates in the order of their URLs.
func (p *Plan) visitCollisions(ctx context.Context, isOwner func(*Entry) bool, visit func(id string, candidates []candidate) error) error {
	slices.Sort(p.idHashes)
	isShared := map[uint64]bool{}
	for index := 1; index < len(p.idHashes); index++ {
		if p.idHashes[index] == p.idHashes[index-1] {
			isShared[p.idHashes[index]] = true
		}
	}
	if p.idHashes = nil; len(isShared) == 0 {
		return nil
	}
	candidatesByID, index := map[string][]candidate{}, -1
	err := p.Visit(ctx, func(entry *Entry) error {
		if index++; entry.claimsID() && isShared[xxh3.HashString(entry.ID)] {
			candidatesByID[entry.ID] = append(candidatesByID[entry.ID], candidate{index, entry.Action, entry.Source + entry.Name, isOwner(entry), entry.hashContent()})
		}
		return nil
	})
	for _, id := range slices.Sorted(maps.Keys(candidatesByID)) {
		if candidates := candidatesByID[id]; err == nil && len(candidates) > 1 {
			slices.SortFunc(candidates, func(x, y candidate) int { return strings.Compare(x.url, y.url) })
			err = visit(id, candidates)
		}
	}
	return err
}

// ResolveCollisions leaves at most one entry that stores each ID: the one that isOwner accepts, or the first of
// several with equal content. It follows the last call of Add.
func (p *Plan) ResolveCollisions(ctx context.Context, isOwner func(*Entry) bool) error {
	resolutions := map[int]resolution{}
	err := p.visitCollisions(ctx, isOwner, func(id string, candidates []candidate) error {
		ownerIndex := slices.IndexFunc(candidates, func(c candidate) bool { return c.isOwner })
		selected := candidates[max(ownerIndex, 0)]
		isAmbiguous := ownerIndex < 0 && slices.ContainsFunc(candidates, func(c candidate) bool { return c.contentHash != selected.contentHash })
		const advice = "pass --keep-extension or --exclude, or change the id or the action in a saved plan"
		for _, c := range candidates {
			switch {
			case c.action == Fail:
			case isAmbiguous:
				resolutions[c.index] = resolution{Review, fmt.Sprintf("%s would be stored as %q: %s", formatCandidates(candidates), id, advice)}
			case c.index == selected.index:
			case c.contentHash == selected.contentHash:
				resolutions[c.index] = resolution{Ignore, "it has the ID and the content of " + selected.url}
			default:
				resolutions[c.index] = resolution{Review, fmt.Sprintf("the ID %q belongs to %s: %s", id, selected.url, advice)}
			}
		}
		return nil
	})
	p.resolutions = resolutions
	return err
}

func formatCandidates(candidates []candidate) string {
	var urls []string
	for _, c := range candidates[:min(len(candidates), maxNamedCandidateCount)] {
		urls = append(urls, c.url)
	}
	if len(candidates) > len(urls) {
		urls = append(urls, fmt.Sprintf("%d more", len(candidates)-len(urls)))
	}
	return strings.Join(urls, " and ")
}
