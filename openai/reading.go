package openai

import (
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"fernhollow.example/baton"
	"fernhollow.example/baton/model"
)

// This file turns a completion's tokens into pieces.

// reader is what a completion needs only if it has a parser or log-probabilities.
type reader struct {
	spec   *model.Spec
	parser model.Parser // nil for plain text
	sorter sorter
	offset int // see [score]
	// during, if set, runs each call of the parser.
	during func(call func())
}

func (c *completion) openReader(spec *model.Spec, tokenizer model.Tokenizer) error {
	c.speller = speller{tokenizer: tokenizer, stops: c.stops}
	var parser model.Parser
	if interpreter, ok := tokenizer.(model.Interpreter); ok && c.chat {
		var err error
		parser, err = interpreter.NewParser(c.Prompt, c.Sampling.Fields)
		if err != nil {
			return refusalOf(err, "messages", spec)
		}
	}
	if parser != nil || c.logprobs {
		c.reader = &reader{spec: spec, parser: parser, sorter: sorter{text: &c.speller, ignoresEnd: c.IgnoreEndOfText}}
	}
	return nil
}

// parsedFields are those that ask for a parser.
var parsedFields = []string{"tools", "response_format", "reasoning_effort", "chat_template_kwargs"}

// format is what a cursor must cover, beside the request, for the text to go on rightly. A parser that no
// field asked for is the model's own choice, which may differ between versions with the same settings.
func (c *completion) format(spelling string, parsed bool) string {
	format := fmt.Sprintf("%q %s", c.stops, spelling)
	if parsed && c.Sampling.Fields.Only(parsedFields) == "" {
		format += " parsed"
	}
	return format
}

// readSeen brings a completion to where its last stream was cut, if it had one.
func (c *completion) readSeen() error {
	if len(c.Seen) > 0 && c.Cursor == "" {
		return badField("seen_token_ids", "invalid_value", "needs the cursor of its last token in the Last-Event-ID header")
	}
	if c.packed && c.Cursor == "" {
		return badField(packedField, "invalid_value", "needs a cursor in the Last-Event-ID header")
	}
	err := c.read(c.Seen, func(model.Token, piece) {})
	switch {
	case tokenizerFailed(err):
		return err
	case err != nil:
		return badField("seen_token_ids", "invalid_value", "cannot be read: %.500s", err.Error())
	case c.count < len(c.Seen):
		return badField("seen_token_ids", "invalid_value", "goes on past a stop string or the reply's end")
	}
	c.Ended = c.stopped()
	return nil
}

func (c *completion) stopReading() {
	if c.parses() {
		c.reader.parser.Close()
	}
}

// parses reports whether reading may block, since a parser may be in another process.
func (c *completion) parses() bool { return c.reader != nil && c.reader.parser != nil }

func (c *completion) stopped() bool { return c.atStopToken || c.stoppedByText() }

func (c *completion) stoppedByText() bool {
	return c.speller.stopped || c.reader != nil && c.reader.sorter.ended
}

// advance passes each new token to emit, up to a number. It returns the finish reason once there is one, with the
// ending's own piece, or the failure.
func (c *completion) advance(most int, emit func(model.Token, piece)) (finish string, last piece, err error) {
	defer func() {
		// The model's code runs here, perhaps in a goroutine that all streams share.
		if cause := recover(); cause != nil {
			finish, last, err = "", piece{}, c.readingFailure(fmt.Errorf("panic: %v", cause))
		}
	}()
	tokens, more, ending := c.generation.TakeUpTo(most)
	c.hasMore = more
	if err := c.read(tokens, emit); err != nil {
		return "", piece{}, c.readingFailure(err)
	}
	if !c.stopped() && !errors.Is(ending, io.EOF) {
		return "", piece{}, ending
	}
	last, err = c.lastPiece()
	switch {
	case err != nil:
		return "", piece{}, c.readingFailure(err)
	case !c.stopped() && !c.generation.HitEndOfText():
		return "length", last, nil
	case c.reader != nil && c.reader.sorter.calls > 0:
		return "tool_calls", last, nil
	}
	return "stop", last, nil
}

func (c *completion) readingFailure(err error) error {
	if c.Resumable && errors.Is(err, model.ErrEngineLost) {
		return baton.ErrCutOff // another gateway has a parser
	}
	return fmt.Errorf("the model's reply cannot be read: %w", err)
}

// read counts tokens and passes their pieces to emit, until the reply has stopped.
func (c *completion) read(tokens []model.Token, emit func(model.Token, piece)) error {
	if c.stopped() {
		return nil
	}
	tokens, c.atStopToken = c.untilStopToken(tokens)
	if c.reader != nil {
		return c.readInDetail(tokens, emit)
	}
	for _, token := range tokens {
		if c.speller.stopped {
			break
		}
		emit(token, c.spell(token))
	}
	return nil
}

func (c *completion) spell(token model.Token) piece {
	c.count++
	return piece{text: c.speller.next(token, c.count == c.MaxTokens)}
}

func (c *completion) readInDetail(tokens []model.Token, emit func(model.Token, piece)) error {
	deltas, err := c.parse(tokens)
	for i := 0; err == nil && i < len(tokens) && !c.stoppedByText(); i++ {
		var p piece
		if c.parses() {
			c.count++
			p, err = c.reader.sorter.sort(deltas[i])
		} else {
			p = c.spell(tokens[i])
			p.more = new(details)
		}
		if err == nil && c.logprobs {
			p.more.scores, err = c.score(tokens[i])
		}
		if err == nil {
			emit(tokens[i], p)
		}
	}
	return err
}

func (r *reader) call(parse func()) {
	if r.during == nil {
		parse()
	} else {
		r.during(parse)
	}
}

func (c *completion) parse(tokens []model.Token) (deltas [][]model.Delta, err error) {
	if !c.parses() || len(tokens) == 0 {
		return nil, nil
	}
	c.reader.call(func() { deltas, err = c.reader.parser.Parse(tokens) })
	if err == nil && len(deltas) != len(tokens) {
		err = fmt.Errorf("the parser answered for %d of %d tokens", len(deltas), len(tokens))
	}
	return deltas, err
}

// score reads the note of the latest token. One that was seen before a resume has none.
func (c *completion) score(token model.Token) ([]score, error) {
	offset := c.reader.offset
	for _, b := range c.speller.tokenizer.AppendText(nil, token) {
		if utf8.RuneStart(b) {
			c.reader.offset++
		}
	}
	if c.count <= len(c.Seen) {
		return nil, nil
	}
	all, err := c.reader.spec.Logprobs(token, c.generation.Note(c.count-1))
	if err != nil {
		return nil, err
	}
	return []score{{Logprob: all[0], top: all[1:min(len(all), 1+c.topLogprobs)], offset: offset}}, nil
}

// lastPiece returns what was still held back.
func (c *completion) lastPiece() (last piece, err error) {
	if c.reader == nil {
		return piece{text: c.speller.held()}, nil
	}
	var deltas []model.Delta
	if c.parses() && !c.stoppedByText() { // or else the parser may have had later tokens, by chance
		c.reader.call(func() { deltas, err = c.reader.parser.Flush() })
		if err != nil {
			return piece{}, err
		}
	}
	c.reader.sorter.inCall = false
	last, err = c.reader.sorter.sort(deltas)
	c.reader.sorter.release(&last)
	return last, err
}
