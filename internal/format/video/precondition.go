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
	// IfPublicRevision, unless empty, is the required revision of the replaced version's public files. Only the commit of an upload checks it.
	IfPublicRevision string
	// IfOrderBelow, unless 0, refuses the write once a commit or delete of the ID has this order. Unlike a tag, it
	// also detects writes that have restored the earlier state. Only the commit of an upload checks it.
	IfOrderBelow uint64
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
		return p.CheckTag("the video", "")
	}
	return p.CheckTag(fmt.Sprintf("video %q", current.ID), current.GetPublicVersion().FormatEntityTag())
}

// CheckTag is Check for any resource. Its entity tag is empty if it does not exist.
func (p Precondition) CheckTag(resourceName, tag string) error {
	if tag == "" {
		if p.IfMatch != "" {
			return fmt.Errorf("%w: If-Match is %.80s, but %s does not exist", ErrPreconditionFailed, p.IfMatch, resourceName)
		}
		return nil
	}
	if p.IfMatch != "" && !matchesTag(p.IfMatch, tag) {
		return fmt.Errorf("%w: If-Match is %.80s, but %s has version %s", ErrPreconditionFailed, p.IfMatch, resourceName, tag)
	}
	if matchesTag(p.IfNoneMatch, tag) || matchesTag(p.IfNoneMatch, "W/"+tag) {
		return fmt.Errorf("%w: If-None-Match is %.80s, but %s exists with version %s", ErrPreconditionFailed, p.IfNoneMatch, resourceName, tag)
	}
	return nil
}

func matchesTag(condition, tag string) bool {
	return condition == "*" || slices.Contains(entityTagPattern.FindAllString(condition, -1), tag)
}
