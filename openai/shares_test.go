package openai

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func fill(p *pool, a *account) (taken int) {
	for p.take(a, 1) {
		taken++
	}
	return taken
}

func TestAPoolLendsAndComesBackToItsWeights(t *testing.T) {
	p := newPool(900)
	light, heavy := &account{weight: 1, tally: newTally()}, &account{weight: 3, tally: newTally()}
	wantSame(t, fill(p, light), 800)
	// Both flood, and each holding ends in turn.
	for range 2000 {
		fill(p, light)
		fill(p, heavy)
		p.give(light, 1)
		p.give(heavy, 1)
	}
	if l, h := p.Held(light.tally), p.Held(heavy.tally); l < 195 || l > 205 || h < 590 || h > 610 {
		t.Errorf("the keys hold %d and %d, want about 200 and 600", l, h)
	}
	wantSame(t, fill(newPool(900), &account{weight: 1, alone: true, tally: newTally()}), 900)
}

func TestManyFloodersLeaveANewcomerItsShare(t *testing.T) {
	p := newPool(9000)
	var flooders []*account
	for range 39 {
		flooders = append(flooders, &account{weight: 1, tally: newTally()})
	}
	for range 9000 {
		for _, flooder := range flooders {
			p.take(flooder, 1)
		}
	}
	if got := fill(p, &account{weight: 1, tally: newTally()}); got < 160 {
		t.Errorf("it got %d, and a fortieth of what is lent is 200", got)
	}
}

func withLimit(limit int) func(*Server) {
	return func(s *Server) {
		s.connectionLimit = func() int { return limit }
		s.connections.setLimit(limit)
	}
}

func from(key, request string) string {
	return strings.Replace(request, "\r\n", "\r\nAuthorization: Bearer "+key+"\r\n", 1)
}

func TestAFloodShutsOutNeitherAnotherKeyNorProbes(t *testing.T) {
	t.Parallel()
	const limit = 64
	for name, request := range map[string]string{
		"silent connections": "",
		"slow headers":       "POST /v1/completions HTTP/1.1\r\n",
		"slow uploads":       from("greedy", postHeader(1000)+"{"),
		"false resumes":      from("greedy\r\nLast-Event-ID: x", postHeader(1000)+"{"),
		"streams":            from("greedy", postOf(ask(`"stream":true,"max_tokens":100000`))),
		"pulses":             "GET /pulse HTTP/1.1\r\nHost: localhost\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newCluster(t).start(1).front(withKeys("greedy", "modest"), withLimit(limit), withOperator)
			for range 10 {
				for range limit / 2 {
					f.dial(request)
				}
				f.answer(f.dial(from("modest", postOf(ask(`"max_tokens":2`))))).body()
				for _, path := range []string{"/health", "/livez", "/readyz", "/metrics"} {
					f.answer(f.dial(fmt.Sprintf("GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path))).body()
				}
			}
			if open := f.Stats().Connections; open > limit {
				t.Errorf("%d connections are open", open)
			}
		})
	}
}

func TestSlowUploadsLeaveMemoryForAnotherKey(t *testing.T) {
	t.Parallel()
	const budget = 100 * smallBody
	f := newCluster(t).start(1).front(withKeys("greedy", "modest"), func(s *Server) { s.bodies.memory.common.Resize(budget) })
	large := ask(`"n":1`) + strings.Repeat(" ", 3*smallBody)
	unfinished := from("greedy", postHeader(len(large)+1)+large)
	for range 80 { // each holds two parts in a hundred
		f.dial(unfinished)
	}
	await(t, "refusals", func() bool { return len(f.Stats().Keys) == 1 && f.Stats().Keys[0].Refused >= 10 })
	f.post(large, "Authorization", "Bearer modest").body()
}

func TestOnlyATrueResumeGetsPastAFullServer(t *testing.T) {
	t.Parallel()
	c := newCluster(t).start(1)
	f := c.front(withLimit(32))
	events := f.post(ask(everything)).events()
	resume := askf(everything+`,"seen_token_ids":%v`, summarize(t, events[0]).tokens)
	await(t, "the request's end", func() bool { used, _ := f.connections.requests.common.Usage(); return used == 0 })
	taken := fill(f.connections.requests.common, f.access.anonymous)

	f.post(ask(everything)).wantError(http.StatusTooManyRequests, "overloaded")
	f.get("/ready").wantError(http.StatusTooManyRequests, "overloaded")
	f.post(resume, cursorHeader, "forged").wantError(http.StatusTooManyRequests, "overloaded")
	rest := f.post(resume, cursorHeader, cursorLine.FindStringSubmatch(events[0])[1]).events()
	wantSame(t, transcript(t, rest...), transcript(t, events[1:]...))

	f.connections.requests.common.give(f.access.anonymous, int64(taken))
	f.post(ask(everything)).body()
}

func TestStagesComeBeforeClientsForDescriptors(t *testing.T) {
	wantSame(t, []int{connectionLimit(1024, 8), connectionLimit(1024, 160), connectionLimit(1024, 1000), connectionLimit(1<<20, 1000)},
		[]int{880, 576, 128, maxConnections})
}
