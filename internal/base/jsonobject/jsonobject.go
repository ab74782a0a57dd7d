// Package jsonobject splits a request's body into its members, in the same way for the gateway and the proxy.
package jsonobject

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Members returns each member's value as it was spelt. Of two with one name, the last counts.
// An error completes a sentence that begins "the body".
//
// Reading prompts is a large part of what a crowd of resumes costs, and the decoder that becomes
// encoding/json/v2 in Go 1.27 does it four times as fast as encoding/json.
func Members(body []byte) (map[string]json.RawMessage, error) {
	body = bytes.TrimPrefix(body, []byte("\ufeff"))
	if !utf8.Valid(body) {
		return nil, errors.New("is not UTF-8") // decoding would change the prompt without a word
	}
	var values map[string]jsontext.Value
	// JavaScript and Python escape half of a surrogate pair, as in a string that was cut short.
	err := jsonv2.Unmarshal(body, &values, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return nil, fmt.Errorf("is not valid JSON: %w, at byte %d", syntax.Err, syntax.ByteOffset+1)
	}
	if err != nil || values == nil {
		return nil, errors.New("must be a JSON object")
	}
	members := make(map[string]json.RawMessage, len(values))
	for name, value := range values {
		members[name] = json.RawMessage(value)
	}
	return members, nil
}
