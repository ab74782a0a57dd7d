package dashboard

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/model"
)

// progress is one line of the answer to /live/generate. The last has Done or Error.
type progress struct {
	ID    string   `json:"id"`
	Route []string `json:"route"`
	// Text is bytes, because a token may end within a character.
	Text   []byte `json:"text,omitempty"`
	Tokens int    `json:"tokens"`
	Done   bool   `json:"done,omitempty"`
	Error  string `json:"error,omitempty"`
}

// serveGeneration runs a prompt. Unlike the public API, it tells the route.
func (d *Dashboard) serveGeneration(w http.ResponseWriter, r *http.Request) {
	var asked struct {
		Prompt    string `json:"prompt"`
		MaxTokens int    `json:"maxTokens"`
	}
	if !readJSON(w, r, &asked) {
		return
	}
	prompt, err := model.Encode(d.config.Tokenizer, asked.Prompt)
	if err != nil {
		http.Error(w, "the tokenizer failed: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	stream, err := d.config.Gateway.Generate(r.Context(), baton.Request{Prompt: prompt, MaxTokens: asked.MaxTokens})
	if errors.Is(err, baton.ErrInvalidRequest) {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	} else if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	defer stream.Close()

	w.Header().Set("Content-Type", "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no")
	line := progress{ID: "cmpl-" + stream.ID()}
	for {
		tokens, err := stream.Take()
		line.Route, line.Text, line.Tokens, line.Done = stream.Route(), line.Text[:0], line.Tokens+len(tokens), errors.Is(err, io.EOF)
		for stage, name := range line.Route {
			line.Route[stage] = roster.PublicName(name)
		}
		for _, token := range tokens {
			line.Text = d.config.Tokenizer.AppendText(line.Text, token)
		}
		if err != nil && !line.Done {
			line.Error = err.Error()
		}
		if errors.Join(json.NewEncoder(w).Encode(line), http.NewResponseController(w).Flush(), err) != nil {
			return
		}
		<-stream.Ready()
	}
}
