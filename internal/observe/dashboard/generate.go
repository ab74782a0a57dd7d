package dashboard

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"fernhollow.example/baton"
)

const maxPromptBytes = 1 << 20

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
func (d *dashboard) serveGeneration(w http.ResponseWriter, r *http.Request) {
	var asked struct {
		Prompt    string `json:"prompt"`
		MaxTokens int    `json:"maxTokens"`
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxPromptBytes)).Decode(&asked); err != nil {
		http.Error(w, "unreadable request: "+err.Error(), http.StatusBadRequest)
		return
	}
	stream, err := d.Gateway.Generate(r.Context(), baton.Request{Prompt: d.Tokenizer.Encode(asked.Prompt), MaxTokens: asked.MaxTokens})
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
		for _, token := range tokens {
			line.Text = d.Tokenizer.AppendText(line.Text, token)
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
