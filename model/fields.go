package model

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// MaxFieldsBytes is the most that a request's [Fields] may take. Every stage keeps a copy.
const MaxFieldsBytes = 256 << 10

// Fields are the members of a request that [Spec.Fields] declares, as one JSON object, or "" if
// there are none. Make them with [NewFields], so that equal requests have equal bytes.
type Fields string

// NewFields sorts the members by name, and spells each string in one way, as it does a member that is
// a number and the numbers of logit_bias. Inner objects keep their order and their other numbers,
// because a model may be shown them: in a schema, 1.0 is other tokens than 1.
func NewFields[V any](members map[string]V) (Fields, error) {
	if len(members) == 0 {
		return "", nil
	}
	lenient := []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
	values := make(map[string]json.RawMessage, len(members))
	for name, member := range members {
		text, err := json.Marshal(member)
		value := jsontext.Value(text)
		if err == nil && (value.Kind() == '0' || name == "logit_bias") {
			err = value.Format(append(lenient, jsontext.CanonicalizeRawFloats(true))...)
		}
		if err != nil {
			return "", err
		}
		values[name] = json.RawMessage(value)
	}
	text, _ := json.Marshal(values) // they have just been encoded
	value := jsontext.Value(text)
	err := value.Format(lenient...)
	return Fields(value), err
}

// Decode is [json.Unmarshal], and leaves value alone if there are no fields.
func (f Fields) Decode(value any) error {
	if f == "" {
		return nil
	}
	return json.Unmarshal([]byte(f), value)
}

// Only returns those of the fields that are named. Fields that are no object have none.
func (f Fields) Only(names []string) Fields {
	var members map[string]json.RawMessage
	if len(names) == 0 || f.Decode(&members) != nil {
		return ""
	}
	maps.DeleteFunc(members, func(name string, _ json.RawMessage) bool { return !slices.Contains(names, name) })
	only, _ := NewFields(members) // they have just been decoded
	return only
}

// CheckFields reports why a model with this spec cannot be given some fields.
func (s Spec) CheckFields(f Fields) error {
	if f == "" {
		return nil
	}
	if len(f) > MaxFieldsBytes {
		return fmt.Errorf("the fields take %d bytes, and the limit is %d", len(f), MaxFieldsBytes)
	}
	var members map[string]jsontext.Value
	if err := f.Decode(&members); err != nil {
		return fmt.Errorf("the fields are no JSON object: %w", err)
	}
	for name := range members {
		if !slices.Contains(s.Fields, name) {
			return fmt.Errorf("the model does not take the field %.40q", name)
		}
	}
	return nil
}

// ownFields are those that baton reads itself, or whose answer it has no place for.
var ownFields = []string{
	"model", "prompt", "messages", "max_tokens", "max_completion_tokens", "min_tokens", "n", "best_of", "stop", "stream", "stream_options",
	"temperature", "top_p", "top_k", "seed", "ignore_eos", "cache_salt", "return_token_ids", "resumable", "seen_token_ids",
	"echo", "suffix", "prompt_logprobs", "functions", "function_call", "modalities", "audio",
}

func (s Spec) validateFields() error {
	for _, name := range s.Fields {
		if name == "" || slices.Contains(ownFields, name) {
			return fmt.Errorf("a model cannot declare the field %q", name)
		}
	}
	for _, name := range s.StateFields {
		if !slices.Contains(s.Fields, name) {
			return fmt.Errorf("the state field %q is not among the fields", name)
		}
	}
	return nil
}
