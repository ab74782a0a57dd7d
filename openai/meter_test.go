package openai

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/base/ticket"
)

type metered struct {
	Usage
	outcome Outcome
}

func withMeter(ends chan<- metered) func(*Server) {
	return func(s *Server) {
		s.meter = func(read func() Usage) func(Outcome) {
			return func(outcome Outcome) { ends <- metered{read(), outcome} }
		}
	}
}

func TestTheMeterAgreesWithTheUsageInEachKindOfReply(t *testing.T) {
	t.Parallel()
	ends := make(chan metered, 1)
	f := newCluster(t).start(1).front(withMeter(ends))
	const streamed = `,"stream":true,"stream_options":{"include_usage":true}`
	for _, more := range []string{"", streamed, `,"stop":"e"`, `,"stop":"e"` + streamed} {
		body := f.post(ask(hello + `,"max_tokens":50` + more)).body()
		got := <-ends
		want := fmt.Sprintf(`"usage":{"prompt_tokens":%d,"completion_tokens":%d,`, got.PromptTokens, got.OutputTokens)
		if got.outcome != Completed || !strings.Contains(body, want) || !strings.Contains(body, got.ID) {
			t.Errorf("%+v for %s", got, body)
		}
	}
}

func TestTheMeterCountsWhatAClientGotBeforeItLeft(t *testing.T) {
	t.Parallel()
	ends, c := make(chan metered, 1), newCluster(t).start(1)
	f := c.front(withMeter(ends))
	defer c.holdAt(len("Hi") + 4)()
	reply := f.post(ask(`"prompt":"Hi","max_tokens":50,"stream":true`))
	for lines, tokens := bufio.NewScanner(reply.Body), 0; tokens < 5 && lines.Scan(); {
		tokens += strings.Count(lines.Text(), dataField)
	}
	reply.Body.Close()
	if got := <-ends; got.outcome != Cancelled || got.OutputTokens != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestAResumeUnderARemovedKeyKeepsItsNameAndTier(t *testing.T) {
	t.Parallel()
	ends, c := make(chan metered, 3), newCluster(t).start(1)
	f, stranger := c.front(withMeter(ends)), c.front(withMeter(ends), withKeys("new"))
	wantSame(t, f.SetKeys([]Key{{Secret: "old", Name: "alice", Tier: baton.Priority}}), nil)
	first := f.post(ask(everything), "Authorization", "Bearer old")
	first.body()
	<-ends
	wantSame(t, f.SetKeys([]Key{{Secret: "new", Name: "alice"}}), nil)
	resumeAt := func(f *front) metered {
		f.post(ask(everything), "Authorization", "Bearer old", cursorHeader, first.Header.Get(startHeader)).body()
		return <-ends
	}
	if got := resumeAt(f); got.KeyName != "alice" || got.Tier != baton.Priority {
		t.Errorf("where the key was known, got %+v", got)
	}
	if got := resumeAt(stranger); !got.KeyUnknown || got.Tier != baton.Priority {
		t.Errorf("where it never was, got %+v", got)
	}
}

// A shared stream whose window is shut takes part of a write, and blocks on the rest.
func TestATokenCountsOnceItsWriteBegins(t *testing.T) {
	t.Parallel()
	ends := make(chan metered, 1)
	f := newCluster(t).start(1).front(withMeter(ends))
	stream := f.share("").Open()
	_, _ = io.WriteString(stream, postOf(ask(`"max_tokens":400,"ignore_eos":true,"stream":true`)))
	await(t, "the generation's end", func() bool { return f.gateway.Stats().Completed == 1 })
	_ = stream.Carrier().(*net.TCPConn).CloseWrite()
	got := <-ends
	sent, _ := io.ReadAll(stream)
	if begun := strings.Count(string(sent), dataField); got.OutputTokens < begun {
		t.Errorf("the client got %d tokens, and is billed for %d", begun, got.OutputTokens)
	}
}

func TestLeavingAnUnstreamedRequestDoesNotMakeItFree(t *testing.T) {
	t.Parallel()
	ends, c := make(chan metered, 1), newCluster(t).start(1)
	f := c.front(withMeter(ends))
	defer c.holdAt(len("Hi") + 4)()
	conn := f.dial(postOf(ask(`"prompt":"Hi","max_tokens":50`)))
	await(t, "five tokens", func() bool { return f.gateway.Stats().Tokens == 5 })
	_ = conn.Close()
	if got := <-ends; got.outcome != Cancelled || got.OutputTokens != 5 {
		t.Errorf("got %+v", got)
	}
}

func TestReplaysPastTheLimitAreBilledAsNewRequests(t *testing.T) {
	t.Parallel()
	ends := make(chan metered, 1)
	f := newCluster(t).start(1).front(withMeter(ends))
	first := f.post(ask(everything))
	first.body()
	<-ends
	for header, value := range map[string]string{cursorHeader: first.Header.Get(startHeader), ticket.Header: ticket.New()} {
		bills := map[string]bool{}
		for range 4 + 3 {
			f.post(ask(everything), header, value).body()
			bills[(<-ends).ID] = true
		}
		if len(bills) != 1+3 {
			t.Errorf("seven requests with one %s have %d bills", header, len(bills))
		}
	}
}

func TestAResumeDoesNotPayAgainForTheTokensOfAReplay(t *testing.T) {
	t.Parallel()
	ends := make(chan metered, 1)
	f := newCluster(t).start(1).front(withMeter(ends))
	const members = resumableEight + `,"return_token_ids":true`
	var stream string
	var replay metered
	for tried, try := ticket.New(), 0; try < 5; try++ {
		stream, replay = f.post(ask(members), ticket.Header, tried).body(), <-ends
	}
	var seen []string
	for _, match := range regexp.MustCompile(`"token_ids":\[(\d+)\]`).FindAllStringSubmatch(stream, -1) {
		seen = append(seen, match[1])
	}
	had := 0
	for _, count := range []int{3, 5} { // the second time with a cursor of the first resume
		at := regexp.MustCompile(`(?m)^id: ?(\S+)`).FindAllStringSubmatch(stream, -1)[count-had-1][1]
		had = count
		stream = f.post(ask(members+`,"seen_token_ids":[`+strings.Join(seen[:count], ",")+`]`), cursorHeader, at).body()
		if got := <-ends; got.ID == replay.ID || got.OutputTokens != 8-3 || got.outcome != Completed {
			t.Errorf("the replay had 3 of 8 tokens, and a resume after %d has %+v", count, got)
		}
	}
}

func TestLeavingBeforeTheFirstTokenPaysForWhatWasComputed(t *testing.T) {
	t.Parallel()
	ends, c := make(chan metered, 1), newCluster(t)
	c.pace = 50 * time.Microsecond
	f := c.start(1).front(withMeter(ends))
	ofLength := func(tokens int) string { return askf(`"prompt":%v,"stream":true`, strings.Repeat("a", tokens)) }
	const stored = 4096
	f.post(ofLength(stored + 1)).body()
	<-ends
	release := c.holdAt(3 * stored)
	left := f.post(ofLength(4 * stored))
	await(t, "most of the prompt", func() bool { return c.trapsLeft() == 0 })
	time.Sleep(300 * time.Millisecond) // for the results so far to reach the gateway
	_ = left.Body.Close()
	got := <-ends
	release()
	if got.ComputedTokens < stored || got.ComputedTokens > 2*stored || got.CachedTokens != stored {
		t.Errorf("about %d new positions were computed, and the meter has %+v", 2*stored, got)
	}
}
