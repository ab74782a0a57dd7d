package sdk

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/shared"
)

func toolParams() openai.ChatCompletionNewParams {
	params := chatParams()
	params.Tools = []openai.ChatCompletionToolUnionParam{openai.ChatCompletionFunctionTool(shared.FunctionDefinitionParam{
		Name: "weather", Parameters: shared.FunctionParameters{"type": "object", "properties": map[string]any{"town": map[string]string{"type": "string"}}},
	})}
	params.ResponseFormat.OfJSONObject = &shared.ResponseFormatJSONObjectParam{}
	params.Logprobs, params.TopLogprobs, params.FrequencyPenalty = openai.Bool(true), openai.Int(2), openai.Float(0.5)
	params.ReasoningEffort = shared.ReasoningEffortLow
	return params
}

// choiceOf also returns the arguments of each call that the SDK saw finish in a stream.
func choiceOf(c *cluster, params openai.ChatCompletionNewParams, streamed bool) (choice openai.ChatCompletionChoice, finished []string) {
	if !streamed {
		reply, err := c.Chat.Completions.New(c.t.Context(), params)
		if err != nil {
			c.t.Fatal(err)
		}
		return reply.Choices[0], nil
	}
	stream := c.Chat.Completions.NewStreaming(c.t.Context(), params)
	defer stream.Close()
	var whole openai.ChatCompletionAccumulator
	for stream.Next() {
		whole.AddChunk(stream.Current())
		if call, ok := whole.JustFinishedToolCall(); ok {
			finished = append(finished, call.Arguments)
		}
	}
	if err := stream.Err(); err != nil {
		c.t.Fatal(err)
	}
	return whole.Choices[0], finished
}

func TestAToolIsCalledAndItsResultAnswered(t *testing.T) {
	t.Parallel()
	direct := up(t, 1, 2)
	gateways, _ := direct.status()
	outcomes := map[string]bool{}
	for _, c := range []*cluster{direct, direct.proxy(gateways[0], gateways[1])} {
		for _, streamed := range []bool{false, true} {
			params := toolParams()
			first, finished := choiceOf(c, params, streamed)
			if first.FinishReason != "tool_calls" || len(first.Message.ToolCalls) != 1 || len(first.Logprobs.Content[0].TopLogprobs) != 2 {
				t.Fatalf("got %+v", first)
			}
			call := first.Message.ToolCalls[0]
			if !json.Valid([]byte(call.Function.Arguments)) || streamed && (len(finished) != 1 || finished[0] != call.Function.Arguments) {
				t.Errorf("got the arguments %s, and saw %q finish", call.Function.Arguments, finished)
			}
			params.Messages = append(params.Messages, first.Message.ToParam(), openai.ToolMessage("Rain", call.ID))
			second, _ := choiceOf(c, params, streamed)
			if second.FinishReason != "stop" || !json.Valid([]byte(second.Message.Content)) {
				t.Errorf("after the result got %+v", second)
			}
			outcomes[fmt.Sprint(call.Function.Name, call.Function.Arguments, len(first.Logprobs.Content), second.Message.Content)] = true
		}
	}
	if len(outcomes) != 1 {
		t.Errorf("the answers differ: %v", outcomes)
	}
}
