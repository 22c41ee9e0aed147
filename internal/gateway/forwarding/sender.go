package forwarding

import "net/http"

// GetReadingSender returns the name of the gateway that has read the body of a forwarded request, or was still
// able to when the request ended. Otherwise it returns "".
func GetReadingSender(request *http.Request) string {
	if delegate := GetDelegate(request.Context()); delegate != nil && (delegate.HasRead() || request.Context().Err() != nil) {
		return request.Header.Get(senderHeader)
	}
	return ""
}

// HasCurrentSender is false for a request from a gateway of v0.7.0, which drops the header Via and paces no response.
func HasCurrentSender(request *http.Request) bool { return len(request.Header[requestIDHeader]) > 0 }
