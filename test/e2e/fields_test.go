package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
)

// longCall makes the fake model spend some 450 tokens, or nine seconds, on the arguments of one call.
var longCall = map[string]any{
	"tools": json.RawMessage(`[{"type":"function","function":{"name":"note","parameters":` +
		`{"type":"object","properties":{"lines":{"type":"array","minItems":40,"items":{"type":"string"}}}}}}]`),
	"logprobs": true, "top_logprobs": 3, "reasoning_effort": "low", "presence_penalty": 0.5,
}

// inArguments is a number of tokens that ends within those arguments.
const inArguments = 20

// killInTurn kills a busy last stage, and later a busy gateway. read takes some more tokens.
func killInTurn(r *rig, read func(tokens int)) {
	read(inArguments)
	r.kill(r.busy(stages - 1).Name)
	read(100) // more than can have been on their way
	r.kill(r.busyGateway().Name)
}

func TestAToolCallKeepsItsBytesThroughTheLossOfAStageAndAGateway(t *testing.T) {
	for _, standby := range []string{"always", "never"} {
		t.Run("standby "+standby, func(t *testing.T) {
			r := newRig(t, shape{gateways: 2, gatewayFlags: []string{"--standby=" + standby}})
			proxy := background(t, append([]string{"proxy", "--http=127.0.0.1:0", "--log-level=debug"}, r.cluster.URLs()...)...)
			proxy.awaitOutput("a gateway answers")
			url := regexp.MustCompile(`base_url=(\S+)`).FindStringSubmatch(proxy.output())[1]
			fields, err := json.Marshal(longCall)
			must(t, err)
			body := fmt.Sprintf(`{"model":"fake","messages":[{"role":"user","content":"Hi"}],"stream":true,%s`, fields[1:])

			want := rawStream(t, r.cluster.URLs()[0], body, func(func(int)) {})
			r.awaitIdle()
			got := rawStream(t, strings.TrimSuffix(url, "/v1"), body, func(read func(int)) { killInTurn(r, read) })
			if got != want || !strings.Contains(got, `"finish_reason":"tool_calls"`) {
				t.Errorf("got\n%s\nwant\n%s", got, want)
			}
			proxy.awaitOutput("resumed a stream")
		})
	}
}

// rawStream returns a chat's bytes, without its id and its time.
func rawStream(t *testing.T, url, body string, during func(read func(tokens int))) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/chat/completions", strings.NewReader(body))
	must(t, err)
	reply, err := http.DefaultClient.Do(request)
	must(t, err)
	defer reply.Body.Close()
	var all strings.Builder
	lines := bufio.NewReader(io.TeeReader(reply.Body, &all))
	during(func(tokens int) {
		for range 2 * tokens {
			_, err := lines.ReadString('\n')
			must(t, err)
		}
	})
	_, err = io.Copy(io.Discard, lines)
	must(t, err)
	created := regexp.MustCompile(`"created":\d+`).FindString(all.String())
	return strings.NewReplacer(reply.Header.Get("X-Request-Id"), "", created, "").Replace(all.String())
}

// chatReply is all that the Go client gives.
type chatReply struct {
	model.ChatMessage
	logprobs []client.Logprob
	finish   string
}

func readChat(t *testing.T, c *client.Client, request client.Request, during func(read func(tokens int))) (reply chatReply, resumes int) {
	t.Helper()
	stream, err := c.Generate(t.Context(), request)
	must(t, err)
	defer stream.Close()
	read := func(tokens int) {
		for ; tokens > 0 && stream.Next(); tokens-- {
			reply.Content, reply.Reasoning = reply.Content+stream.Text(), reply.Reasoning+stream.Reasoning()
			reply.ToolCalls = stream.AppendToolCalls(reply.ToolCalls)
			if logprob, ok := stream.Logprob(); ok {
				reply.logprobs = append(reply.logprobs, logprob)
			}
		}
	}
	during(read)
	read(endless)
	must(t, stream.Err())
	for i := range reply.ToolCalls {
		reply.ToolCalls[i].ID = strings.Replace(reply.ToolCalls[i].ID, strings.TrimPrefix(stream.ID(), "chatcmpl-"), "", 1)
	}
	reply.Role, reply.finish = "assistant", stream.FinishReason()
	return reply, stream.Resumes()
}

func TestTheGoClientKeepsAToolCallThroughTheLossOfAStageAndAGateway(t *testing.T) {
	r := newRig(t, shape{gateways: 2})
	c := newClient(t, r.cluster.URLs(), expectations{})
	request := client.Request{Model: "fake", Messages: []model.Message{{Role: "user", Content: "Hi"}}, Fields: longCall}
	undisturbed := func(func(int)) {}
	want, _ := readChat(t, c, request, undisturbed)
	if len(want.ToolCalls) != 1 || !json.Valid([]byte(want.ToolCalls[0].Arguments)) || want.Reasoning == "" || len(want.logprobs[0].Top) != 3 {
		t.Fatalf("got %+v", want)
	}
	r.awaitIdle()
	got, resumes := readChat(t, c, request, func(read func(int)) { killInTurn(r, read) })
	if !reflect.DeepEqual(got, want) || resumes == 0 {
		t.Errorf("after %d resumes got %+v, want %+v", resumes, got, want)
	}

	request.Chat = []model.ChatMessage{got.ChatMessage, {Message: model.Message{Role: "tool", Content: "Noted"}, ToolCallID: got.ToolCalls[0].ID}}
	if next, _ := readChat(t, c, request, undisturbed); next.Content == "" || next.finish != "stop" {
		t.Errorf("after the tool's result got %+v", next)
	}
	older, _ := readChat(t, c, client.Request{Model: "fake", Prompt: "Hi", Fields: map[string]any{"logprobs": 2}}, undisturbed)
	if first := older.logprobs[0]; len(older.logprobs) != 16 || len(first.Top) != 2 || first.Top[0].Token != first.Token {
		t.Errorf("a completion has the log-probabilities %+v", older.logprobs)
	}
}
