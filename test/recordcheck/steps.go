package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"
)

// run is a stretch of one step of one call, as an engine of recmodel wrote it. Its inputs came from the call at source.
type run struct {
	at, source                        int64
	from, count, prompt, stage, whole int
	proc                              *Proc
}

func readRuns(r *Record) map[uint64][]run {
	runs, le := map[uint64][]run{}, binary.LittleEndian
	for i := range r.Procs {
		data, _ := os.ReadFile(file(fmt.Sprint("steps-", r.Procs[i].Pid)))
		for ; len(data) >= 44; data = data[44:] {
			n := func(at int) int { return int(le.Uint32(data[at:])) }
			x := run{int64(le.Uint64(data[8:])), int64(le.Uint64(data[16:])), n(24), n(28), n(32), n(36), n(40), &r.Procs[i]}
			runs[le.Uint64(data)] = append(runs[le.Uint64(data)], x)
		}
	}
	for _, list := range runs {
		slices.SortStableFunc(list, func(a, b run) int { return cmp.Compare(a.at, b.at) })
	}
	return runs
}

// readHits adds what the processes noted themselves: calls that failed, and times when they were left unrun.
func readHits(r *Record) map[int][]Hit {
	hits := map[int][]Hit{}
	for _, h := range r.Hits {
		hits[h.Pid] = append(hits[h.Pid], h)
	}
	for _, p := range r.Procs {
		for _, kind := range [][2]string{{"failures-", "failed"}, {"stalls-", "starved"}} {
			data, _ := os.ReadFile(file(fmt.Sprint(kind[0], p.Pid)))
			for line := range strings.Lines(string(data)) {
				h := Hit{Pid: p.Pid, How: kind[1]}
				_, _ = fmt.Sscan(line, &h.From, &h.To) // a failure's To is half of the bad request's seed
				hits[p.Pid] = append(hits[p.Pid], h)
			}
		}
	}
	return hits
}

func (v *verdict) listCalls() {
	v.calls = map[*Proc][]int64{}
	for _, list := range v.runs {
		for _, x := range list {
			v.calls[x.proc] = append(v.calls[x.proc], x.at)
		}
	}
	for _, calls := range v.calls {
		slices.Sort(calls)
	}
}

// failed reports whether a run was in the call that failed or hung at some time.
func (v *verdict) failed(x *run, at int64) bool {
	calls := v.calls[x.proc]
	i, _ := slices.BinarySearch(calls, at)
	return i > 0 && calls[i-1] == x.at
}

// inHungCall reports whether a request was in the call that ended a process between two times.
func (v *verdict) inHungCall(q *Request, from, to int64) bool {
	return slices.ContainsFunc(v.runs[seedOf(q)], func(x run) bool {
		return x.at > from-1000*ms && x.at < to && slices.ContainsFunc(v.hits[x.proc.Pid], func(h Hit) bool {
			return h.How == "failed" && v.failed(&x, h.From) && v.failed(&x, v.r.Ended) && v.r.during(h.From, h.From, on(x.proc.Name, "hangcopy")) == nil
		})
	})
}

// grid has one request's runs, by stage and position, in the order of their starts.
type grid struct {
	q       *Request
	delay   int64 // a little under the step delay
	resumes []*Try
	runs    [][][]*run
	// passed is the first run of a stage that got to a position or beyond it.
	passed [][]*run
}

func (v *verdict) newGrid(q *Request, list []run) *grid {
	g := &grid{q: q, delay: 6 * ms, resumes: slices.Concat(q.Tries[1:], v.resumes[fmt.Sprint("q", q.N)])}
	if _, rest, set := strings.Cut(v.r.Flags, "--step-delay "); set {
		delay, _ := time.ParseDuration(strings.Fields(rest)[0])
		g.delay = int64(delay) * 3 / 4
	}
	for range v.r.Stages {
		g.runs, g.passed = append(g.runs, make([][]*run, len(q.Prompt)+q.Max+1)), append(g.passed, make([]*run, len(q.Prompt)+q.Max+1))
	}
	for i := range list {
		x := &list[i]
		for p := x.from; p < x.from+x.count; p++ {
			g.runs[x.stage][p] = append(g.runs[x.stage][p], x)
		}
		for p := x.from + x.count - 1; p >= 0 && g.passed[x.stage][p] == nil; p-- {
			g.passed[x.stage][p] = x
		}
	}
	return g
}

// index says which run of a position began at some time, or -1.
func (g *grid) index(stage, p int, at int64) int {
	return slices.IndexFunc(g.runs[stage][p], func(x *run) bool { return x.at == at })
}

