package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernhollow.example/baton/gguf/internal/native"
	"fernhollow.example/baton/model"
)

// prompts hands out parts of a text, and none twice, so that no server finds one in its cache.
type prompts struct {
	model  *native.Model
	unused []model.Token
	seed   int // the last one given
}

// readPrompts begins some percentage of the way into a folder's Markdown files.
func readPrompts(m *native.Model, folder string, skip int) (*prompts, error) {
	files, err := filepath.Glob(filepath.Join(folder, "*.md"))
	var all []model.Token
	for _, file := range files {
		text, readErr := os.ReadFile(file)
		tokens, encodeErr := m.Encode(strings.Join(strings.Fields(string(text)), " "))
		all, err = append(all, tokens...), errors.Join(err, readErr, encodeErr)
	}
	if err == nil && len(all) < 10000 {
		err = fmt.Errorf("%s has only %d tokens of Markdown", folder, len(all))
	}
	start := len(all) * (skip % 100) / 100
	return &prompts{model: m, unused: slices.Concat(all[start:], all[:start])}, err
}

func (p *prompts) next(l load) (requests []request, err error) {
	for range l.streams {
		r := request{
			Model: modelName, Prompt: slices.Clone(p.unused[:l.prompt]), MaxTokens: l.reply, IgnoreEOS: true, Stream: true,
			Options: map[string]bool{"include_usage": true},
		}
		p.unused = append(p.unused[l.prompt:], r.Prompt[1:]...) // if it comes round again, it is cut elsewhere
		switch l.task {
		case quotes:
			const start = 24 // a model goes on copying once it has begun
			copy(r.Prompt[l.prompt-start:], r.Prompt)
		case edits:
			if r.Prompt, err = p.askToEdit(r.Prompt); err != nil {
				return nil, err
			}
		case invents:
			p.seed++
			r.Temperature, r.Seed = 1, p.seed
		case continues:
		}
		requests = append(requests, r)
	}
	return requests, nil
}

func (p *prompts) askToEdit(tokens []model.Token) ([]model.Token, error) {
	text := []byte("Correct the spelling and grammar of this text, and change nothing else:\n\n")
	for _, token := range tokens {
		text = append(text, p.model.Piece(token, false)...)
	}
	messages, err := json.Marshal([]map[string]string{{"role": "user", "content": string(text)}})
	if err != nil {
		return nil, err
	}
	return p.model.EncodeChat(messages, &native.Options{})
}
