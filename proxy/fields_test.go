package proxy

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestTheModelsFieldsSurviveEveryCut(t *testing.T) {
	const (
		tool     = `{"type":"function","function":{"name":"f","parameters":{"properties":{"n":{"type":"integer"}}}}}`
		tools    = `"max_tokens":40,"tools":[` + tool + `,` + tool + `]`
		logprobs = `"logprobs":true,"top_logprobs":2`
	)
	for name, c := range map[string]struct{ members, want string }{
		"two calls":          {messages + "," + tools + "," + logprobs + `,"reasoning_effort":"minimal"`, `"finish_reason":"tool_calls"`},
		"half a call":        {messages + "," + tools + `,"max_tokens":3`, `"name":"f"`},
		"a format":           {messages + `,"max_tokens":40,"response_format":{"type":"json_object"}`, `"finish_reason":"stop"`},
		"reasoning":          {messages + `,"chat_template_kwargs":{"enable_thinking":true}`, `"reasoning_content":" `},
		"a chat's logprobs":  {messages + "," + logprobs + `,"stop":"x"`, `"bytes":[32,`},
		"the older logprobs": {prompt + `,"logprobs":2,"min_p":0.1`, `18]}`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigKeeping(t, -1) // or cached_tokens would depend on how soon a request follows the last
			for _, form := range []string{`"stream":false`, `"stream":true,"resumable":true`} {
				if got := r.wantSameAtEveryCut(ask(c.members, form)); !strings.Contains(got.body, c.want) {
					t.Errorf("got %s\nwant %s in it", got, c.want)
				}
			}
		})
	}
}

func TestAnEndingWithHeldTextIsTheGateways(t *testing.T) {
	const chat = messages + `,"max_tokens":4,"reasoning_effort":"minimal"`
	r := newRigKeeping(t, -1)
	var whole struct {
		Choices [1]struct{ Message struct{ Content string } }
	}
	if err := json.Unmarshal([]byte(r.through(ask(chat)).body), &whole); err != nil {
		t.Fatal(err)
	}
	text := whole.Choices[0].Message.Content
	got := r.wantSameAtEveryCut(ask(chat, `"stream":true,"return_token_ids":true`, `"stop":"`+text+`!"`))
	if !strings.Contains(got.body, `"content":"`+text+`"`) || !strings.Contains(got.body, `"delta":{},`) {
		t.Errorf("got %s", got)
	}
}
