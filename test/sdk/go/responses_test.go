package sdk

import (
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/responses"
)

func TestAResponseHasTheSameTextStreamedOrWhole(t *testing.T) {
	t.Parallel()
	c := up(t, 1, 1)
	params := responses.ResponseNewParams{
		Model: "fake", Input: responses.ResponseNewParamsInputUnion{OfString: openai.String("Hello")}, MaxOutputTokens: openai.Int(20),
	}
	whole, err := c.Responses.New(t.Context(), params)
	if err != nil {
		t.Fatal(err)
	}
	stream := c.Responses.NewStreaming(t.Context(), params)
	defer stream.Close()
	var text, last string
	for stream.Next() {
		text, last = text+stream.Current().Delta, stream.Current().Type
	}
	if stream.Err() != nil || text == "" || text != whole.OutputText() || last != "response.incomplete" || whole.Usage.OutputTokens != 20 {
		t.Errorf("got %q, %s and %v, beside %s", text, last, stream.Err(), whole.RawJSON())
	}
}
