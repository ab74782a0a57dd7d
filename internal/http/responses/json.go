package responses

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// encode writes one line, and leaves <, > and & as they are, since a model may see them.
func encode(value any) json.RawMessage {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // every value here is plain data, or JSON that has been checked
	return bytes.TrimSpace(line.Bytes())
}

func decode(field, want string, raw json.RawMessage, value any) error {
	if json.Unmarshal(raw, value) != nil {
		return mustBe(field, want)
	}
	return nil
}

// textOf is empty for anything but a string.
func textOf(raw json.RawMessage) (text string) {
	_ = json.Unmarshal(raw, &text)
	return text
}

func typeOf(o object) string { return textOf(o["type"]) }

// eachItem walks a valid JSON array, so that a million bad items cost no more than the first.
func eachItem[T any](field string, raw json.RawMessage, take func(name string, item T) error) error {
	if len(raw) == 0 || raw[0] != '[' {
		return mustBe(field, "an array")
	}
	items := json.NewDecoder(bytes.NewReader(raw))
	_, _ = items.Token() // the opening bracket
	for i := 0; items.More(); i++ {
		var item T
		name := fmt.Sprintf("%s[%d]", field, i)
		if items.Decode(&item) != nil {
			return &FieldError{name, "invalid_type", "has a value of the wrong type"}
		}
		if err := take(name, item); err != nil {
			return err
		}
	}
	return nil
}

// nest turns a valid {"type": kind, ...} into a chat's {"type": kind, kind: {...}}. The members keep
// their order, since a template may print them as they come.
func nest(kind string, flat json.RawMessage) json.RawMessage {
	var inner [][]byte
	members := json.NewDecoder(bytes.NewReader(flat))
	for _, _ = members.Token(); members.More(); {
		name, _ := members.Token()
		var value json.RawMessage
		if _ = members.Decode(&value); name != "type" {
			inner = append(inner, fmt.Appendf(nil, "%s:%s", encode(name), value))
		}
	}
	return fmt.Appendf(nil, `{"type":"%s","%[1]s":{%s}}`, kind, bytes.Join(inner, []byte(",")))
}
