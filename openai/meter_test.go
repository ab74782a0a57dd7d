package openai

import (
	"bufio"
	"fmt"
	"strings"
	"testing"

	"fernhollow.example/baton"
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