// lap returns the runs that led to one of the last stage, if a token went round the whole pipeline again. Unlike a
// rebuild, that takes one position at a time, waits the step delay at each stage, and ends before the next begins.
func (g *grid) lap(end *run, p int) (lap []*run) {
	for x := end; x.whole == 1; {
		if lap = append(lap, x); x.stage == 0 {
			if slices.ContainsFunc(slices.Concat(g.runs[0][max(p-1, 0)], g.runs[0][p+1]), func(y *run) bool {
				return y.proc == x.proc && y.at > x.at-g.delay && y.at < end.at+g.delay && y != x
			}) {
				break
			}
			return lap
		}
		i := g.index(x.stage-1, p, x.source)
		if i < 1 || x.at-x.source < g.delay {
			break
		}
		x = g.runs[x.stage-1][p][i]
	}
	return nil
}

type outcome int

const (
	rebuild outcome = iota // an earlier run's result had been used
	twice                  // none had
	unread                 // nobody used any
	unsure                 // its gateway may have had the token, though no client or stage had yet. `baton audit` judges these
)

// judge says what the i-th run of a position was.
func (g *grid) judge(stage, p, i int) outcome {
	q, x, last := g.q, g.runs[stage][p][i], len(g.runs)-1
	token := p + 1 - len(q.Prompt)
	seenBy := func(at int64) bool { // a response's events are fewer than its tokens, so this errs late
		return token < len(q.Times) && q.Times[token] < at
	}
	if token >= 0 && last > 0 && slices.ContainsFunc(g.runs[last][p], func(end *run) bool {
		return end != g.runs[last][p][0] && slices.Contains(g.lap(end, p), x)
	}) {
		return twice
	}
	if slices.ContainsFunc(g.passed[stage:], func(first []*run) bool { return first[p] != nil && first[p].from > p }) {
		return rebuild // this stage or a later one had the position from its cache
	}
	if stage < last {
		switch reader := g.passed[stage+1][p]; {
		case reader == nil:
			return unread
		case g.index(stage, p, reader.source) < i:
			return rebuild
		}
		return twice
	}
	switch reader := g.passed[0][p+1]; { // a token takes a step delay to leave, so whoever had it sooner had an earlier run's
	case token < 0, seenBy(x.at + g.delay), reader != nil && reader.at < x.at+g.delay, q.End == "done" && q.Tries[len(q.Tries)-1].Ended < x.at:
		return rebuild
	case !q.Stream, !slices.ContainsFunc(g.resumes, func(t *Try) bool {
		return t.Sent > g.runs[stage][p][i-1].at-20*ms && t.Sent < x.at+20*ms && t.Seen <= token
	}):
		return unsure
	}
	return twice
}

// steps counts every position that an engine started again, and judges it by the brief:
//
//	(a) its first process was killed, paused or cut off from everybody before the next stage had used the result
//	(b) a rebuild, which delivers nothing new
//	(c) everything else. That fails the run, whether or not the documents excuse it
func (v *verdict) steps() {
	r := v.r
	for _, q := range r.Requests {
		list := v.runs[seedOf(q)]
		if len(list) == 0 || seedOf(q) == 0 {
			continue
		}
		g, counts, found := v.newGrid(q, list), map[string]int{}, map[string]string{}
		for stage, positions := range g.runs {
			causes := map[[2]*run]string{}
			for p, runs := range positions {
				counts["positions run"] += len(runs)
				for i := 1; i < len(runs); i++ {
					before, again, what := runs[i-1], runs[i], g.judge(stage, p, i)
					if what == rebuild {
						counts["(b) rebuilt"]++
						continue
					}
					cause, known := causes[[2]*run{before, again}]
					if !known {
						cause = v.cause(q, before, again)
						causes[[2]*run{before, again}] = cause
					}
					givenUp := slices.ContainsFunc(v.alarms[before.proc.Name], func(t int64) bool { return t > before.at && t < again.at+20*ms })
					if what == unsure && !givenUp && cause[1] == 'c' {
						cause = "(b) rebuilt, unless the audit objects"
					} else if what == unread && cause[1] == 'c' {
						cause = "(c, never read)" + cause[3:]
					}
					if counts[cause]++; cause[1] == 'c' && found[cause] == "" {
						found[cause] = fmt.Sprintf("%v position %d: %s at %s, then %s at %s %v", q, p, before.proc.Name, r.at(before.at), again.proc.Name, r.at(again.at), r.during(before.at-500*ms, again.at, nil))
					}
				}
			}
		}
		for name, n := range counts {
			v.count(name, n)
		}
		for _, cause := range slices.Sorted(maps.Keys(found)) {
			kind := "B5 a step ran twice " + cause
			if strings.Contains(cause, "never read") {
				kind = "(lead) " + kind
			}
			v.breach(kind, "%d positions: %s", counts[cause], found[cause])
		}
	}
}

