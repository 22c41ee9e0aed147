package s3api

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

const objectSizeOption = "x-amz-mp-object-size"

// listPartHeaders returns the verified checksums, as the headers that a part keeps.
func (b *requestBody) listPartHeaders() map[string]string {
	headers := map[string]string{}
	for algorithm, value := range b.checksums {
		headers[checksumPrefix+string(algorithm)] = value
	}
	return headers
}

func listPartChecksums(part types.CompletedPart) map[utils.HashType]*string {
	return map[utils.HashType]*string{
		utils.HashTypeCRC32: part.ChecksumCRC32, utils.HashTypeCRC32C: part.ChecksumCRC32C, utils.HashTypeCRC64NVME: part.ChecksumCRC64NVME,
		utils.HashTypeSha1: part.ChecksumSHA1, utils.HashTypeSha256: part.ChecksumSHA256, utils.HashTypeSha512: part.ChecksumSHA512, utils.HashTypeMd5: part.ChecksumMD5,
		utils.HashTypeXXHASH64: part.ChecksumXXHASH64, utils.HashTypeXXHASH3: part.ChecksumXXHASH3, utils.HashTypeXXHASH128: part.ChecksumXXHASH128,
	}
}

func getPartETag(part types.CompletedPart) string {
	return `"` + strings.Trim(aws.ToString(part.ETag), `"`) + `"`
}

// multipartUpload checks a completion's checksums and size. Its ETags make the completion fail if a part is replaced after that.
type multipartUpload struct {
	store           *staging.Store
	bucket, key, id string
}

func (u multipartUpload) checkCompletion(ctx context.Context, listed []types.CompletedPart, values options) error {
	stored, err := u.store.ListParts(ctx, u.bucket, u.key, u.id)
	if errors.Is(err, staging.ErrNoUpload) { // The completion fails too, unless it repeats an earlier one.
		return nil
	} else if err != nil {
		return err
	}
	parts, size := []*staging.Object{}, int64(0)
	for _, expected := range listed {
		index, found := slices.BinarySearchFunc(stored, int(aws.ToInt32(expected.PartNumber)), func(part *staging.Object, number int) int { return cmp.Compare(part.PartNumber, number) })
		if !found || stored[index].ETag != getPartETag(expected) {
			return staging.ErrInvalidPart
		}
		part := *stored[index]
		part.Headers = map[string]string{}
		maps.Copy(part.Headers, stored[index].Headers)
		if err := u.checkPart(ctx, &part, expected); err != nil {
			return err
		}
		parts, size = append(parts, &part), size+part.Size
	}
	if expected, found := values[objectSizeOption]; found && expected != strconv.FormatInt(size, 10) {
		return api.NewProblem(http.StatusBadRequest, "%s is %.40q, but the parts have %d bytes", objectSizeOption, expected, size)
	}
	for algorithm, expected := range values.listChecksums() {
		if err := u.checkObject(ctx, parts, algorithm, expected); err != nil {
			return err
		}
	}
	return nil
}

func (u multipartUpload) checkPart(ctx context.Context, part *staging.Object, listed types.CompletedPart) error {
	for algorithm, expected := range listPartChecksums(listed) {
		if aws.ToString(expected) == "" { // Some clients send every element.
			continue
		}
		if actual, err := u.getChecksum(ctx, part, algorithm); err != nil {
			return err
		} else if actual != *expected {
			return s3err.APIError{Code: "InvalidPart", HTTPStatusCode: http.StatusBadRequest, Description: fmt.Sprintf("part %d has the %s %s, expected %.100q", part.PartNumber, algorithm, actual, *expected)}
		}
	}
	return nil
}

// checkObject accepts the checksum of the parts' checksums, and for a CRC also that of the whole object.
func (u multipartUpload) checkObject(ctx context.Context, parts []*staging.Object, algorithm utils.HashType, expected string) error {
	name := types.ChecksumAlgorithm(strings.ToUpper(string(algorithm)))
	composite, err := utils.NewHash(algorithm)
	if err != nil {
		return newNotImplemented("the checksum " + string(algorithm))
	}
	whole := utils.Base64SumString(composite.Sum(nil))
	for _, part := range parts {
		checksum, err := u.getChecksum(ctx, part, algorithm)
		if err == nil && utils.IsChecksumComposable(name) {
			whole, err = utils.AddCRCChecksum(name, whole, checksum, part.Size)
		}
		sum, decodeErr := base64.StdEncoding.DecodeString(checksum)
		if err := cmp.Or(err, decodeErr); err != nil {
			return err
		}
		composite.Write(sum)
	}
	isComposite := strings.TrimSuffix(expected, fmt.Sprint("-", len(parts))) == utils.Base64SumString(composite.Sum(nil))
	if !isComposite && (!utils.IsChecksumComposable(name) || expected != whole) {
		return s3err.GetChecksumBadDigestErr(name)
	}
	return nil
}

// getChecksum reads a part that was uploaded without that checksum, and adds the result to its headers.
func (u multipartUpload) getChecksum(ctx context.Context, part *staging.Object, algorithm utils.HashType) (string, error) {
	name := checksumPrefix + string(algorithm)
	if part.Headers[name] == "" {
		state, err := utils.NewHash(algorithm)
		if err != nil {
			return "", err
		} else if err := u.store.ReadPart(ctx, state, u.bucket, u.key, part); err != nil {
			return "", err
		}
		part.Headers[name] = utils.Base64SumString(state.Sum(nil))
	}
	return part.Headers[name], nil
}
