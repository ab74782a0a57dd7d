package scenes

import (
	"io"
	"referee/oracle"
	"referee/testbed"
	"testing"
	"time"
)

func at(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// sample is a good record, with names for the parts that tests spoil.
type sample struct {
	Record
	whole, resumed, refused, bad, stalled, turnedAway *Attempt
	held                                              *Attempt // by a gateway that is then cut off
	commented                                         *Attempt // which cannot resume
	kill, member, blackout, parting                   *Fault
}

func goodRecord() *sample {
	g := &sample{}
	tokens := []uint16{1, 2, 3}
	token := func(when float64, i int) Event {
		return Event{At: at(when), Kind: tokenEvent, ID: "id", Cursor: "cursor", Tokens: tokens[i : i+1], Text: oracle.Spell(tokens[i : i+1])}
	}
	closing := []Event{{Kind: finishEvent, ID: "id", Finish: "length"}, {Kind: usageEvent, ID: "id", Counted: &Usage{5, 3, 8}}, {Kind: doneEvent}}
	attempt := func(from, to float64, status int, end ending, events ...Event) *Attempt {
		return &Attempt{Gateway: "gateway/0", Sent: at(from), Answered: at(from), Ended: at(to), Status: status, End: end, Events: events, RetryAfter: "1"}
	}
	fault := func(e effect, from, until float64) *Fault {
		f := &Fault{Effect: e, Names: []string{"gateway/0"}, At: at(from), Until: at(until), Settled: at(until + 1)}
		g.Faults = append(g.Faults, f)
		return f
	}
	request := func(attempts ...*Attempt) *Request {
		r := &Request{Stream: true, Resumable: true, IDs: true, Usage: true, PromptTokens: 5, Want: answer(tokens, ""), Attempts: attempts}
		g.Requests = append(g.Requests, r)
		return r
	}
	refusal := Event{Kind: errorEvent, Code: "no_live_stage"}

	g.kill, g.member = fault(covered, 1, 2), fault(memberLost, 10, 20)
	g.whole = attempt(0, 8.1, 200, clean, append([]Event{token(4, 0), token(8, 1), token(8.1, 2)}, closing...)...)
	request(g.whole)
	request(attempt(11, 11.2, 200, hungUp, token(11.1, 0), token(11.2, 1)))

	g.blackout = fault(outage, 100, 135)
	g.blackout.RefuseAfter = at(3)
	g.stalled = attempt(99, 129, 200, cut, token(99.9, 0), Event{Kind: errorEvent, Code: "stalled"})
	g.refused = attempt(110, 110, 503, clean, refusal)
	request(g.stalled)
	request(g.refused)

	g.parting = fault(gatewayCutOff, 200, 210)
	g.parting.RefuseAfter = at(3)
	g.held, g.turnedAway = attempt(199, 202, 200, cut, token(199.9, 0)), attempt(204, 204, 503, clean, refusal)
	g.resumed = attempt(205, 206, 200, clean, append([]Event{token(205.5, 1), token(206, 2)}, closing...)...)
	g.resumed.Gateway, g.resumed.Seen, g.turnedAway.Seen = "gateway/1", 1, 1
	request(g.held, g.turnedAway, g.resumed)

	g.bad = attempt(300, 300, 400, clean, Event{Kind: errorEvent, Code: "invalid_type", Text: "stream must be true or false"})
	request(g.bad).Bad = &Bad{Status: 400, Code: "invalid_type", Names: "stream"}

	g.commented = attempt(100, 121, 200, hungUp, Event{At: at(120), Kind: commentEvent})
	request(g.commented).Resumable = false

	for i := range 2 {
		g.Samples = append(g.Samples, Sample{at(float64(i)), []testbed.Row{{Name: "fake/r0/s0", State: "serving", PID: 10 + i, Epoch: 5 + i}}})
	}
	for _, p := range promises {
		if p.rule == nil {
			g.Readings = append(g.Readings, Reading{Promise: p.name, Value: 1, Most: 1})
		}
	}
	return g
}

func TestAGoodRecordTriesAndHoldsEveryPromise(t *testing.T) {
	for name, v := range judge(&goodRecord().Record) {
		if v.Tried == 0 || v.Broken > 0 {
			t.Errorf("%s: %+v", name, *v)
		}
	}
}

func TestOnlyAnEmptyEventAfterALongSilenceIsAKeepAlive(t *testing.T) {
	a := &Attempt{Events: []Event{{At: at(5), Kind: tokenEvent, Text: " one"}}}
	for _, c := range []struct {
		choice string
		at     float64
		want   bool
	}{
		{`{"text": ""}`, 25, true},
		{`{"delta": {}}`, 25, true},
		{`{"text": ""}`, 24, false},
		{`{"text": " two"}`, 25, false},
		{`{"text": "", "token_ids": [2]}`, 25, false},
		{`{"text": "", "finish_reason": "stop"}`, 25, false},
	} {
		e := parseEvent(`{"id": "id", "choices": [` + c.choice + `]}`)
		if e.At = at(c.at); a.onlyKeepsAlive(e) != c.want {
			t.Errorf("%s at %v s: want %v", c.choice, c.at, c.want)
		}
	}
}

var spoilers = []struct {
	promise, how string
	spoil        func(*sample)
}{
	{"tokens", "a wrong id", func(g *sample) { g.whole.Events[1].Tokens = []uint16{9} }},
	{"tokens", "wrong text", func(g *sample) { g.whole.Events[1].Text = " other" }},
	{"tokens", "a dropped token", func(g *sample) { g.resumed.Events = g.resumed.Events[1:] }},
	{"tokens", "a wrong finish reason", func(g *sample) { g.whole.Events[3].Finish = "stop" }},
	{"tokens", "usage that leaves out seen tokens", func(g *sample) { g.resumed.Events[3].Counted = &Usage{5, 2, 7} }},
	{"prefix", "a token repeated in a resume", func(g *sample) { g.resumed.Events[0] = g.held.Events[0] }},
	{"prefix", "a wrong token before a failure", func(g *sample) { g.stalled.Events[0].Tokens = []uint16{2} }},
	{"ends", "a late failure", func(g *sample) { g.stalled.Ended = at(130) }},
	{"ends", "a late failure with no token", func(g *sample) { g.stalled.Events, g.stalled.Ended = g.stalled.Events[1:], at(133) }},
	{"ends", "no ending", func(g *sample) { g.stalled.End = abandoned }},
	{"shape", "a clean end after an error", func(g *sample) { g.stalled.End = clean }},
	{"shape", "[DONE] after an error", func(g *sample) { g.stalled.Events = append(g.stalled.Events, Event{Kind: doneEvent}) }},
	{"shape", "two tokens in an event", func(g *sample) { g.whole.Events[0].Tokens = []uint16{1, 2} }},
	{"shape", "no cursor", func(g *sample) { g.whole.Events[0].Cursor = "" }},
	{"shape", "cursors unasked", func(g *sample) { g.Requests[0].Resumable = false }},
	{"shape", "an early comment, unasked", func(g *sample) { g.commented.Events[0].At = at(119) }},
	{"shape", "a chat with no role", func(g *sample) { g.Requests[0].Chat = true }},
	{"shape", "two ids", func(g *sample) { g.whole.Events[1].ID = "other" }},
	{"survives", "a failure early in an outage", func(g *sample) { g.stalled.Ended = at(120) }},
	{"survives", "a failure after a short outage", func(g *sample) { g.blackout.Until = at(112) }},
	{"survives", "another error in an outage", func(g *sample) { g.stalled.Events[1].Code = "diverged" }},
	{"survives", "a cut by a gateway that was not cut off", func(g *sample) { g.parting.Names = []string{"gateway/1"} }},
	{"survives", "a cut of a stream that cannot resume", func(g *sample) { g.Requests[4].Resumable = false }},
	{"survives", "a drain's cut of a stream with no cursor", func(g *sample) { g.parting.Effect, g.held.Events = gatewayDraining, nil }},
	{"survives", "a drain's cut of a stream that cannot resume", func(g *sample) { g.parting.Effect, g.Requests[4].Resumable = gatewayDraining, false }},
	{"five-seconds", "a long wait", func(g *sample) { g.whole.Events[0].At = at(2.9) }},
	{"five-seconds", "a late first token", func(g *sample) { g.kill.At, g.whole.Events[0].At = 0, at(5.1) }},
	{"five-seconds", "a first token long after the first of two losses", func(g *sample) {
		g.member.Effect, g.member.At, g.whole.Events[0].At = covered, at(6), at(6.1)
	}},
	{"five-seconds", "a wait that outlasts its outage", func(g *sample) { g.blackout.Until = at(123) }},
	{"refusals", "no cause", func(g *sample) { g.blackout.Effect = covered }},
	{"refusals", "429 in an outage", func(g *sample) { g.refused.Status, g.refused.Events[0].Code = 429, "overloaded" }},
	{"refusals", "no Retry-After", func(g *sample) { g.refused.RetryAfter = "" }},
	{"refusals", "a slow one", func(g *sample) { g.refused.Answered += at(1.1) }},
	{"must-refuse", "acceptance in an outage", func(g *sample) { g.refused.Status = 200 }},
	{"bad-requests", "acceptance", func(g *sample) { g.bad.Status = 200 }},
	{"bad-requests", "no cause named", func(g *sample) { g.bad.Events[0].Text = "bad request" }},
	{"resume", "a rejected cursor", func(g *sample) { g.resumed.Status = 400 }},
	{"resume", "a new id", func(g *sample) { g.resumed.Events[0].ID = "other" }},
	{"comments", "silence from a running gateway", func(g *sample) { g.held.End = silent }},
	{"cut-off", "a stream that is kept", func(g *sample) { g.held.Ended = at(203.5) }},
	{"cut-off", "acceptance", func(g *sample) { g.turnedAway.Status = 200 }},
	{"cut-off", "a resume that is served", func(g *sample) { g.resumed.Gateway = "gateway/0" }},
	{"member", "a pause", func(g *sample) { g.member.At = at(5) }},
	{"epochs", "a fall", func(g *sample) { g.Samples[1].Rows[0].Epoch = 4 }},
	{"epochs", "two holders", func(g *sample) { g.Samples[1].Rows[0].Epoch = 5 }},
}

func TestEveryPromiseCanBreak(t *testing.T) {
	shown := map[string]bool{}
	mustBreak := func(g *sample, promise, how string) {
		shown[promise] = true
		verdicts := judge(&g.Record)
		if len(verdicts[promise].Evidence) == 0 || report(io.Discard, []Result{{Verdicts: verdicts}}) {
			t.Errorf("%s held despite %s", promise, how)
		}
	}
	for _, s := range spoilers {
		g := goodRecord()
		s.spoil(g)
		mustBreak(g, s.promise, s.how)
	}
	for i, reading := range goodRecord().Readings {
		g := goodRecord()
		g.Readings[i].Value++
		mustBreak(g, reading.Promise, "a reading past its limit")
	}
	for _, p := range promises {
		if !shown[p.name] {
			t.Errorf("nothing shows that %s can break", p.name)
		}
	}
}

func TestALossIsNotChargedWithAPromptsWaitBeforeIt(t *testing.T) {
	g := goodRecord()
	g.whole.Events[0].At = g.kill.At + at(4.9)
	if v := judge(&g.Record)["five-seconds"]; v.Broken > 0 {
		t.Error(v.Evidence)
	}
}

func TestASceneThatDoesNotEndFailsTheRun(t *testing.T) {
	if report(io.Discard, []Result{{Error: "no namespace"}}) {
		t.Error("the run passed")
	}
}

func TestHalfOfTheHiddenResetsMustBeJudged(t *testing.T) {
	for judged, enough := range map[int]bool{0: false, 5: false, 6: true, 12: true} {
		if err := enoughHiddenResets(judged); (err == nil) != enough {
			t.Errorf("%d gave %v", judged, err)
		}
	}
}

func TestAuditStoriesGoToTheirPromises(t *testing.T) {
	for report, promise := range map[string]string{
		"broken: no step runs twice\ngeneration 1: stepped again\n":  "step-once",
		"broken: no reply from an older epoch\ngeneration 1: late\n": "old-epoch",
		"broken: nothing hangs\ngeneration 1: never ended\n":         "audit",
		"a report in a form that is not known":                       "audit",
	} {
		if found := violations(report, true); len(found[promise]) != 1 {
			t.Errorf("%q gave %v", report, found)
		}
	}
}
