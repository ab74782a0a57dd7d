package gguf

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/model"
)

const maxTopLogprobs = 20

// fields are what a request may have beside baton's own.
type fields struct {
	MinP              float64                 `json:"min_p"`
	RepetitionPenalty *float64                `json:"repetition_penalty"`
	FrequencyPenalty  float64                 `json:"frequency_penalty"`
	PresencePenalty   float64                 `json:"presence_penalty"`
	LogitBias         map[model.Token]float64 `json:"logit_bias"`
	Logprobs          bool                    `json:"logprobs"`
	TopLogprobs       int                     `json:"top_logprobs"`

	ResponseFormat *struct {
		Type       string `json:"type"`
		JSONSchema struct {
			Schema json.RawMessage `json:"schema"`
		} `json:"json_schema"`
	} `json:"response_format"`

	Variables       map[string]json.RawMessage `json:"chat_template_kwargs"`
	ReasoningEffort string                     `json:"reasoning_effort"`

	Tools         []json.RawMessage `json:"tools"`
	ToolChoice    json.RawMessage   `json:"tool_choice"`
	ParallelCalls *bool             `json:"parallel_tool_calls"`
}

func fieldsOf(shape *native.Shape) []string {
	names := []string{"min_p", "repetition_penalty", "frequency_penalty", "presence_penalty", "logit_bias", "logprobs", "top_logprobs"}
	if shape.ChatError == "" {
		names = append(names, "response_format", "chat_template_kwargs", "reasoning_effort")
	}
	if shape.TakesTools {
		names = append(names, "tools", "tool_choice", "parallel_tool_calls")
	}
	return names
}

// request is what a request's fields ask for.
type request struct {
	options  native.Options
	logprobs int // how many go with each token
}

// readFields returns errors that begin with the name of the field at fault.
func readFields(text model.Fields, shape *native.Shape) (request, error) {
	var f fields
	var r request
	if err := text.Decode(&f); err != nil {
		if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return r, fmt.Errorf("%s: it cannot take a JSON %s", wrong.Field, wrong.Value)
		}
		return r, err
	}
	if f.Logprobs {
		r.logprobs = 1 + min(f.TopLogprobs, shape.Vocabulary)
	}
	for _, err := range []error{f.readSampling(&r.options, shape), f.readFormat(&r.options), f.readVariables(&r.options), f.readTools(&r.options)} {
		if err != nil {
			return request{}, err
		}
	}
	return r, nil
}

func within(name string, value, least, most float64) error {
	if value < least || value > most {
		return fmt.Errorf("%s: it is %v, want %v to %v", name, value, least, most)
	}
	return nil
}

func (f *fields) readSampling(o *native.Options, shape *native.Shape) error {
	o.MinP, o.FrequencyPenalty, o.PresencePenalty, o.Biases = f.MinP, f.FrequencyPenalty, f.PresencePenalty, f.LogitBias
	checks := []error{
		within("min_p", f.MinP, 0, 1), within("frequency_penalty", f.FrequencyPenalty, -2, 2), within("presence_penalty", f.PresencePenalty, -2, 2),
		within("top_logprobs", float64(f.TopLogprobs), 0, maxTopLogprobs),
	}
	if f.RepetitionPenalty != nil {
		o.RepetitionPenalty = *f.RepetitionPenalty
		checks = append(checks, within("repetition_penalty", o.RepetitionPenalty, 0.01, 100))
	}
	for _, token := range slices.Sorted(maps.Keys(f.LogitBias)) {
		if int(token) >= shape.Vocabulary {
			return fmt.Errorf("logit_bias: token %d is outside the vocabulary of %d", token, shape.Vocabulary)
		}
		checks = append(checks, within("logit_bias", f.LogitBias[token], -100, 100))
	}
	return cmp.Or(checks...)
}

func (f *fields) readFormat(o *native.Options) error {
	if f.ResponseFormat == nil {
		return nil
	}
	switch f.ResponseFormat.Type {
	case "text":
		return nil
	case "json_object":
		o.Schema = json.RawMessage(`{"type":"object"}`)
		return nil
	case "json_schema":
		var members map[string]json.RawMessage
		if o.Schema = f.ResponseFormat.JSONSchema.Schema; json.Unmarshal(o.Schema, &members) != nil || members == nil {
			return errors.New("response_format: json_schema.schema must be an object")
		}
		if len(members) == 0 { // llama.cpp would take it for no schema
			o.Schema = json.RawMessage(`{"type":"object"}`)
		}
		return nil
	}
	return fmt.Errorf(`response_format: its type is %.40q, want "text", "json_object" or "json_schema"`, f.ResponseFormat.Type)
}

// ownVariables are set from the request itself. With them a client could write special tokens into its prompt.
var ownVariables = []string{"messages", "tools", "bos_token", "eos_token", "add_generation_prompt"}

func (f *fields) readVariables(o *native.Options) error {
	o.Variables = f.Variables
	for _, name := range ownVariables {
		if _, found := f.Variables[name]; found {
			return fmt.Errorf("chat_template_kwargs: %s cannot be set", name)
		}
	}
	if value, found := f.Variables["enable_thinking"]; found {
		var thinks bool
		if json.Unmarshal(value, &thinks) != nil {
			return errors.New("chat_template_kwargs: enable_thinking must be true or false")
		}
		o.NoThinking = !thinks
	}
	switch f.ReasoningEffort {
	case "":
	case "none":
		o.NoThinking = true
	case "minimal", "low", "medium", "high", "xhigh":
		o.Variables = map[string]json.RawMessage{"reasoning_effort": json.RawMessage(`"` + f.ReasoningEffort + `"`)}
		maps.Copy(o.Variables, f.Variables)
	default:
		return fmt.Errorf("reasoning_effort: %.40q is no effort", f.ReasoningEffort)
	}
	return nil
}

// function is a tool, or the choice of one.
type function struct {
	Function struct {
		Name string `json:"name"`
	} `json:"function"`
}

func nameOf(tool json.RawMessage) string {
	var f function
	_ = json.Unmarshal(tool, &f) // anything else has no name
	return f.Function.Name
}

func (f *fields) readTools(o *native.Options) error {
	choice := "auto"
	if name := nameOf(f.ToolChoice); name != "" {
		// llama.cpp's grammars allow every tool that the prompt shows, so the prompt shows only this one.
		f.Tools = slices.DeleteFunc(f.Tools, func(tool json.RawMessage) bool { return nameOf(tool) != name })
		if len(f.Tools) == 0 {
			return fmt.Errorf("tool_choice: no tool is named %.64q", name)
		}
		choice, f.ParallelCalls = "required", new(false)
	} else if f.ToolChoice != nil && (json.Unmarshal(f.ToolChoice, &choice) != nil || !slices.Contains([]string{"auto", "none", "required"}, choice)) {
		return errors.New(`tool_choice: want "auto", "none", "required" or a function`)
	}
	switch {
	case len(f.Tools) == 0 && choice == "required":
		return errors.New("tool_choice: there are no tools")
	case len(f.Tools) == 0, o.Schema != nil && choice == "none":
		return nil
	case o.Schema != nil:
		return errors.New(`response_format: it cannot be combined with tools, unless tool_choice is "none"`)
	}
	o.Tools, o.ToolChoice, o.ParallelCalls = f.Tools, choice, f.ParallelCalls == nil || *f.ParallelCalls
	return nil
}
