package openai

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"fernhollow.example/baton"
	"fernhollow.example/baton/client"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/transport/faulty"
)

const (
	chatHi     = `"messages":[{"role":"user","content":"Hi"}]`
	chatPrompt = "user: Hi\nassistant:"
	everything = `"stream":true,"resumable":true,"return_token_ids":true,"stream_options":{"include_usage":true}`
)

var (
	identity   = regexp.MustCompile(`cmpl-[0-9a-f]+","object":"[a-z_.]+","created":\d+`)
	varying    = regexp.MustCompile(`(cmpl-)[0-9a-f]+|("created":)\d+|(?m)^(id: )\S+`)
	cursorLine = regexp.MustCompile(`^id: (\S+)\n`)
)

// transcript joins events, checks that they have one id and time, and hides those and the cursors.
func transcript(t *testing.T, events ...string) string {
	t.Helper()
	text := strings.TrimSpace(strings.Join(events, "\n\n"))
	if ids := slices.Compact(identity.FindAllString(text, -1)); len(ids) != 1 {
		t.Errorf("got identities %q, want one", ids)
	}
	return varying.ReplaceAllString(text, "$1$2${3}0")
}

// summary is what a client makes of a reply, streamed or not.
type summary struct {
	text, finish string
	tokens       []model.Token
	used         int
}

func summarize(t *testing.T, events ...string) (s summary) {
	t.Helper()
	for _, event := range events {
		data := strings.TrimPrefix(cursorLine.ReplaceAllString(event, ""), "data: ")
		if data == "[DONE]" {
			break
		}
		var chunk struct {
			Choices []struct {
				Text           string
				Delta, Message struct{ Content string }
				Tokens         []model.Token `json:"token_ids"`
				Finish         string        `json:"finish_reason"`
			}
			Usage struct {
				Used int `json:"completion_tokens"`
			}
		}
		if err := json.Unmarshal([]byte(data), &chunk); err != nil {
			t.Fatalf("%v in %s", err, data)
		}
		s.used = chunk.Usage.Used
		for _, c := range chunk.Choices {
			s.text += c.Text + c.Delta.Content + c.Message.Content
			s.tokens, s.finish = append(s.tokens, c.Tokens...), c.Finish
		}
	}
	return s
}

func wantSame[T any](t *testing.T, got, want T) {
	t.Helper()
	if g, w := fmt.Sprintf("%+v", got), fmt.Sprintf("%+v", want); g != w {
		t.Errorf("got\n%.3000s\nwant\n%.3000s", g, w)
	}
}

func TestBytesOfEachKindOfReply(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	tokens, texts := c.reference(chatPrompt, 1)
	version := `,"system_fingerprint":"` + f.gateway.ModelVersion() + `"`
	expand := strings.NewReplacer(
		"TEXT", texts[0], "TOKEN", fmt.Sprint(tokens[0]),
		"USAGE", `"usage":{"prompt_tokens":19,"completion_tokens":1,"total_tokens":20,"prompt_tokens_details":{"cached_tokens":0}}`,
		"PLAIN", `"id":"cmpl-0","object":"text_completion","created":0,"model":"fake"`+version,
		"CHUNK", `"id":"chatcmpl-0","object":"chat.completion.chunk","created":0,"model":"fake"`+version,
	)
	prompt := fmt.Sprintf(`"prompt":%q`, chatPrompt)
	for members, want := range map[string]string{
		prompt: `{PLAIN,"choices":[{"index":0,"text":"TEXT","logprobs":null,"finish_reason":"length"}],USAGE}`,

		prompt + `,"stream":true`: `data: {PLAIN,"choices":[{"index":0,"text":"TEXT","logprobs":null,"finish_reason":null}]}

data: {PLAIN,"choices":[{"index":0,"text":"","logprobs":null,"finish_reason":"length"}]}

data: [DONE]`,

		chatHi: `{"id":"chatcmpl-0","object":"chat.completion","created":0,"model":"fake"` + version + `,"choices":[{"index":0,` +
			`"message":{"role":"assistant","content":"TEXT","refusal":null},"logprobs":null,"finish_reason":"length"}],USAGE}`,

		chatHi + "," + everything: `data: {CHUNK,"choices":[{"index":0,"delta":{"role":"assistant","content":""},"token_ids":[],"finish_reason":null}]}

id: 0
data: {CHUNK,"choices":[{"index":0,"delta":{"content":"TEXT"},"token_ids":[TOKEN],"finish_reason":null}]}

data: {CHUNK,"choices":[{"index":0,"delta":{},"token_ids":[],"finish_reason":"length"}]}

data: {CHUNK,"choices":[],USAGE}

data: [DONE]`,
	} {
		wantSame(t, transcript(t, f.post(ask(members+`,"max_tokens":1`)).events()...), expand.Replace(want))
	}
}

