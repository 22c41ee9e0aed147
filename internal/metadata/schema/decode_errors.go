package schema

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// DecodeError means that a key or its value is malformed.
type DecodeError struct {
	Key string
	// Revision is that of the malformed value, or 0 if it is unknown.
	Revision int64
	cause    error
}

func (e *DecodeError) Error() string { return e.cause.Error() }

func (e *DecodeError) Unwrap() error { return e.cause }

// NewDecodeError passes key as the first argument of format.
func NewDecodeError(key []byte, format string, arguments ...any) error {
	return newValueDecodeError(&mvccpb.KeyValue{Key: key}, format, arguments...)
}

// newValueDecodeError is NewDecodeError for the value of entry.
func newValueDecodeError(entry *mvccpb.KeyValue, format string, arguments ...any) error {
	return &DecodeError{Key: string(entry.Key), Revision: entry.ModRevision, cause: fmt.Errorf(format, append([]any{entry.Key}, arguments...)...)}
}

type skipContextKey struct{}

// SkipUndecodableKeys returns a context whose scans pass each DecodeError to report, and to the functions
// of ctx, and continue. It is not for a caller who acts on the absence of a key.
func SkipUndecodableKeys(ctx context.Context, report func(*DecodeError)) context.Context {
	return context.WithValue(ctx, skipContextKey{}, func(failure *DecodeError) {
		report(failure)
		_ = SkipDecodeError(ctx, failure)
	})
}

// SkipDecodeError returns nil for a DecodeError if ctx is from SkipUndecodableKeys, and otherwise err.
func SkipDecodeError(ctx context.Context, err error) error {
	if failure, isDecodeError := errors.AsType[*DecodeError](err); isDecodeError {
		if report, skips := ctx.Value(skipContextKey{}).(func(*DecodeError)); skips {
			report(failure)
			return nil
		}
	}
	return err
}

// ProcessDecodableItems calls process with items. After a DecodeError that ctx skips, it repeats
// the call with each half, so that only the items with such an error are left out.
func ProcessDecodableItems[Item any](ctx context.Context, items []Item, process func([]Item) error) error {
	err := process(items)
	if remaining := SkipDecodeError(ctx, err); err == nil || remaining != nil || len(items) <= 1 {
		return remaining
	}
	if err := ProcessDecodableItems(ctx, items[:len(items)/2], process); err != nil {
		return err
	}
	return ProcessDecodableItems(ctx, items[len(items)/2:], process)
}
