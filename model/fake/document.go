package fake

import (
	"encoding/json"
	"fmt"

	"fernhollow.example/baton/model"
)

const (
	stringTokens = 8
	// A reply's documents may take mostSlots tokens, which spell at most mostBytes.
	mostSlots, mostBytes = 4096, 1 << 20
	// From shallowDepth on, arrays are empty and a choice takes its last form, which ends most recursion.
	shallowDepth, mostDepth = 8, 32
)

// Slots share these, since a stream keeps its slots for as long as it runs.
var (
	openBrace, closeBrace     = literal("{"), literal("}")
	openBracket, closeBracket = literal("["), literal("]")
	comma, quotationMark      = literal(","), literal(`"`)
)

func literal(text string) func(model.Token) string { return func(model.Token) string { return text } }

// addDocument adds the slots of a JSON value that fits a schema, or else the fallback.
func (s *script) addDocument(text json.RawMessage, fallback string) error {
	if len(text) == 0 || string(text) == "null" || string(text) == "{}" {
		text = json.RawMessage(fallback)
	}
	return s.addValue(readSchema(text), 0)
}

func (s *script) addValue(form *schema, depth int) error {
	s.bytes += form.longest
	if depth > mostDepth || len(s.slots) > mostSlots || s.bytes > mostBytes {
		return fmt.Errorf("a value of this schema is over %d deep, or takes over %d tokens or %d bytes", mostDepth, mostSlots, mostBytes)
	}
	switch {
	case form.target != nil:
		return s.addValue(form.target, depth+1)
	case len(form.anyOf) > 0 && depth < shallowDepth:
		return s.addValue(form.anyOf[0], depth+1)
	case len(form.anyOf) > 0:
		return s.addValue(form.anyOf[len(form.anyOf)-1], depth+1)
	case form.spell != nil:
		s.add(form.spell)
	case form.isObject:
		return s.addObject(form, depth)
	case form.kind == "array":
		return s.addArray(form, depth)
	default:
		s.add(quotationMark)
		s.addWords(stringTokens)
		s.add(quotationMark)
	}
	return nil
}

// addObject gives every property, in the schema's order.
func (s *script) addObject(form *schema, depth int) error {
	s.add(openBrace)
	separator := ""
	for _, p := range form.properties {
		quoted, _ := json.Marshal(p.name) // a string cannot fail
		s.add(literal(separator + string(quoted) + ":"))
		s.bytes, separator = s.bytes+len(quoted), ","
		if err := s.addValue(p.schema, depth+1); err != nil {
			return err
		}
	}
	s.add(closeBrace)
	return nil
}

func (s *script) addArray(form *schema, depth int) error {
	count := form.minItems
	if depth < shallowDepth {
		count = max(count, 1)
	}
	s.add(openBracket)
	for i := range count {
		if i > 0 {
			s.add(comma)
		}
		if err := s.addValue(form.items, depth+1); err != nil {
			return err
		}
	}
	s.add(closeBracket)
	return nil
}
