package fake

import (
	"bytes"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"fernhollow.example/baton/model"
)

// schema is the part of JSON Schema that the model follows. It is read in one pass, so however often
// a part is used, it costs its size once.
type schema struct {
	kind         string // of value, or "" for a string
	isObject     bool
	properties   []property
	items        *schema
	minItems     int
	anyOf, oneOf []*schema
	choices      []string // as JSON
	isConst      bool
	low, high    float64

	ref               string
	defs, definitions []property
	target            *schema // of ref

	// For a value of one token:
	spell   func(model.Token) string
	longest int
}

type property struct {
	name   string
	schema *schema
}

// schemaReader takes valid JSON, so its decoder cannot fail.
type schemaReader struct {
	decoder *jsontext.Decoder
	refs    []*schema
}

// readSchema returns a schema whose references are resolved. An unknown one stands for the root.
func readSchema(text json.RawMessage) *schema {
	r := schemaReader{decoder: jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))}
	root, named := r.schema(), map[string]*schema{}
	for _, definition := range slices.Concat(root.definitions, root.defs) {
		named[definition.name] = definition.schema
	}
	for _, s := range r.refs {
		if s.target = named[s.ref[strings.LastIndexByte(s.ref, '/')+1:]]; s.target == nil {
			s.target = root
		}
	}
	return root
}

// anything allows a string, as does whatever is not understood.
var anything = &schema{}

func (r *schemaReader) schema() *schema {
	if r.decoder.PeekKind() != '{' {
		r.value()
		return anything
	}
	s := &schema{items: anything, low: math.Inf(-1), high: math.Inf(1)}
	r.each('{', func() { r.member(s, r.name()) })
	if s.ref != "" {
		r.refs = append(r.refs, s)
	}
	s.prepare()
	return s
}

func (r *schemaReader) member(s *schema, name string) {
	switch name {
	case "type":
		s.kind = kindOf(string(r.value()))
	case "properties":
		s.isObject, s.properties = true, r.properties()
	case "$defs":
		s.defs = r.properties()
	case "definitions":
		s.definitions = r.properties()
	case "items":
		s.items = r.schema()
	case "anyOf":
		r.each('[', func() { s.anyOf = append(s.anyOf, r.schema()) })
	case "oneOf":
		r.each('[', func() { s.oneOf = append(s.oneOf, r.schema()) })
	case "const":
		s.isConst, s.choices = true, []string{string(r.value())}
	case "enum":
		r.each('[', func() {
			if choice := r.value(); !s.isConst {
				s.choices = append(s.choices, string(choice))
			}
		})
	case "minItems":
		var count float64
		r.number(&count)
		s.minItems = int(min(max(count, 0), mostSlots))
	case "minimum":
		r.number(&s.low)
	case "maximum":
		r.number(&s.high)
	case "$ref":
		_ = json.Unmarshal(r.value(), &s.ref) // what is no string refers to nothing
	default:
		r.value()
	}
}

func (r *schemaReader) properties() (all []property) {
	r.each('{', func() { all = append(all, property{r.name(), r.schema()}) })
	return all
}

// each calls read for each item or member of the next value, or skips that if it does not begin as given.
func (r *schemaReader) each(opening jsontext.Kind, read func()) {
	if r.decoder.PeekKind() != opening {
		r.value()
		return
	}
	_, _ = r.decoder.ReadToken()
	for !slices.Contains([]jsontext.Kind{']', '}', 0}, r.decoder.PeekKind()) {
		read()
	}
	_, _ = r.decoder.ReadToken()
}

func (r *schemaReader) value() jsontext.Value {
	value, _ := r.decoder.ReadValue()
	return value
}

// farExponent matches those that can make a number a thousand times as slow to read.
var farExponent = regexp.MustCompile(`([eE][-+]?)0*[1-9]\d\d+$`)

// number leaves into alone unless the next value is a number. It takes an exponent for at most 99.
func (r *schemaReader) number(into *float64) {
	if number, err := strconv.ParseFloat(farExponent.ReplaceAllString(string(r.value()), "${1}99"), 64); err == nil {
		*into = number
	}
}

func (r *schemaReader) name() string {
	token, _ := r.decoder.ReadToken()
	return token.String()
}

// kindOf picks one of the types that a schema allows.
func kindOf(types string) string {
	for _, kind := range []string{"object", "array", "integer", "number", "boolean"} {
		if strings.Contains(types, kind) {
			return kind
		}
	}
	if types == `"null"` {
		return "null"
	}
	return ""
}

// prepare sets how a value of one token is spelt.
func (s *schema) prepare() {
	s.anyOf, s.isObject = append(s.anyOf, s.oneOf...), s.isObject || s.kind == "object"
	switch {
	case len(s.choices) > 0 || s.isObject:
	case s.kind == "boolean":
		s.choices = []string{"false", "true"}
	case s.kind == "null":
		s.choices = []string{"null"}
	case s.kind == "integer" || s.kind == "number":
		s.spell = s.number
		s.longest = len(s.number(99))
	}
	for _, choice := range s.choices {
		s.longest = max(s.longest, len(choice))
	}
	if choices := s.choices; len(choices) > 0 {
		s.spell = func(t model.Token) string { return choices[int(t)%len(choices)] }
	}
}

func (s *schema) number(t model.Token) string {
	return strconv.FormatFloat(min(max(float64(t%100), math.Ceil(s.low)), s.high), 'f', -1, 64)
}