func TestKillsChangeNothing(t *testing.T) {
	t.Parallel()
	const count = 6
	c := newCluster(t).start(1)
	f := c.front()
	_, texts := c.reference(chatPrompt, count)
	straddling := texts[2][2:] + texts[3][:3]
	first := len(chatPrompt) - 1 // the position that yields the first token

	type kill struct{ stage, token int }
	schedules := [][]kill{{{0, 1}, {1, 1}}, {{1, 0}, {1, 2}, {1, 3}}, {{0, 3}, {0, 3}, {1, 3}}}
	for token := range count {
		schedules = append(schedules, []kill{{0, token}}, []kill{{1, token}})
	}
	for name, stop := range map[string]string{"no stop": "", "stop": straddling, "half a stop": straddling + "!"} {
		body := askf(chatHi+","+everything+`,"max_tokens":%v,"stop":%v`, count, stop)
		clean := f.post(body).events()
		used := summarize(t, clean...).used
		for _, kills := range schedules {
			if kills[0].token >= used {
				continue
			}
			t.Run(fmt.Sprint(name, kills), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t).start(len(kills) + 1)
				for _, k := range kills {
					c.killAt(k.stage, first+k.token)
				}
				wantSame(t, transcript(t, c.front().post(body).events()...), transcript(t, clean...))
				wantSame(t, c.trapsLeft(), 0)
			})
		}
	}
}

// ending gives a model an end-of-text token.
type ending struct {
	model.Model
	token model.Token
}

func (m ending) Spec() model.Spec {
	spec := m.Model.Spec()
	spec.EndOfText = []model.Token{m.token}
	return spec
}

// respelt gives some tokens another text.
type respelt struct {
	model.Tokenizer
	texts map[model.Token]string
}

func (r respelt) AppendText(dst []byte, token model.Token) []byte {
	return append(dst, r.texts[token]...)
}

// Each reply is also cut after each of its tokens, and resumed at another gateway.
func TestStopsAndResumes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	tokens, _ := c.reference(chatPrompt, 7)
	texts := map[model.Token]string{}
	for i, text := range []string{"one ", "tw", "o \xe2", "\x82", "\xac \"six\"", " end", "!"} {
		texts[tokens[i]] = text
	}
	c.model, c.tokenizer = ending{c.model, tokens[6]}, respelt{c.tokenizer, texts}
	one, other := c.start(1).front(), c.front()

	for members, want := range map[string]summary{
		`"stop":null`:                      {`one two € "six" end`, "stop", tokens[:6], 6},
		`"max_tokens":7,"ignore_eos":true`: {`one two € "six" end!`, "length", tokens, 7},
		`"stop":"two"`:                     {`one `, "stop", tokens[:3], 3},
		`"stop":"two","max_tokens":3`:      {`one `, "stop", tokens[:3], 3},
		`"stop":"two","max_tokens":2`:      {`one tw`, "length", tokens[:2], 2},
		`"stop":["twenty","€"]`:            {`one two `, "stop", tokens[:5], 5},
		`"stop":"ending"`:                  {`one two € "six" end`, "stop", tokens[:6], 6},
	} {
		t.Run(members, func(t *testing.T) {
			one, other := one.in(t), other.in(t)
			wantSame(t, summarize(t, one.post(ask(chatHi+`,"return_token_ids":true,`+members)).body()), want)
			members = chatHi + "," + everything + "," + members
			events := one.post(ask(members)).events()
			wantSame(t, summarize(t, events...), want)

			for seen := 1; seen <= want.used; seen++ {
				cursor := cursorLine.FindStringSubmatch(events[seen])[1]
				rest := other.post(askf(members+`,"seen_token_ids":%v`, tokens[:seen]), "Last-Event-ID", cursor).events()
				wantSame(t, transcript(t, slices.Concat(events[:seen+1], rest)...), transcript(t, events...))
			}
		})
	}
}

