package responses

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"fernhollow.example/baton/internal/http/jsonobject"
)

func translate(t *testing.T, more string) (object, *Reply, error) {
	t.Helper()
	request, err := jsonobject.Members([]byte(`{"model":"m","input":"Hi",` + more + `}`))
	if err != nil {
		t.Fatal(err)
	}
	return Translate(request)
}

func TestARequestBecomesAChat(t *testing.T) {
	chat, _, err := translate(t, `"instructions":"Be <b>","max_output_tokens":9,"store":true,"background":false,"conversation":null,
		"include":["reasoning.encrypted_content"],"reasoning":{"effort":"low","summary":"auto"},
		"text":{"format":{"type":"json_schema","name":"s","schema":{"z":1,"a":2}}},
		"tools":[{"type":"function","name":"f","description":"d","parameters":{}}],"tool_choice":{"type":"function","name":"f"},
		"input":[{"role":"user","content":[{"type":"input_text","text":"H"},{"type":"input_text","text":"i"}]},
			{"type":"reasoning","id":"rs_1","content":[],"summary":[{"type":"summary_text","text":"Hm"}]},
			{"type":"message","role":"assistant","content":[{"type":"output_text","text":"Wait"}]},
			{"type":"function_call","call_id":"c","name":"f","arguments":"{}"},
			{"type":"function_call_output","call_id":"c","output":"7"}]`)
	const want = `{"max_completion_tokens":9,"messages":[{"role":"system","content":"Be <b>"},{"role":"user","content":"Hi"},` +
		`{"role":"assistant","content":"Wait","reasoning_content":"Hm",` +
		`"tool_calls":[{"id":"c","type":"function","function":{"name":"f","arguments":"{}"}}]},` +
		`{"role":"tool","content":"7","tool_call_id":"c"}],"model":"m","reasoning_effort":"low",` +
		`"response_format":{"type":"json_schema","json_schema":{"name":"s","schema":{"z":1,"a":2}}},` +
		`"stream":true,"stream_options":{"include_usage":true},"tool_choice":{"type":"function","function":{"name":"f"}},` +
		`"tools":[{"type":"function","function":{"name":"f","description":"d","parameters":{}}}]}`
	if got := string(encode(chat)); err != nil || got != want {
		t.Errorf("got %s, %v\nwant %s", got, err, want)
	}
}

func TestWhatCannotBeHonouredIsNamed(t *testing.T) {
	for more, want := range map[string]string{
		`"previous_response_id":"r"`:                   "previous_response_id is not supported",
		`"previousResponseId":"r"`:                     "previousResponseId is not supported",
		`"conversation":"c"`:                           "conversation is not supported",
		`"background":true`:                            "background is not supported",
		`"prompt":{"id":"p"}`:                          "prompt is not supported",
		`"truncation":"auto"`:                          "truncation is not supported",
		`"resumable":true`:                             "resumable is not supported",
		`"top_logprobs":2`:                             "top_logprobs is not supported",
		`"reasoning":{"efort":"low"}`:                  "reasoning.efort is not supported",
		`"include":["message.output_text.logprobs"]`:   "include[0] is",
		`"tools":[{"type":"web_search"}]`:              `tools[0] has type "web_search"`,
		`"tools":[null]`:                               `tools[0] has type ""`,
		`"tool_choice":{"type":"file_search"}`:         "tool_choice must be",
		`"stream":1`:                                   "stream must be",
		`"input":null`:                                 "input is required",
		`"input":[]`:                                   "input is empty",
		`"input":[7]`:                                  "input[0] has a value",
		`"input":[{"id":"m"}]`:                         "input[0] is an item_reference",
		`"input":[{"type":"item_reference","id":"m"}]`: "input[0] is an item_reference",
		`"input":[{"type":"web_search_call"}]`:         `input[0] has type "web_search_call"`,
		`"input":[{"role":"user"}]`:                    "input[0].content must be",
		`"input":[{"role":"user","content":[{"type":"input_image"}]}]`: `input[0].content[0] has type "input_image"`,
	} {
		_, _, err := translate(t, more)
		if _, ok := errors.AsType[*FieldError](err); !ok || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", more, err, want)
		}
	}
}

func delta(inside string) string {
	return `{"id":"chatcmpl-x","choices":[{"delta":{` + inside + `}}]}`
}

// feed returns the names of the events that a stream gets.
func feed(t *testing.T, chunks ...string) (*Reply, string) {
	t.Helper()
	_, reply, err := translate(t, `"stream":true`)
	var events []byte
	for i := 0; err == nil && i < len(chunks); i++ {
		events, err = reply.Append(events, []byte(chunks[i]))
	}
	if err != nil {
		t.Fatal(err)
	}
	return reply, strings.TrimSpace(regexp.MustCompile(`event: (?:response\.)?(\S+)\ndata: .*\n\n`).ReplaceAllString(string(events), "$1 "))
}

