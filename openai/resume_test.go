package openai

import (
	"fmt"
	"net/http"
	"sort"
	"strings"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// The last token releases the text that was held for a stop string, so it must be the last on both sides of a resume.
func TestAResumeCannotMoveTheLastToken(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front()
	for _, lengths := range [][2]int{{3, 9}, {9, 3}} {
		events := f.post(askf(everything+`,"max_tokens":%v`, lengths[0])).events()
		seen, cursor := summarize(t, events[:3]...).tokens, cursorLine.FindStringSubmatch(events[2])[1]
		resume := func(length int) response {
			return f.post(askf(everything+`,"max_tokens":%v,"seen_token_ids":%v`, length, seen), cursorHeader, cursor)
		}
		resume(lengths[1]).wantError(http.StatusBadRequest, "invalid_request")
		wantSame(t, transcript(t, resume(lengths[0]).events()...), transcript(t, events[3:]...))
	}
}

// thinker parses every chat, as a later version of a model may.
type thinker struct{ *fake.Model }

func (m thinker) NewParser(prompt []model.Token, _ model.Fields) (model.Parser, error) {
	return m.Model.NewParser(prompt, `{"reasoning_effort":"low"}`)
}

func TestAResumeNeedsAGatewayThatReadsTheReplyAlike(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	plain := c.front()
	c.tokenizer = thinker{newFake(t)}
	parsing := c.front()
	for from, to := range map[*front]*front{plain: parsing, parsing: plain} {
		chat := ask(hello + "," + everything)
		cursor := from.post(chat).Header.Get(startHeader)
		to.post(chat, cursorHeader, cursor).wantError(http.StatusBadRequest, "invalid_request")
		from.post(chat, cursorHeader, cursor).body()
	}
}

func TestABodyAtTheLimitCanBeResumed(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	padding := strings.Repeat(" ", f.bodies.limit-len(ask(everything)))
	events := f.post(ask(everything) + padding).events()
	seen, cursor := summarize(t, events[:3]...).tokens, cursorLine.FindStringSubmatch(events[2])[1]
	rest := f.post(askf(everything+`,"seen_token_ids":%v`, seen)+padding, cursorHeader, cursor).events()
	wantSame(t, transcript(t, rest...), transcript(t, events[3:]...))
	f.post(ask(everything)+padding+strings.Repeat(" ", f.bodies.forSeen+1), cursorHeader, cursor).wantError(http.StatusRequestEntityTooLarge, "request_too_large")
}

func TestARequestAtTheLimitsOnHeadersAndFieldsCanBeResumed(t *testing.T) {
	t.Parallel()
	f := newCluster(t).start(1).front()
	for name, form := range map[string]func(size int) (members string, headers []string){
		"header lines": func(size int) (_ string, headers []string) {
			for i := range size {
				headers = append(headers, fmt.Sprint("A", i), "1")
			}
			return "", headers
		},
		"header bytes": func(size int) (string, []string) { return "", []string{"A", strings.Repeat("a", 10*size)} },
		"fields": func(size int) (members string, _ []string) {
			for i := range size {
				members += fmt.Sprintf(`,"a%d":null`, i)
			}
			return members, nil
		},
	} {
		tooLarge := sort.Search(2000, func(size int) bool {
			members, headers := form(size)
			reply := f.post(ask(everything+members), headers...)
			defer reply.Body.Close()
			return reply.StatusCode != http.StatusOK
		})
		if tooLarge == 2000 {
			t.Fatalf("there is no limit on %s", name)
		}
		members, headers := form(tooLarge - 1)
		events := f.post(ask(everything+members), headers...).events()
		seen, cursor := summarize(t, events[:3]...).tokens, cursorLine.FindStringSubmatch(events[2])[1]
		rest := f.post(askf(everything+members+`,"seen_token_ids":%v`, seen), append(headers, cursorHeader, cursor, relayedHeader, "1")...)
		if rest.StatusCode != http.StatusOK {
			t.Errorf("at the limit on %s, the resume got %d", name, rest.StatusCode)
			continue
		}
		wantSame(t, transcript(t, rest.events()...), transcript(t, events[3:]...))
	}
}
