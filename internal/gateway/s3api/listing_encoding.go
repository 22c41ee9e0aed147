package s3api

import (
	"bytes"
	"encoding/xml"
	"regexp"
	"strings"

	"github.com/gofiber/fiber/v3"
)

var (
	encodedElement = regexp.MustCompile(`<(Key|Prefix|Delimiter|StartAfter|(Next)?(Key)?Marker)>[^<]*`)
	prefixElement  = regexp.MustCompile(`<Prefix>[^<]*`)
)

// correctListingEncoding rewrites what versitygw returns for encoding-type=url, so that every client decodes it alike.
// Only some take "+" for a space, and only some decode the prefix of a version 1 listing.
func correctListingEncoding(request fiber.Ctx) error {
	err := request.Next()
	response := request.Response()
	isListing := request.Method() == fiber.MethodGet && !response.IsBodyStream() && !strings.Contains(strings.Trim(request.Path(), "/"), "/")
	if !isListing || request.Query("encoding-type") == "" || response.StatusCode() != fiber.StatusOK {
		return err
	}
	body := encodedElement.ReplaceAllFunc(response.Body(), func(element []byte) []byte { return bytes.ReplaceAll(element, []byte("+"), []byte("%20")) })
	isVersion1 := request.Query("list-type") != "2" && bytes.Contains(body, []byte("<ListBucketResult"))
	if prefix, bounds := request.Query("prefix"), prefixElement.FindIndex(body); isVersion1 && bounds != nil && !strings.ContainsAny(prefix, "+%") {
		plain := bytes.NewBufferString("<Prefix>")
		_ = xml.EscapeText(plain, []byte(prefix)) // A buffer cannot fail.
		body = bytes.Join([][]byte{body[:bounds[0]], plain.Bytes(), body[bounds[1]:]}, nil)
	}
	response.SetBody(body)
	return err
}
