package command

import (
	"errors"

	"github.com/sovira/vodstore/api"
)

// WasDeleted reports whether a lookup has failed because of a delete.
func WasDeleted(lookupErr error) bool {
	problem, found := errors.AsType[*api.Problem](lookupErr)
	return found && problem.Deleted
}