func TestACursorIsOnlyForItsOwnRequest(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front(withKeys("alice", "bob"))
	events := f.post(ask(everything), "Authorization", "Bearer alice").events()
	seen, cursor := summarize(t, events[:2]...).tokens, cursorLine.FindStringSubmatch(events[1])[1]
	resume := func(key, prompt, cursor string, seen []model.Token) response {
		body := askf(everything+`,"prompt":%v,"seen_token_ids":%v`, prompt, seen)
		return f.post(body, "Authorization", "Bearer "+key, "Last-Event-ID", cursor)
	}
	wantSame(t, transcript(t, resume("alice", "Hi", cursor, seen).events()...), transcript(t, events[2:]...))
	resume("bob", "Hi", cursor, seen).wantError(400, "invalid_request")
	resume("alice", "Ho", cursor, seen).wantError(400, "invalid_request")
	resume("alice", "Hi", "nonsense", seen).wantError(400, "invalid_request")
	resume("alice", "Hi", cursor, seen[:1]).wantError(400, "invalid_request")
	resume("alice", "Hi", cursor, []model.Token{seen[1], seen[0]}).wantError(400, "invalid_request")
	resume("alice", "Hi", "", seen).wantError(400, "invalid_value")
	resume("alice", "Hi", cursor, nil).wantError(400, "invalid_request")
	for _, change := range []string{`"stop":"x"`, `"ignore_eos":true`, `"seed":1`} {
		body := askf(everything+`,"seen_token_ids":%v,`+change, seen)
		f.post(body, "Authorization", "Bearer alice", "Last-Event-ID", cursor).wantError(400, "invalid_request")
	}
}

func TestAResumeNeedsTheSameTokenizer(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	body := ask(chatHi + "," + everything + `,"max_tokens":5`)
	first := c.front().post(body)
	cursor := first.Header.Get("Baton-Cursor")
	want := transcript(t, first.events()...) // before the resume, which would cut it
	// With no token seen, all of it comes again under the same id.
	again := c.front().post(body, "Last-Event-ID", cursor)
	wantSame(t, again.Header.Get("X-Request-Id"), first.Header.Get("X-Request-Id"))
	wantSame(t, transcript(t, again.events()...), want)

	c.tokenizer = respelt{c.tokenizer, nil}
	c.front().post(body, "Last-Event-ID", cursor).wantError(400, "invalid_request")
}

func TestOnlyResumableStreamsGetComments(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	release := c.holdAt(0)
	plain := f.post(ask(`"stream":true`))
	lines := bufio.NewScanner(f.post(ask(everything)).Body)
	for _, want := range []string{": keep-alive", ": keep-alive"} {
		if !lines.Scan() || lines.Text() != want {
			t.Fatalf("got %q, want %q", lines.Text(), want)
		}
	}
	release()
	for line := range strings.Lines(plain.body()) {
		if line != "\n" && !strings.HasPrefix(line, "data: ") {
			t.Errorf("a plain stream has the line %q", line)
		}
	}
}

func TestAFailureIsAnErrorEventAndACutBody(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	release := c.holdAt(4)
	defer release()
	stream := f.post(ask(`"stream":true`))
	go func() {
		await(t, "both requests", func() bool { return c.trapsLeft() == 0 && f.gateway.Stats().Live == 2 })
		f.gateway.Close()
	}()
	f.post(ask(`"stream":false`)).wantError(http.StatusInternalServerError, "gateway_stopped")

	body, err := io.ReadAll(stream.Body)
	failure := regexp.MustCompile(`(^|\n\n)data: \{"error":\{"message":"[^\n]+"code":"gateway_stopped"\}\}\n\n$`)
	if !errors.Is(err, io.ErrUnexpectedEOF) || !failure.Match(body) || strings.Contains(string(body), "[DONE]") {
		t.Errorf("got %v after\n%s", err, body)
	}
}

