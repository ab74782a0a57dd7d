// Package usage keeps, on disk, what each request is to be billed for, and sums it up.
//
// A line holds a request's totals so far, and never an increment. So a request's usage is its
// furthest line. A line that is written or copied twice changes no sum, and one that a crash loses
// is made good by the line of the resume.
//
// A gateway appends a line as each request leaves it, and keeps a snapshot of the running ones for
// the case of its crash (log.go, files.go). sum.go and read.go read both kinds of file alike.
package usage

import (
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"fernhollow.example/baton/openai"
)

// version rises with a change that an older reader would get wrong. A new field is none.
const version = 1

// Outcomes besides those of package openai.
const (
	// running is that of a snapshot's lines.
	running openai.Outcome = "running"
	// dropped marks a line that stands for no request, but counts lines that found no room.
	dropped openai.Outcome = "dropped"
)

// line is the stored format. V must stay first, since readers find a line's start by it.
type line struct {
	V              int            `json:"v"`
	ID             string         `json:"id"`
	RequestID      string         `json:"request_id,omitempty"`
	Accepted       time.Time      `json:"accepted"`
	Key            string         `json:"key"`
	KeyUnknown     bool           `json:"key_unknown,omitzero"`
	Tier           string         `json:"tier"`
	Model          string         `json:"model"`
	ModelVersion   string         `json:"model_version"`
	PromptTokens   uint32         `json:"prompt_tokens"`
	CachedTokens   uint32         `json:"cached_tokens"`
	OutputTokens   uint32         `json:"output_tokens"`
	ComputedTokens uint32         `json:"computed_tokens,omitzero"`
	Outcome        openai.Outcome `json:"outcome"`
	Lines          uint32         `json:"lines,omitzero"`
}

func lineOf(u openai.Usage, outcome openai.Outcome) line {
	return line{
		V: version, ID: u.ID, RequestID: u.RequestID, Accepted: u.Accepted.UTC(), Key: u.KeyName, Tier: u.Tier.String(),
		KeyUnknown: u.KeyUnknown, Model: u.Model, ModelVersion: u.ModelVersion,
		PromptTokens: uint32(u.PromptTokens), CachedTokens: uint32(u.CachedTokens), OutputTokens: uint32(u.OutputTokens), Outcome: outcome,
		ComputedTokens: uint32(u.ComputedTokens),
	}
}

func (l *line) appendTo(dst []byte) []byte {
	encoded, _ := json.Marshal(l, jsontext.AllowInvalidUTF8(true)) // plain fields cannot fail
	return append(append(dst, encoded...), '\n')
}
