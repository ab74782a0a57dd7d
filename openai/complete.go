package openai

import (
	"context"
	"errors"
	"io"
	"net/http"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// completion is one request's generation, on its way to the client.
type completion struct {
	*request
	generation *baton.Stream
	speller    speller
	reply      reply
	count      int // tokens so far, the seen ones included
}

// complete answers a completion or chat request. It returns an error only if it has sent nothing.
func (s *Server) complete(w http.ResponseWriter, r *http.Request, client string, chat bool) error {
	if err := requireMethod(w, r, http.MethodPost); err != nil {
		return err
	}
	c := &completion{}
	err := s.bodies.read(w, r, func(body []byte) (err error) {
		c.request, err = parseRequest(body, chat, s.spec, s.tokenizer)
		return err
	})
	if err != nil {
		return err
	}
	c.Client, c.Cursor = client, r.Header.Get("Last-Event-ID")
	c.speller = speller{tokenizer: s.tokenizer, stops: c.stops}
	if err := c.catchUp(); err != nil {
		return err
	}
	if c.generation, err = s.gateway.Generate(r.Context(), c.Request); err != nil {
		return err
	}
	defer c.generation.Close()
	c.reply = newReply(c.request, s.spec.Name, c.generation.ID(), c.generation.Created())
	w.Header().Set("X-Request-Id", c.generation.ID())
	if c.stream {
		sendStream(r.Context(), w, c, s.writers)
		return nil
	}
	return c.sendWhole(r.Context(), w)
}

// catchUp brings a resumed request to where its last stream was cut.
func (c *completion) catchUp() error {
	if len(c.Seen) > 0 && c.Cursor == "" {
		return badField("seen_token_ids", "invalid_value", "needs the cursor of its last token in the Last-Event-ID header")
	}
	if len(c.Seen) == 0 && c.Cursor != "" {
		return badField("seen_token_ids", "missing_required_parameter", "is required with the Last-Event-ID header")
	}
	for _, token := range c.Seen {
		if c.speller.stopped {
			return badField("seen_token_ids", "invalid_value", "goes on past a stop string")
		}
		c.spell(token)
	}
	if c.speller.stopped {
		c.MaxTokens = c.count // only the ending is left, so nothing need run
	}
	return nil
}

// spell counts a token and returns the text that it releases.
func (c *completion) spell(token model.Token) []byte {
	c.count++
	return c.speller.next(token, c.count == c.MaxTokens)
}

// advance passes each new token to emit, up to a stop string. It returns the finish reason once
// there is one, or the failure.
func (c *completion) advance(emit func(model.Token, []byte)) (finish string, err error) {
	tokens, err := c.generation.Take()
	for _, token := range tokens {
		if emit(token, c.spell(token)); c.speller.stopped {
			break
		}
	}
	switch {
	case c.speller.stopped:
		return "stop", nil
	case !errors.Is(err, io.EOF):
		return "", err
	case c.generation.HitEndOfText():
		return "stop", nil
	}
	return "length", nil
}

// sendWhole answers a request that is not streamed.
func (c *completion) sendWhole(ctx context.Context, w http.ResponseWriter) error {
	var text []byte
	var tokens []model.Token
	collect := func(token model.Token, released []byte) {
		tokens, text = append(tokens, token), append(text, released...)
	}
	for {
		finish, err := c.advance(collect)
		if err != nil {
			return failure(err)
		}
		if finish != "" {
			c.generation.Complete() // after a stop string it is still running, and the write may block
			writeJSON(w, http.StatusOK, c.reply.appendChoice(nil, append(text, c.speller.held()...), tokens, finish, c.count))
			return nil
		}
		select {
		case <-c.generation.Ready():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