func TestHangingUpCancels(t *testing.T) {
	t.Parallel()
	for _, streamed := range []bool{true, false} {
		c := newCluster(t).start(1)
		f := c.front()
		release := c.holdAt(4)
		conn := f.dial(postOf(askf(`"stream":%v`, streamed)))
		await(t, "the generation to be held", func() bool { return c.trapsLeft() == 0 })
		_ = conn.Close()
		await(t, "the gateway to cancel", func() bool { return f.gateway.Stats().Cancelled == 1 })
		release()
		for _, stage := range c.stages {
			await(t, "state to be freed", func() bool { return stage.Stats().Live == 0 })
		}
	}
}

func TestAStopStringCompletesItsGeneration(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	var gateway *baton.Gateway
	f := c.front(func(s *Server) { gateway = s.gateway })
	for _, stream := range []bool{false, true} {
		f.post(askf(chatHi+`,"stop":" ","max_tokens":100000,"stream":%v`, stream)).body()
	}
	if stats := gateway.Stats(); stats.Completed != 2 || stats.Cancelled != 0 {
		t.Errorf("%d completed and %d were cancelled, want 2 and 0", stats.Completed, stats.Cancelled)
	}
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	f := c.front()
	refuses := func(code string) {
		f.get("/health").body()
		f.get("/livez").body()
		f.get("/readyz").wantError(http.StatusServiceUnavailable, code)
		f.get("/ready").wantError(http.StatusServiceUnavailable, code)
		f.post(ask(`"stream":true`)).wantError(http.StatusServiceUnavailable, code)
	}
	refuses("no_live_stage")

	c.start(1)
	await(t, "readiness", func() bool { return f.get("/ready").StatusCode == http.StatusOK })
	release := c.holdAt(4)
	running := f.post(ask(everything))
	f.gateway.Drain()
	refuses("draining")
	release()
	wantSame(t, summarize(t, running.events()...).used, defaultCompletionTokens)
}

func TestAGatewayThatIsCutOffCutsOnlyResumableStreams(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	shared := c.node.Transport
	c.node.Transport = faulty.New(shared, "others")
	c.start(1).front()
	own := faulty.New(shared, "gateway")
	c.node.Transport = own
	f := c.front()
	release := c.holdAt(4)
	resumable := f.post(ask(`"stream":true,"resumable":true`))
	await(t, "the held step", func() bool { return c.trapsLeft() == 0 && f.gateway.Stats().Tokens > 0 })
	plain := f.post(ask(`"stream":true`))
	own.Apply(faulty.Rules{Cuts: []faulty.Link{{From: "gateway", To: faulty.Anyone}, {From: faulty.Anyone, To: "gateway"}}})
	release()

	body, err := io.ReadAll(resumable.Body)
	if !errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(string(body), "error") {
		t.Errorf("want a cut body and no error event, which tell a client to resume; got %v after\n%s", err, body)
	}
	own.Apply(faulty.Rules{})
	if rest := plain.body(); !strings.HasSuffix(rest, "data: [DONE]\n\n") {
		t.Errorf("the stream that cannot resume did not outlast the cut:\n%s", rest)
	}
}

func TestTheGoClientSurvivesItsGateway(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	fronts := map[string]*front{}
	var config client.Config
	for _, f := range []*front{c.front(), c.front()} {
		fronts["http://"+f.address], config.URLs = f, append(config.URLs, "http://"+f.address)
	}
	resumer, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	release := c.holdAt(len(chatPrompt) + 4)
	stream, err := resumer.Generate(t.Context(), client.Request{
		Model: "fake", Messages: []model.Message{{Role: "user", Content: "Hi"}}, MaxTokens: 10, Sampling: &model.Sampling{Seed: 1},
	})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for stream.Next() {
		if got = append(got, stream.Text()); len(got) == 3 {
			_ = fronts[stream.URL()].http.Close()
			release()
		}
	}
	tokens, texts := c.reference(chatPrompt, 10)
	wantSame(t, []any{got, stream.Seen(), stream.Resumes(), stream.Err()}, []any{texts, tokens, 1, nil})
}
