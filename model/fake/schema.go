package fake

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"fernhollow.example/baton/model"
)

const (
	stringTokens = 8
	mostSlots    = 4096
	// From shallowDepth on, arrays are empty and a choice takes its last form, which ends most recursion.
	shallowDepth, mostDepth = 8, 32
)

// schema is the part of JSON Schema that the model follows.
type schema struct {
	Type              json.RawMessage
	Properties, Items json.RawMessage
	Const             json.RawMessage
	Enum              []json.RawMessage
	AnyOf, OneOf      []json.RawMessage
	Minimum, Maximum  *float64
	MinItems          int
	Ref               string `json:"$ref"`
}

// addDocument adds the slots of a JSON value that fits a schema, or else the fallback.
func (s *script) addDocument(root json.RawMessage, fallback string) error {
	var definitions struct {
		Defs        map[string]json.RawMessage `json:"$defs"`
		Definitions map[string]json.RawMessage
	}
	if len(root) == 0 || string(root) == "null" || string(root) == "{}" {
		root = json.RawMessage(fallback)
	}
	if err := json.Unmarshal(root, &definitions); err != nil {
		return err
	}
	resolve := func(ref string) json.RawMessage {
		name := ref[strings.LastIndexByte(ref, '/')+1:]
		for _, found := range []json.RawMessage{definitions.Defs[name], definitions.Definitions[name]} {
			if found != nil {
				return found
			}
		}
		return root
	}
	return document{s, resolve}.addValue(root, 0)
}

type document struct {
	*script
	resolve func(ref string) json.RawMessage
}

func (d document) addValue(raw json.RawMessage, depth int) error {
	if depth > mostDepth || len(d.slots) > mostSlots {
		return fmt.Errorf("a value of this schema is over %d deep, or takes over %d tokens", mostDepth, mostSlots)
	}
	var s schema
	_ = json.Unmarshal(raw, &s) // what is not understood allows a string
	forms := slices.Concat(s.AnyOf, s.OneOf)
	switch kind := string(s.Type); {
	case s.Ref != "":
		return d.addValue(d.resolve(s.Ref), depth+1)
	case len(forms) > 0 && depth < shallowDepth:
		return d.addValue(forms[0], depth+1)
	case len(forms) > 0:
		return d.addValue(forms[len(forms)-1], depth+1)
	case s.Const != nil:
		d.addLiteral(string(s.Const))
	case len(s.Enum) > 0:
		d.add(func(t model.Token) string { return string(s.Enum[int(t)%len(s.Enum)]) })
	case s.Properties != nil || strings.Contains(kind, "object"):
		return d.addObject(s.Properties, depth)
	case strings.Contains(kind, "array"):
		return d.addArray(&s, depth)
	case strings.Contains(kind, "integer") || strings.Contains(kind, "number"):
		d.add(s.number)
	case strings.Contains(kind, "boolean"):
		d.add(func(t model.Token) string { return strconv.FormatBool(t%2 == 1) })
	case kind == `"null"`:
		d.addLiteral("null")
	default:
		d.addLiteral(`"`)
		d.addWords(stringTokens)
		d.addLiteral(`"`)
	}
	return nil
}

func (s *schema) number(t model.Token) string {
	value := float64(t % 100)
	if s.Minimum != nil {
		value = max(value, math.Ceil(*s.Minimum))
	}
	if s.Maximum != nil {
		value = min(value, *s.Maximum)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// addObject gives every property, in the schema's order.
func (d document) addObject(properties json.RawMessage, depth int) error {
	d.addLiteral("{")
	members, separator := json.NewDecoder(bytes.NewReader(properties)), ""
	for opening, _ := members.Token(); opening == json.Delim('{') && members.More(); separator = "," {
		name, _ := members.Token() // the text is valid JSON
		quoted, _ := json.Marshal(name)
		var property json.RawMessage
		_ = members.Decode(&property)
		d.addLiteral(separator + string(quoted) + ":")
		if err := d.addValue(property, depth+1); err != nil {
			return err
		}
	}
	d.addLiteral("}")
	return nil
}

func (d document) addArray(s *schema, depth int) error {
	count := s.MinItems
	if depth < shallowDepth {
		count = max(count, 1)
	}
	d.addLiteral("[")
	for i := range count {
		if i > 0 {
			d.addLiteral(",")
		}
		if err := d.addValue(s.Items, depth+1); err != nil {
			return err
		}
	}
	d.addLiteral("]")
	return nil
}
