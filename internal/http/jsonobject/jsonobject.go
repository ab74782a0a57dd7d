// Package jsonobject splits a request's body into its members, in the same way for the gateway and the proxy.
package jsonobject

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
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
	var members bounded
	// JavaScript and Python escape half of a surrogate pair, as in a string that was cut short.
	err := jsonv2.Unmarshal(body, &members, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return nil, fmt.Errorf("is not valid JSON: %w, at byte %d", syntax.Err, syntax.ByteOffset+1)
	}
	if errors.Is(err, errTooMany) {
		return nil, errTooMany
	}
	if err != nil {
		return nil, errNoObject
	}
	return members, nil
}

// maxMembers keeps a body of short names from taking many times its size.
const maxMembers = 1024

var (
	errTooMany  = fmt.Errorf("has over %d fields", maxMembers)
	errNoObject = errors.New("must be a JSON object")
)

type bounded map[string]json.RawMessage

// count leaves out what a resume adds to a body that may have been at the limit.
func (b *bounded) count() int {
	count := len(*b)
	for _, name := range []string{"seen_token_ids", "packed_prompt"} {
		if (*b)[name] != nil {
			count--
		}
	}
	return count
}

func (b *bounded) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '{' {
		return cmp.Or(decoder.SkipValue(), errNoObject)
	}
	*b = bounded{}
	_, _ = decoder.ReadToken() // the brace
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return err
		}
		name := token.String()
		value, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		if (*b)[name] = bytes.Clone(value); len(*b) > maxMembers && b.count() > maxMembers {
			return errTooMany
		}
	}
}

// Shrink returns a valid value with no white space and no needless escapes. It reads no number,
// since some take long, so its cost follows the value's size.
func Shrink(value json.RawMessage) json.RawMessage {
	shrunk, _ := jsontext.AppendFormat(nil, value, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return shrunk
}

// Append appends an object that has members, in the order of their names, so that a retry has the same bytes.
// It spares the values the second scan that [json.Marshal] would give them.
func Append(dst []byte, members map[string]json.RawMessage) []byte {
	separator := byte('{')
	for _, name := range slices.Sorted(maps.Keys(members)) {
		quoted, _ := json.Marshal(name) // a string cannot fail
		dst = append(append(dst, separator), quoted...)
		dst = append(append(dst, ':'), members[name]...)
		separator = ','
	}
	return append(dst, '}')
}
