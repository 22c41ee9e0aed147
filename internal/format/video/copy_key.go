package video

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// CopyKeyTextLength is the length of CopyKey.String.
const CopyKeyTextLength = 52

// ParseCopyKey is the inverse of CopyKey.String.
func ParseCopyKey(text string) (CopyKey, error) {
	if len(text) == CopyKeyTextLength && text[32] == '-' && text[35] == '-' {
		var key CopyKey
		var id [8]byte
		_, versionErr := hex.Decode(key.Version[:], []byte(text[:32]))
		fragment, fragmentErr := strconv.ParseUint(text[33:35], 10, 8)
		_, idErr := hex.Decode(id[:], []byte(text[36:]))
		if versionErr == nil && fragmentErr == nil && idErr == nil && fragment <= ReplicaFragment {
			key.Fragment, key.ID = uint8(fragment), CopyID(binary.BigEndian.Uint64(id[:]))
			return key, nil
		}
	}
	return CopyKey{}, fmt.Errorf("invalid copy key %.60q: expected VERSION-FRAGMENT-COPYID", text)
}
