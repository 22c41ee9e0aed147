package api

import "encoding/base64"

const (
	// DigestHeader (RFC 9530) has the digest of a whole upload, which the gateway checks before the commit.
	DigestHeader = "Repr-Digest"
	// DigestSuffix as the DigestHeader of a video's PUT means that the last 32 bytes of the body are the SHA-256 of the others.
	DigestSuffix = "suffix"
	// IfNotDeletedHeader with the value true refuses an upload that would create a deleted video again.
	IfNotDeletedHeader = "If-Not-Deleted"
	// IfPublicRevisionHeader refuses an upload that would replace a version with another PublicFiles.Revision.
	IfPublicRevisionHeader = "If-Public-Revision"
	// IfAvailabilityHeader refuses a change of a video's Availability unless it equals the JSON in the header.
	IfAvailabilityHeader = "If-Availability"
	// UploadStoringHeader marks the 503 for the HEAD of a tus upload that has all its bytes and is being stored.
	UploadStoringHeader = "Upload-Storing"
)

// FormatDigest returns the value of DigestHeader for a SHA-256 sum.
func FormatDigest(sum []byte) string {
	return "sha-256=:" + base64.StdEncoding.EncodeToString(sum) + ":"
}
