package client

import (
	"errors"
	"net/http"
)

const maxRedirectCount = 10

// restrictRedirects returns a copy of original that follows a redirect of a write only to the same method and path.
// net/http would repeat it as a GET after 301, 302 or 303, and the GET's success would pass for that of the write.
func restrictRedirects(original *http.Client) *http.Client {
	restricted := *original
	restricted.CheckRedirect = func(next *http.Request, previous []*http.Request) error {
		first := previous[0]
		isWrite := first.Method != http.MethodGet && first.Method != http.MethodHead
		switch {
		case isWrite && (next.Method != first.Method || next.URL.RequestURI() != first.URL.RequestURI()):
			return http.ErrUseLastResponse
		case original.CheckRedirect != nil:
			return original.CheckRedirect(next, previous)
		case len(previous) >= maxRedirectCount:
			return errors.New("too many redirects")
		}
		return nil
	}
	return &restricted
}
