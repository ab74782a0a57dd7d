package cursor

import "encoding/base64"

// IDIn returns the id that a cursor names, without checking it. It is zero if the cursor is malformed.
func IDIn(text string) ID {
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || !isWellFormed(raw) {
		return ID{}
	}
	return ID(raw[1:])
}
