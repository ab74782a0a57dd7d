// Package lastchunk gives a chat stream the last chunk that OpenAI's has: a reason and nothing else.
package lastchunk

import (
	"bytes"
	"encoding/json"
)

// Split parts a gateway's chunk that has both a delta and a finish reason into one with each, since
// OpenAI's Go SDK takes text or a call for finished only at a chunk without it. rest is nil for any other
// chunk. A resumable stream is not split, because its reader could not tell what a resume repeats.
func Split(chunk []byte) (first, rest []byte) {
	if !bytes.Contains(chunk, []byte(`"finish_reason":"`)) { // text cannot pass for it, since its quotes are escaped
		return chunk, nil
	}
	var parts struct {
		Choices [1]struct {
			Delta  json.RawMessage
			Reason json.RawMessage `json:"finish_reason"`
		}
	}
	if json.Unmarshal(chunk, &parts) != nil || len(parts.Choices[0].Delta) <= len("{}") {
		return chunk, nil
	}
	replace := func(name string, old []byte, with string) []byte {
		return bytes.Replace(chunk, append([]byte(name), old...), []byte(name+with), 1)
	}
	return replace(`"finish_reason":`, parts.Choices[0].Reason, "null"), replace(`"delta":`, parts.Choices[0].Delta, "{}")
}