// cause is "(a)" and what befell the first process, or "(c)" and the faults that were near.
func (v *verdict) cause(q *Request, before, again *run) string {
	const permit = 120 * ms
	for _, how := range []string{"failed", "killed", "crashed", "paused", "cut", "starved"} {
		for _, h := range v.hits[before.proc.Pid] {
			lasting := how == "killed" || how == "crashed"
			switch {
			case h.How != how || h.From > again.at:
			case how == "failed":
				if v.failed(before, h.From) {
					return "(a) its engine failed a call"
				}
			case lasting && h.From > before.at+1000*ms:
				return "(a) " + how + ", over 1 s later"
			case lasting, h.To >= before.at-5*ms && h.To-h.From >= permit-20*ms:
				return "(a) " + how
			}
		}
	}
	if v.r.during(before.at, again.at, on(before.proc.Name, "oneway")) != nil {
		return "(a) cut one way"
	}
	// A process that was paused between its permit check and its call starts that call late.
	if slices.ContainsFunc(v.hits[again.proc.Pid], func(h Hit) bool {
		return (h.How == "paused" || h.How == "starved") && h.From < before.at && again.at > h.To-30*ms && again.at < h.To+10*ms
	}) {
		return "(a) paused as its call began"
	}
	if slices.ContainsFunc(v.hits[before.proc.Pid], func(h Hit) bool {
		return h.How == "split" && h.From < again.at && h.To >= before.at-5*ms
	}) {
		return "(c) its first process was cut off with a gateway"
	}
	kinds := map[string]bool{}
	for _, f := range v.r.Faults {
		if f.From <= again.at && f.To >= before.at-500*ms {
			kinds[f.Kind] = true
		}
	}
	if slices.ContainsFunc(q.Tries, func(t *Try) bool { return t.End == "hop" && t.Ended > before.at-500*ms && t.Ended < again.at }) {
		kinds["a client's hop"] = true
	}
	return "(c) " + cmp.Or(strings.Join(slices.Sorted(maps.Keys(kinds)), ", "), "no fault")
}

// story prints one request's tries and runs, among the faults.
func story(r *Record, name string) {
	type event struct {
		at   int64
		text string
	}
	for _, q := range r.Requests {
		if fmt.Sprint("q", q.N) != name && (len(q.IDs) == 0 || !strings.Contains(q.IDs[0], name)) {
			continue
		}
		fmt.Println(q, q.End, q.Error, "cached", q.Cached, "logprobs", q.Logprobs, "penalty", q.Penalty, "tier", tierNames[q.Tier], "began", r.Began)
		var events []event
		for _, t := range q.Tries {
			events = append(events, event{t.Sent, fmt.Sprintf("try at %s, seen %d, resume %v", t.Target, t.Seen, t.Resume)}, event{t.Ended, fmt.Sprintf("try ends: %d %s %s", t.Status, t.End, t.Error)})
		}
		for _, f := range r.Faults {
			if f.To > q.Tries[0].Sent-3000*ms && f.From < q.Tries[len(q.Tries)-1].Ended {
				events = append(events, event{f.From, fmt.Sprint("FAULT ", f.Kind, f.Nodes, f.Other)}, event{f.To, fmt.Sprint("healed ", f.Kind, f.Nodes)})
			}
		}
		for _, l := range readLogs() {
			if at := l.Time.UnixNano(); at > q.Tries[0].Sent && at < q.Tries[len(q.Tries)-1].Ended && (l.Request == fmt.Sprint("q", q.N) || l.Level == "WARN" && l.Request == "" && l.ID == "" && !strings.Contains(l.line, "no quorum")) {
				events = append(events, event{at, fmt.Sprintf("    log of %s: %.170s", l.file, l.line[strings.Index(l.line, `"msg"`)+6:len(l.line)-2])})
			}
		}
		for i := 1; i < len(q.Times); i++ {
			if q.Times[i]-q.Times[i-1] > 150*ms {
				events = append(events, event{q.Times[i], fmt.Sprintf("the client gets the result of position %d, after %d ms", len(q.Prompt)+i-1, (q.Times[i]-q.Times[i-1])/ms)})
			}
		}
		open := map[*Proc]*[2]run{}
		flush := func(s *[2]run) {
			events = append(events, event{s[0].at, fmt.Sprintf("  %s (%d) runs %d-%d until %s", s[0].proc.Name, s[0].proc.Pid, s[0].from, s[1].from+s[1].count-1, r.at(s[1].at))})
		}
		for _, x := range readRuns(r)[seedOf(q)] {
			s := open[x.proc]
			if s != nil && s[1].from+s[1].count == x.from && x.at-s[1].at < 400*ms {
				s[1] = x
				continue
			} else if s != nil {
				flush(s)
			}
			open[x.proc] = &[2]run{x, x}
		}
		for _, s := range open {
			flush(s)
		}
		slices.SortFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
		for _, e := range events {
			fmt.Println(r.at(e.at), e.text)
		}
	}
}