func TestTextMayShareAChunkWithTheEndOfACall(t *testing.T) {
	reply, got := feed(t, delta(`"reasoning_content":"Hm"`),
		delta(`"tool_calls":[{"id":"c","function":{"name":"f","arguments":"{"}}]`),
		delta(`"content":"So","tool_calls":[{"function":{"arguments":"}"}}]`),
		`{"choices":[{"finish_reason":"tool_calls"}]}`, `{"choices":[],"usage":{"prompt_tokens":2,"completion_tokens":3}}`, "[DONE]")
	const want = "created in_progress output_item.added reasoning_summary_part.added reasoning_summary_text.delta " +
		"reasoning_summary_text.done reasoning_summary_part.done output_item.done output_item.added function_call_arguments.delta " +
		"output_item.added content_part.added output_text.delta function_call_arguments.delta function_call_arguments.done " +
		"output_item.done output_text.done content_part.done output_item.done completed"
	if got != want {
		t.Errorf("got %s\nwant %s", got, want)
	}
	for _, want := range []string{`"id":"resp_x"`, `"text":"Hm"`, `"arguments":"{}"`, `"text":"So"`, `"reasoning_tokens":1`, `"total_tokens":5`} {
		if whole := string(reply.Whole()); !strings.Contains(whole, want) {
			t.Errorf("got %s\nwant %s in it", whole, want)
		}
	}
}

func TestAFailedChatIsNeverCompleted(t *testing.T) {
	reply, got := feed(t, delta(`"content":""`), `{"error":{"code":"stalled"}}`)
	if events, err := reply.Append(nil, []byte("[DONE]")); got != "created in_progress error" || err == nil || len(events) > 0 {
		t.Errorf("got %s, and then %s and %v", got, events, err)
	}
}

func TestAReplyKeepsLittleOfItsRequest(t *testing.T) {
	blank, zeros := strings.Repeat(" ", 1<<20), strings.Repeat("0", 1<<20)
	_, reply, err := translate(t, `"tools":[{"type":"function","name":"f"}`+blank+`],"tool_choice":{"type":"function",`+blank+`"name":"f"}`)
	if err != nil {
		t.Fatal(err)
	}
	if kept := cap(reply.response.Tools) + cap(reply.response.ToolChoice); kept > 200 {
		t.Errorf("it keeps %d bytes", kept)
	}
	for _, name := range []string{"temperature", "top_p", "max_output_tokens", "parallel_tool_calls"} {
		if _, _, err := translate(t, `"`+name+`":1.`+zeros); err == nil || !strings.HasPrefix(err.Error(), name+" is too long") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestTwoRepliesStayTwoMessages(t *testing.T) {
	const (
		thought = `{"type":"reasoning","summary":[{"type":"summary_text","text":"Hm"}]}`
		call    = `{"type":"function_call","call_id":"c","name":"f"}`
		text    = `{"role":"assistant","content":"a"}`
	)
	for want, items := range map[int][]string{1: {thought, text, call, text, call}, 2: {thought, text, thought, call}, 3: {text, text, text}} {
		chat, _, err := translate(t, `"input":[`+strings.Join(items, ",")+`]`)
		if got := strings.Count(string(chat["messages"]), `"role"`); err != nil || got != want {
			t.Errorf("got %s, %v; want %d messages", chat["messages"], err, want)
		}
	}
}

func TestReasoningTokensIncludeThoseWithNoTextYet(t *testing.T) {
	role, held, thought := delta(`"role":"assistant","content":""`), delta(`"content":""`), delta(`"reasoning_content":"六"`)
	for ending, want := range map[string]int{
		delta(`"content":"7"`) + "\n" + held + "\n" + `{"choices":[{"finish_reason":"stop"}]}`: 5,
		`{"choices":[{"finish_reason":"length"}]}`:                                             6,
	} {
		chunks := append([]string{role, held, held, thought, held, thought, held}, strings.Split(ending, "\n")...)
		reply, _ := feed(t, append(chunks, `{"choices":[],"usage":{}}`, "[DONE]")...)
		if reply.reasoned != want {
			t.Errorf("got %d, want %d", reply.reasoned, want)
		}
	}
}

func TestTheLimitOnMetadataCountsCharacters(t *testing.T) {
	for _, character := range []string{"a", "語", "😀", `\u8a9e`, `\ud83d\ude00`, `\"`, `\u0001`} {
		var pairs []string
		for _, last := range "0123456789abcdef" { // OpenAI's most: 16 keys of 64 characters, with values of 512
			pairs = append(pairs, `"`+strings.Repeat(character, 63)+string(last)+`":"`+strings.Repeat(character, 512)+`"`)
		}
		if _, _, err := translate(t, `"metadata":{`+strings.Join(pairs, ",")+`}`); err != nil {
			t.Errorf("%s: %v", character, err)
		}
		_, _, err := translate(t, `"metadata":{"a":"`+strings.Repeat(character, mostMetadata)+`"}`)
		if err == nil || !strings.Contains(err.Error(), "it has 16392 characters") {
			t.Errorf("too many of %s: got %v", character, err)
		}
	}
}

func TestACutInTheTextAfterACallLeavesTheCallCompleted(t *testing.T) {
	for arguments, want := range map[string]string{"{}": completed, "{": incomplete} {
		call := delta(`"tool_calls":[{"id":"c","function":{"name":"f","arguments":"` + arguments + `"}}]`)
		reply, _ := feed(t, call, delta(`"content":"<tool"`), `{"choices":[{"finish_reason":"length"}]}`, `{"choices":[],"usage":{}}`, "[DONE]")
		if reply.items[0].status != want || reply.items[1].status != incomplete {
			t.Errorf("the call with %s is %s, and the text %s", arguments, reply.items[0].status, reply.items[1].status)
		}
	}
}
