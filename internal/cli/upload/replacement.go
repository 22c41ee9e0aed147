package upload

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// mayReplace reports whether an upload may replace other content. By default that takes an explicit
// ID and a file: different names can have one derived ID, and the end of standard input looks the
// same whether its producer finished or was killed.
func (c *Command) mayReplace() bool {
	if c.Replace != nil {
		return *c.Replace
	}
	return c.IfVersion != nil || (c.Path != "" && c.Path != "-")
}

// choosePrecondition takes the stored video if it has the same bytes as the upload, and otherwise nil.
func (c *Command) choosePrecondition(identical *api.Video) client.Precondition {
	switch {
	case c.IfVersion != nil:
		return client.Precondition{IfVersion: *c.IfVersion}
	case c.mayReplace():
		return client.Precondition{}
	case identical != nil:
		return client.Precondition{IfVersion: identical.Version}
	default:
		return client.Precondition{IfAbsent: true}
	}
}

// findIdentical returns the stored video if it has the bytes of input and the upload depends on that.
func (c *Command) findIdentical(ctx context.Context, connection *client.Client, id string, input *Source) (identical *api.Video, isSkipped bool, err error) {
	canSkip := !c.Force && c.SegmentBytes == 0 && c.Entry == "" && c.IfVersion == nil
	if !canSkip && c.mayReplace() {
		return nil, false, nil
	}
	identical, err = connection.FindIdentical(ctx, id, input, input.Size)
	if !canSkip || identical == nil || !c.hasSamePeriod(identical) {
		return identical, false, err
	}
	defect, err := FindDefect(ctx, connection, identical, input, "", true)
	if defect == OtherInterpretation && !c.mayReplace() {
		return nil, false, fmt.Errorf("video %q has the same bytes, but %s, and was kept: pass --replace to replace it", id, defect)
	} else if defect != "" || err != nil {
		return identical, false, err
	}
	if err = connection.ConfirmVideo(ctx, identical); err == nil && len(c.Public) > 0 {
		err = PublishAfterSkip(ctx, connection, identical, c.Public)
	}
	return identical, true, err
}

func (c *Command) explainRefusal(id string, err error) error {
	if c.mayReplace() || !client.HasStatus(err, http.StatusPreconditionFailed) {
		return err
	}
	alternative := "choose another ID"
	if c.Path == "" {
		alternative = "--prefix to derive another ID"
	}
	return fmt.Errorf("video %q already exists and was kept: pass --replace to replace it, or %s", id, alternative)
}

// hasSamePeriod reports whether the upload would leave the period of stored unchanged.
func (c *Command) hasSamePeriod(stored *api.Video) bool {
	current := cmp.Or(stored.Availability, &api.Availability{})
	return (c.Period.From.IsZero() || current.From.Equal(c.Period.From)) && (c.Period.Until.IsZero() || current.Until.Equal(c.Period.Until))
}
