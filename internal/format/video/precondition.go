package video

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
)

// ErrPreconditionFailed means that a conditional write has changed nothing.
var ErrPreconditionFailed = errors.New("precondition failed")

const entityTagSyntax = `(W/)?"[!#-~]*"`

var (
	entityTagPattern = regexp.MustCompile(entityTagSyntax)
	conditionPattern = regexp.MustCompile(`^(\*|` + entityTagSyntax + `([ \t]*,[ \t]*` + entityTagSyntax + `)*)$`)
)

// Precondition holds the If-Match and If-None-Match headers of a write (RFC 9110, section 13.1).
// A video's entity tag is its quoted version. The zero value is always satisfied.
type Precondition struct {
	IfMatch, IfNoneMatch string
	// IfNotDeleted refuses to create a video whose delete the catalog remembers. Only the commit of an upload checks it.
	IfNotDeleted bool
}

// FormatEntityTag returns the value of the version's ETag header.
func (v Version) FormatEntityTag() string { return `"` + v.String() + `"` }

// ValidateCondition returns an error unless value is valid for the conditional header name.
func ValidateCondition(name, value string) error {
	if !conditionPattern.MatchString(value) {
		return fmt.Errorf("%s is %.80q, expected * or a list of versions in double quotes", name, value)
	}
	return nil
}

// Check returns nil or ErrPreconditionFailed. current is nil if the video does not exist.
func (p Precondition) Check(current *Record) error {
	if current == nil {
		if p.IfMatch != "" {
			return fmt.Errorf("%w: If-Match is %.80s, but the video does not exist", ErrPreconditionFailed, p.IfMatch)
		}
		return nil
	}
	tag := current.GetPublicVersion().FormatEntityTag()
	if p.IfMatch != "" && !matchesTag(p.IfMatch, tag) {
		return fmt.Errorf("%w: If-Match is %.80s, but video %q has version %s", ErrPreconditionFailed, p.IfMatch, current.ID, tag)
	}
	if matchesTag(p.IfNoneMatch, tag) || matchesTag(p.IfNoneMatch, "W/"+tag) {
		return fmt.Errorf("%w: If-None-Match is %.80s, but video %q exists with version %s", ErrPreconditionFailed, p.IfNoneMatch, current.ID, tag)
	}
	return nil
}

func matchesTag(condition, tag string) bool {
	return condition == "*" || slices.Contains(entityTagPattern.FindAllString(condition, -1), tag)
}
