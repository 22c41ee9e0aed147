package s3api

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/sovira/vodstore/api"
)

// options has the headers, query parameters and form fields of a request. The name of a header or field is in lower case.
// That of a parameter starts with "?", unless it stands for a header, as in a presigned URL.
type options map[string]string

// optionNames is a list of names, in which a final "*" matches any text.
type optionNames []string

func (n optionNames) contains(name string) bool {
	return slices.ContainsFunc(n, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
	})
}

const checksumPrefix = "x-amz-checksum-"

var (
	// meaningfulOptions can change what a write does, so it must refuse those that it does not apply.
	meaningfulOptions = optionNames{"?*", "x-amz-*", "if-*", "content-range", "digest", "repr-digest", "content-digest", "trailer", "tagging"}
	// storedOptions are the headers that an object keeps.
	storedOptions = optionNames{"content-type", "content-encoding", "content-language", "content-disposition", "cache-control", "expires", metadataPrefix + "*"}
	// commonOptions belong to the signature, come from clients and proxies unasked, or are documented as ignored.
	commonOptions = slices.Concat(storedOptions, optionNames{
		"x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-expires", "x-amz-signature", "x-amz-signedheaders", "x-amz-security-token", "x-amz-content-sha256", "content-md5",
		"x-amz-user-agent", "x-amz-api-version", "x-amz-cf-id", "x-amz-request-payer", "x-amz-acl", "x-amz-storage-class",
		"x-amz-sdk-checksum-algorithm", checksumPrefix + "algorithm", checksumPrefix + "type", checksumPrefix + "mode",
	})
	// queryHeaders are applied also if a presigned URL has them as parameters.
	queryHeaders = slices.Concat(commonOptions, optionNames{checksumPrefix + "*", "x-amz-tagging", objectSizeOption})
)

// These are the further options that each write applies.
var (
	bodyOptions           = optionNames{checksumPrefix + "*", "repr-digest", "content-digest", "x-amz-decoded-content-length", "x-amz-trailer"}
	partOptions           = optionNames{"?uploadId", "?partNumber"}
	copySourceOptions     = optionNames{"x-amz-copy-source", "x-amz-copy-source-if-match", "x-amz-copy-source-if-none-match", "x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"}
	copyObjectOptions     = slices.Concat(copySourceOptions, optionNames{"x-amz-metadata-directive", "x-amz-tagging-directive", "x-amz-object-annotation-directive"})
	createUploadOptions   = optionNames{"?uploads"}
	uploadPartOptions     = slices.Concat(partOptions, bodyOptions)
	copyPartOptions       = slices.Concat(partOptions, copySourceOptions, optionNames{"x-amz-copy-source-range"})
	completeUploadOptions = optionNames{"?uploadId", checksumPrefix + "*", objectSizeOption}
	abortUploadOptions    = optionNames{"?uploadId"}
	deleteObjectOptions   = optionNames{"?versionId", "x-amz-bypass-governance-retention"}
	deleteObjectsOptions  = optionNames{"?delete", checksumPrefix + "*", "x-amz-bypass-governance-retention"}
	createBucketOptions   = optionNames{checksumPrefix + "*", "x-amz-bucket-object-lock-enabled", "x-amz-object-ownership"}
)

// getRequest returns the request behind the context that versitygw passes to a call.
func getRequest(request context.Context) *fasthttp.RequestCtx { return request.(*fasthttp.RequestCtx) }

// getFormFields returns nil unless the request is the POST of a form.
func getFormFields(request context.Context) map[string]string {
	form, _ := request.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	return form.Fields
}

// readOptions joins the values of a repeated name with commas.
func readOptions(request context.Context) options {
	values, fields := options{}, getFormFields(request)
	addValue := func(name, value string) {
		if previous, isRepeated := values[name]; isRepeated {
			value = previous + "," + value
		}
		values[name] = value
	}
	for rawName, value := range getRequest(request).Request.Header.All() {
		if name := strings.ToLower(string(rawName)); fields == nil || !storedOptions.contains(name) { // Those of a form describe the form.
			addValue(name, string(value))
		}
	}
	headers := maps.Clone(values)
	for rawName, value := range getRequest(request).QueryArgs().All() {
		name := strings.ToLower(string(rawName))
		header, isAlsoHeader := headers[name]
		switch {
		case strings.HasPrefix(name, "x-") && !strings.HasPrefix(name, "x-amz-"): // S3 leaves these to clients, and SDKs send x-id.
		case !queryHeaders.contains(name):
			addValue("?"+string(rawName), string(value))
		case !isAlsoHeader || header != string(value) && !commonOptions.contains(name):
			addValue(name, string(value))
		}
	}
	for name, value := range fields {
		addValue(name, strings.Clone(value))
	}
	return values
}

// check refuses every meaningful option that is neither common nor in applied, and the values that would count as absent.
// versitygw routes a call that it does not know to PutObject, DeleteObject or DeleteBucket.
func (o options) check(applied optionNames) error {
	for _, name := range slices.Sorted(maps.Keys(o)) {
		switch value := o[name]; {
		case !meaningfulOptions.contains(name) || commonOptions.contains(name) || name == "x-amz-tagging" && value == "":
		case !applied.contains(name):
			return newNotImplemented(name + " in this call")
		case name == "?uploads" || name == "?delete":
		case value == "" || name[0] == '?' && strings.Contains(value, ","):
			return api.NewProblem(http.StatusBadRequest, "%.80s is %.80q, expected one value", name, value)
		case strings.HasSuffix(name, "-since") && !isDate(value):
			return api.NewProblem(http.StatusBadRequest, "%s is %.80q, expected an HTTP date", name, value)
		}
	}
	return nil
}

func isDate(text string) bool {
	return slices.ContainsFunc([]string{time.RFC1123, time.RFC3339}, func(layout string) bool {
		_, err := time.Parse(layout, text)
		return err == nil
	})
}

// listStoredHeaders returns the headers that an object keeps.
func (o options) listStoredHeaders() map[string]string {
	headers := maps.Clone(o)
	codings := slices.DeleteFunc(strings.Split(o["content-encoding"], ","), func(coding string) bool {
		return strings.EqualFold(strings.TrimSpace(coding), utils.AwsChunkedEncoding)
	})
	headers["content-encoding"] = strings.TrimSpace(strings.Join(codings, ","))
	maps.DeleteFunc(headers, func(name, value string) bool {
		return !storedOptions.contains(name) || value == "" && !strings.HasPrefix(name, metadataPrefix)
	})
	return headers
}

// listChecksums returns the values of the options x-amz-checksum-ALGORITHM.
func (o options) listChecksums() map[utils.HashType]string {
	checksums := map[utils.HashType]string{}
	for name, value := range o {
		if algorithm, found := strings.CutPrefix(name, checksumPrefix); found && !commonOptions.contains(name) {
			checksums[utils.HashType(algorithm)] = value
		}
	}
	return checksums
}
