package sdk

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/openai/openai-go/v3"
)

// tokens is enough for a request to last about four seconds.
const tokens = 250

// answer is what must be the same with and without a fault.
type answer struct {
	text, finish string
	tokens       int64
}

type outcome struct {
	answer
	err error
}

type call func(context.Context, *cluster) (answer, error)

var calls = map[string]call{
	"completion":          completion,
	"streamed completion": streamedCompletion,
	"chat":                chat,
	"streamed chat":       streamedChat,
}

var withUsage = openai.ChatCompletionStreamOptionsParam{IncludeUsage: openai.Bool(true)}

// The prompt is the chat's template, so all four calls have one answer.
func completionParams() openai.CompletionNewParams {
	return openai.CompletionNewParams{
		Model:     "fake",
		Prompt:    openai.CompletionNewParamsPromptUnion{OfString: openai.String("user: Hello\nassistant:")},
		MaxTokens: openai.Int(tokens),
	}
}

func chatParams() openai.ChatCompletionNewParams {
	return openai.ChatCompletionNewParams{
		Model:               "fake",
		Messages:            []openai.ChatCompletionMessageParamUnion{openai.UserMessage("Hello")},
		MaxCompletionTokens: openai.Int(tokens),
	}
}

func completion(ctx context.Context, c *cluster) (answer, error) {
	reply, err := c.Completions.New(ctx, completionParams())
	if err != nil {
		return answer{}, err
	}
	return answer{reply.Choices[0].Text, string(reply.Choices[0].FinishReason), reply.Usage.CompletionTokens}, nil
}

func streamedCompletion(ctx context.Context, c *cluster) (a answer, err error) {
	params := completionParams()
	params.StreamOptions = withUsage
	stream := c.Completions.NewStreaming(ctx, params)
	defer stream.Close()
	for stream.Next() {
		a.tokens = stream.Current().Usage.CompletionTokens
		for _, choice := range stream.Current().Choices {
			a.text, a.finish = a.text+choice.Text, string(choice.FinishReason)
		}
	}
	return a, stream.Err()
}

func chatAnswer(reply *openai.ChatCompletion) (answer, error) {
	if len(reply.Choices) != 1 || reply.Choices[0].Message.Role != "assistant" {
		return answer{}, errors.New("want one choice, from the assistant")
	}
	return answer{reply.Choices[0].Message.Content, reply.Choices[0].FinishReason, reply.Usage.CompletionTokens}, nil
}

func chat(ctx context.Context, c *cluster) (answer, error) {
	reply, err := c.Chat.Completions.New(ctx, chatParams())
	if err != nil {
		return answer{}, err
	}
	return chatAnswer(reply)
}

func streamedChat(ctx context.Context, c *cluster) (answer, error) {
	params := chatParams()
	params.StreamOptions = withUsage
	stream := c.Chat.Completions.NewStreaming(ctx, params)
	defer stream.Close()
	var whole openai.ChatCompletionAccumulator
	for stream.Next() {
		if !whole.AddChunk(stream.Current()) {
			return answer{}, errors.New("the accumulator refused a chunk")
		}
	}
	if err := stream.Err(); err != nil {
		return answer{}, err
	}
	return chatAnswer(&whole.ChatCompletion)
}

// start makes a call in the background.
func (c *cluster) start(call call) <-chan outcome {
	done := make(chan outcome, 1)
	go func() {
		a, err := call(c.t.Context(), c)
		done <- outcome{a, err}
	}()
	return done
}

func (c *cluster) startAll() map[string]<-chan outcome {
	running := map[string]<-chan outcome{}
	for name, call := range calls {
		running[name] = c.start(call)
	}
	return running
}

func TestAnswersSurviveAKill(t *testing.T) {
	t.Parallel()
	c := up(t, len(calls)+1, 1)
	models, err := c.Models.List(t.Context())
	if err != nil || len(models.Data) != 1 || models.Data[0].ID != "fake" {
		t.Fatalf("models: %+v, %v", models, err)
	}
	want, err := completion(t.Context(), c)
	if err != nil || want.tokens != tokens || len(want.text) != 6*tokens || want.finish != "length" {
		t.Fatalf("clean run: %+v, %v", want, err)
	}
	for name, call := range calls {
		c.await("the last request to leave the status", func() bool {
			_, stages := c.status()
			live := 0
			for _, stage := range stages {
				live += stage.Live
			}
			return len(stages) > 0 && live == 0
		})
		done := c.start(call)
		c.signal(c.busyStage(1), syscall.SIGKILL)
		if len(done) > 0 {
			t.Errorf("%s ended before the kill", name)
		}
		if got := <-done; got.err != nil || got.answer != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}

func TestLosingTheOnlyReplicaIsAnError(t *testing.T) {
	t.Parallel()
	c := up(t, 1, 1)
	running := c.startAll()
	c.signal(c.busyStage(len(calls)), syscall.SIGKILL)

	c.await("refusals", func() bool { return c.ready() == http.StatusServiceUnavailable })
	for name, done := range c.startAll() {
		err := (<-done).err
		refusal, ok := errors.AsType[*openai.Error](err)
		if !ok || refusal.StatusCode != http.StatusServiceUnavailable || refusal.Code != "no_live_stage" ||
			refusal.Response.Header.Get("Retry-After") == "" {
			t.Errorf("new %s: got %v, want a 503 no_live_stage with Retry-After", name, err)
		}
	}
	for name, done := range running {
		err := (<-done).err
		if status, ok := errors.AsType[*openai.Error](err); ok {
			err = errors.New(status.Type)
		}
		if err == nil || !strings.Contains(err.Error(), "server_error") {
			t.Errorf("accepted %s: got %v, want the gateway's error", name, err)
		}
	}
}

func TestLosingTheGatewayIsAnError(t *testing.T) {
	t.Parallel()
	c := up(t, 1, 1)
	gateways, _ := c.status()
	running := c.startAll()
	c.busyStage(len(calls))
	c.signal(gateways[0], syscall.SIGKILL)
	for name, done := range running {
		if got := <-done; got.err == nil {
			t.Errorf("%s was taken for a success: %+v", name, got)
		}
	}
}

func TestTheProxyHidesAFreezeAndAKillOfGateways(t *testing.T) {
	t.Parallel()
	c := up(t, 1, 3, "--step-delay", "20ms")
	gateways, _ := c.status()
	a, b := gateways[0], gateways[1]
	t.Cleanup(func() { _, _ = syscall.Kill(a.Pid, syscall.SIGCONT), syscall.Kill(b.Pid, syscall.SIGCONT) })
	clean := c.at(gateways[2].URL).start(completion)
	running := c.proxy(a, b).startAll()

	// Whichever gateway a call starts at, it meets a freeze and then the kill.
	for _, pair := range [][2]process{{a, b}, {b, a}} {
		frozen, other := pair[0], pair[1]
		c.signal(frozen, syscall.SIGSTOP)
		c.awaitLive(other, len(calls))
		c.signal(frozen, syscall.SIGCONT)
		c.awaitLive(frozen, 0)
	}
	c.signal(a, syscall.SIGKILL)
	c.awaitLive(b, len(calls))

	want := <-clean
	if want.err != nil || want.tokens != tokens {
		t.Fatalf("clean run: %+v", want)
	}
	for name, done := range running {
		if got := <-done; got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
	}
}
