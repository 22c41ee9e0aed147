package httpio

import (
	"net/http"
	"strconv"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	defaultListLimit = 1000
)

func ParseListLimit(request *http.Request) (int, error) {
	limit, err := ParsePositiveParameter(request, "limit", defaultListLimit)
	return min(limit, catalog.MaxListLimit), err
}

func ParsePositiveParameter(request *http.Request, name string, defaultValue int) (int, error) {
	query := request.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(query.Get(name))
	if err != nil || value < 1 {
		return 0, api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected a positive integer", name, query.Get(name))
	}
	return value, nil
}
