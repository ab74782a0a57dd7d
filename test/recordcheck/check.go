package main

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"
)

// verdict has counts, and violations by "PROMISE what".
type verdict struct {
	mu      sync.Mutex
	r       *Record
	counts  map[string]int
	broken  map[string][]string
	runs    map[uint64][]run  // by seed
	calls   map[*Proc][]int64 // when each began
	hits    map[int][]Hit     // by pid
	bills   map[string][]bill
	resumes map[string][]*Try  // of proxies, by X-Request-Id
	alarms  map[string][]int64 // when gateways gave each stage up
	worst   int64
}

func (v *verdict) count(name string, n int) { v.mu.Lock(); v.counts[name] += n; v.mu.Unlock() }

func (v *verdict) breach(kind, format string, args ...any) {
	v.mu.Lock()
	v.broken[kind] = append(v.broken[kind], fmt.Sprintf(format, args...))
	v.mu.Unlock()
}

func (r *Record) at(t int64) string { return fmt.Sprintf("%.3f", float64(t-r.Began)/1e9) }

func (q *Request) String() string {
	id := ""
	if len(q.IDs) > 0 {
		id, _, _ = strings.Cut(q.IDs[0], "@")
	}
	return fmt.Sprintf("q%d %s %s via %s %s stream=%v prompt=%d got=%d/%d tries=%d", q.N, id, q.Kind, q.Via, q.Tries[len(q.Tries)-1].Target, q.Stream, len(q.Prompt), max(len(q.Tokens), len(q.Times)), q.Max, len(q.Tries))
}

// during lists the faults that overlap a time, and fit.
func (r *Record) during(from, to int64, fit func(Fault) bool) (found []string) {
	for _, f := range r.Faults {
		if f.From <= to && f.To >= from && (fit == nil || fit(f)) {
			name := f.Nodes[0]
			if f.Other != "" {
				name += "|" + f.Other
			}
			found = append(found, fmt.Sprintf("%s(%s %s-%s)", f.Kind, name, r.at(f.From), r.at(f.To)))
		}
	}
	return found
}

func on(name string, verbs ...string) func(Fault) bool {
	return func(f Fault) bool {
		verb, _, _ := strings.Cut(f.Kind, "-")
		return (slices.Contains(f.Nodes, name) || f.Other == name) && (len(verbs) == 0 || slices.ContainsFunc(verbs, func(v string) bool { return strings.Contains(verb, v) }))
	}
}

// outage reports whether a fault leaves no holder of some stage, or no gateway.
func outage(f Fault) bool {
	verb, target, _ := strings.Cut(f.Kind, "-")
	return everyPeer(target) && !slices.Contains([]string{"nodir", "nogw", "move", "reset", "rot", "truncate", "fulldisk", "baddisk", "slowdisk", "hungdisk"}, verb)
}

func everyPeer(target string) bool {
	return slices.Contains([]string{"column", "stages", "gateways", "cluster"}, target)
}

// lostJuries are the outages that follow if two gateways are out while the directory is (D20).
func (r *Record) lostJuries() (outages []Fault) {
	for i, a := range r.Faults {
		for _, b := range r.Faults[:i] {
			from, to := max(a.From, b.From), min(a.Back, b.Back)
			if strings.HasSuffix(a.Kind, "-gw") && strings.HasSuffix(b.Kind, "-gw") && from < to && r.during(from, to, func(f Fault) bool { return strings.HasSuffix(f.Kind, "-directory") }) != nil {
				outages = append(outages, Fault{Kind: "most-gateways", Nodes: []string{"jury"}, From: from, To: to})
			}
		}
	}
	return outages
}

func newVerdict(r *Record) *verdict {
	return &verdict{r: r, counts: map[string]int{}, broken: map[string][]string{}, runs: readRuns(r), hits: readHits(r), bills: readBills(), resumes: map[string][]*Try{}, alarms: map[string][]int64{}}
}

func (v *verdict) check() *verdict {
	r := v.r
	sort.Slice(r.Faults, func(i, j int) bool { return r.Faults[i].From < r.Faults[j].From })
	sort.Slice(r.Requests, func(i, j int) bool { return r.Requests[i].N < r.Requests[j].N })
	for _, f := range r.Faults {
		v.count("fault "+f.Kind, 1)
	}
	r.Faults = append(r.Faults, r.lostJuries()...)
	v.count("harness stalls over 100 ms", len(r.Stalls))
	for name, n := range r.Metrics {
		v.count(name, n)
	}
	v.logs()
	v.listCalls()
	v.answers()
	v.sharing()
	ids := map[string]int{}
	for _, q := range r.Requests {
		v.ending(q)
		v.waits(q)
		v.badRequest(q)
		for _, id := range q.IDs {
			if other, taken := ids[id]; taken {
				v.breach("H21 two requests have one id", "%v and q%d", q, other)
			}
			ids[id] = q.N
		}
	}
	last := map[string]Epoch{}
	for _, e := range r.Epochs {
		if p, ok := last[e.Name]; ok && (e.Epoch < p.Epoch || e.Epoch == p.Epoch && e.Pid != p.Pid) && r.during(0, e.At, func(f Fault) bool { return f.Kind == "wipe-directory" }) == nil {
			v.breach("D2 an epoch fell, or was granted twice", "%+v then %+v", p, e)
		}
		last[e.Name] = e
	}
	promises := map[string]string{"unexpected-exit": "O8", "bad-exit": "C35", "no-exit": "W2", "slow-drain": "O5", "stuck-drain": "O5", "no-return": "C32 D21", "still-live": "H12", "metrics": "O28", "command": "C33"}
	for _, n := range r.Notes {
		v.breach(promises[n.Kind]+" "+n.Kind, "%s %s %v", r.at(n.At), n.Text, r.during(n.At-5000*ms, n.At, nil))
	}
	v.steps()
	v.usage()
	v.cordons()
	v.audit()
	return v
}

type logLine struct {
	Time                                    time.Time
	Level, Msg, Stage, Because, Request, ID string
	Tokens                                  int
	file, line                              string
}

func readLogs() (lines []logLine) {
	names, _ := filepath.Glob(file("*.log"))
	for _, name := range names {
		data, _ := os.ReadFile(name)
		for line := range strings.Lines(string(data)) {
			l := logLine{file: strings.TrimSuffix(filepath.Base(name), ".log"), line: line}
			if json.Unmarshal([]byte(line), &l) != nil || l.Level == "" || !strings.HasPrefix(l.file, "directory") {
				lines = append(lines, l)
			}
		}
	}
	return lines
}

func (v *verdict) logs() {
	for _, l := range readLogs() {
		switch t := l.Time.UnixNano(); {
		case strings.HasPrefix(l.line, "panic") || strings.HasPrefix(l.line, "fatal error") || strings.Contains(l.line, "DATA RACE") || strings.Contains(l.line, "panic serving"):
			v.breach("crash", "%s: %.300s", l.file, l.line)
		case l.Msg == "taking work back from a stage":
			if v.alarms[l.Stage] = append(v.alarms[l.Stage], t); v.r.during(t-1500*ms, t, nil) == nil && t > v.r.Began && t < v.r.Ended {
				v.count("alarm with no fault: "+l.Because, 1)
			}
		case l.Msg == "resumed a stream":
			v.count("resumes by a proxy", 1)
			v.resumes[l.Request] = append(v.resumes[l.Request], &Try{Sent: t, Seen: l.Tokens})
		case l.Level == "ERROR":
			v.count("log error: "+l.Msg, 1)
		}
	}
}

// answers compares all that each client got with the model's own answer.
func (v *verdict) answers() {
	families := map[string][]*Request{}
	for _, q := range v.r.Requests {
		families[q.Family] = append(families[q.Family], q)
	}
	var wg sync.WaitGroup
	next := make(chan []*Request)
	for range runtime.NumCPU() {
		wg.Go(func() {
			m := &fake{stages: v.r.Stages, work: v.r.Work, stateBytes: v.r.State, activationBytes: v.r.Activation}
			for family := range next {
				for _, q := range family {
					v.answer(m, q)
				}
			}
		})
	}
	for _, family := range families {
		next <- family
	}
	close(next)
	wg.Wait()
}

func (v *verdict) answer(m *fake, q *Request) {
	for _, odd := range q.Odd {
		v.breach("H11 H13 H17 the form of a reply", "%v: %s", q, odd)
	}
	if len(q.IDs) > 1 {
		v.breach("H18 P1 the id changed", "%v: %v", q, q.IDs)
	}
	if named := cmp.Or(q.TierNamed, "default"); q.End == "done" && named != serviceTiers[q.Tier] {
		v.breach("S9 the reply names another tier", "%v: %s, want %s", q, named, serviceTiers[q.Tier])
	}
	if len(q.Cached) > 1 {
		v.breach("G4 cached_tokens changed", "%v: %v", q, q.Cached)
	}
	done, limit := q.End == "done", max(len(q.Tokens), len(q.Times))+4
	if done {
		limit = q.Max
	} else if limit == 4 {
		return
	}
	want := m.expect(q, limit)
	v.count("tokens checked", min(len(want.Tokens), limit))
	same := func(got, want string) bool { return got == want || !done && strings.HasPrefix(want, got) }
	switch {
	case q.Path != "/v1/responses" && !slices.Equal(q.Tokens, want.Tokens[:min(len(q.Tokens), len(want.Tokens))]):
		at := 0
		for at < len(want.Tokens) && q.Tokens[at] == want.Tokens[at] {
			at++
		}
		v.breach("B13 B14 wrong tokens", "%v: from token %d", q, at)
	case q.Path != "/v1/responses" && done && len(q.Tokens) != len(want.Tokens):
		v.breach("B5 tokens were dropped", "%v: want %d", q, len(want.Tokens))
	case !same(q.Text, want.Text) || !same(q.Reasoning, want.Reasoning):
		v.breach("B13 H5 wrong text", "%v: %d and %d bytes, want %d and %d; stop %q", q, len(q.Text), len(q.Reasoning), len(want.Text), len(want.Reasoning), q.Stop)
	case done && q.Finish != want.Finish && (q.Path != "/v1/responses" || want.Finish != "tool_calls"):
		v.breach("H11 wrong finish reason", "%v: %q, want %q", q, q.Finish, want.Finish)
	case done && (q.Usage == nil || q.Usage.Prompt != len(q.Prompt) || q.Usage.Completion != len(want.Tokens)):
		v.breach("H18 wrong usage", "%v: %+v, want %d", q, q.Usage, len(want.Tokens))
	}
	if q.Logprobs {
		v.count("requests with logprobs", 1)
		ok := len(q.Scores) == len(q.Tokens) && len(q.Scores) <= len(want.Scores)
		for i := 0; ok && i < len(q.Scores); i++ {
			a, b := q.Scores[i], want.Scores[i]
			ok = a.Token == b.Token && a.Top == b.Top && math.Abs(a.Value-b.Value) < 1e-6
		}
		if !ok {
			v.breach("H6 wrong logprobs", "%v: %d scores", q, len(q.Scores))
		}
	}
	if q.Tools > 0 {
		v.count("requests with tools", 1)
	}
	ok := len(q.Calls) == len(want.Calls) || !done && len(q.Calls) < len(want.Calls)
	for i := 0; ok && i < len(q.Calls); i++ {
		ok = q.Calls[i].Name == want.Calls[i].Name && same(q.Calls[i].Arguments, want.Calls[i].Arguments)
	}
	if !ok {
		v.breach("H6 wrong tool calls", "%v: %v, want %v", q, q.Calls, want.Calls)
	}
}

// sharing checks that what a request found stored was sent earlier under its own key and salt.
func (v *verdict) sharing() {
	type tenant struct {
		key   int
		salt  string
		first uint16
	}
	groups := map[tenant][]*Request{}
	for _, q := range v.r.Requests {
		t := tenant{q.Key, q.Salt, q.Prompt[0]}
		groups[t] = append(groups[t], q)
	}
	for _, group := range groups {
		for _, q := range group {
			if len(q.Cached) == 0 || q.Cached[0] == 0 {
				continue
			}
			v.count("requests with cached tokens", 1)
			n := q.Cached[0]
			found := n <= len(q.Prompt) && slices.ContainsFunc(group, func(p *Request) bool {
				k := min(n, len(p.Prompt))
				if p == q || p.Tries[0].Sent > q.Tries[len(q.Tries)-1].Ended || !slices.Equal(p.Prompt[:k], q.Prompt[:k]) {
					return false
				}
				return k == n || len(p.Tokens) >= n-k && slices.Equal(p.Tokens[:n-k], q.Prompt[k:n])
			})
			retried := len(q.Tries) > 1 || q.Via == "proxy" && v.r.during(q.Tries[0].Sent, q.Tries[0].Ended, atGateway) != nil
			if !found && !retried {
				v.breach("S2 cached tokens that this key and salt never sent", "%v: %d", q, n)
			}
		}
	}
}

func atGateway(f Fault) bool {
	return strings.HasSuffix(f.Kind, "-gw") || f.Other != "" || slices.ContainsFunc(f.Nodes, func(n string) bool { return strings.HasPrefix(n, "gateway") }) || outage(f)
}

func (v *verdict) ending(q *Request) {
	r, t := v.r, q.Tries[len(q.Tries)-1]
	v.count("requests", 1)
	v.count("kind "+q.Kind, 1)
	v.count("end "+q.End, 1)
	v.count("resumes by the client", len(slices.DeleteFunc(slices.Clone(q.Tries), func(t *Try) bool { return !t.Resume || t.Status != 200 })))
	around := r.during(t.Sent-3000*ms, t.Ended, nil)
	if len(around) > 8 {
		around = around[len(around)-8:]
	}
	detail := fmt.Sprintf("%v sent %s ended %s status %d %.200q %v", q, r.at(t.Sent), r.at(t.Ended), t.Status, q.Error, around)
	code, _, _ := strings.Cut(q.Error, ":")
	accepted := slices.ContainsFunc(q.Tries, func(t *Try) bool { return t.Status == 200 })
	switch q.End {
	case "hung":
		v.breach("B16 a request hangs", "%s", detail)
	case "error":
		if code == "request_too_large_for_stage" {
			v.count("refused as too large", 1)
		} else if q.Bad != "" {
			v.count("bad request ends as "+code, 1)
		} else if _, flags, _ := strings.Cut(r.Flags, "gateway:"); code == "gateway_stopped" && q.Via != "proxy" && strings.Contains(flags, "--drain-timeout") {
			v.count("failed as its gateway's drain timed out", 1)
		} else if r.during(t.Ended-28000*ms, t.Ended-28000*ms, func(f Fault) bool {
			return (outage(f) || on(t.Target, "cut", "nodir", "unplug", "pause")(f) && q.Via == "direct") && f.To > t.Ended-4000*ms
		}) != nil {
			v.count("failed in a long outage", 1)
		} else {
			v.breach("B1 a request failed: "+code, "%s", detail)
		}
	case "cut":
		if q.Via == "resume" || r.during(t.Sent, t.Ended, on(t.Target, "kill", "crash")) == nil {
			v.breach("B1 P1 a request was cut", "%s", detail)
		}
	case "unanswered":
		if accepted || r.during(t.Sent-1500*ms, t.Ended, on(t.Target)) == nil {
			v.breach("B16 a request got no answer", "%s", detail)
		}
	case "refused":
		v.count(fmt.Sprintf("refused %.70s", q.Error), 1)
		excuse := func(f Fault) bool {
			return outage(f) || on(t.Target)(f) || q.Via == "proxy" && atGateway(f) && t.Status == 429
		}
		switch {
		case q.Bad != "":
		case accepted:
			v.breach("H22 a resume was refused for good", "%s", detail)
		case strings.Contains(q.Error, "is starting") && slices.ContainsFunc(r.Faults, func(f Fault) bool { return on(t.Target)(f) && f.From < t.Sent && t.Sent < f.Back }):
		case t.Status == 503 && r.during(t.Sent-3000*ms, t.Ended, excuse) == nil:
			v.breach("B17 503 though every stage has a well holder: "+code, "%s", detail)
		case t.Status == 429 && t.Ended-t.Sent <= 3000*ms && q.Tier > 0: // all but batch work may wait for room
		case t.Ended-t.Sent > 1500*ms && q.Stream && (q.Via != "proxy" || t.Ended-t.Sent > 3000*ms) && r.during(t.Sent-3000*ms, t.Ended, func(f Fault) bool { return excuse(f) || atGateway(f) }) == nil:
			v.breach("G3 a slow refusal", "%s", detail)
		}
	}
	if first := q.Tries[0]; q.Via == "resume" && first.Answered-first.Sent > 2500*ms && r.during(first.Sent-1500*ms, first.Answered, on(first.Target)) == nil {
		v.breach("B16 a request got no answer for 2.5 s", "%v: %d at %s, sent %s %v", q, first.Status, r.at(first.Answered), r.at(first.Sent), r.during(first.Sent, first.Answered, nil))
	}
	for _, t := range q.Tries {
		gone := func(f Fault) bool {
			return outage(f) && !strings.HasPrefix(f.Kind, "drain") && !strings.HasPrefix(f.Kind, "flap") && !strings.HasPrefix(f.Kind, "stutter") && !strings.Contains(f.Kind, "-cluster") && !strings.Contains(f.Kind, "-gateways") && t.Sent > f.From+3000*ms && t.Answered < f.To
		}
		if t.Status != 0 && !t.Resume && r.during(t.Sent, t.Sent, gone) != nil && q.Stream {
			if v.count("new requests in an outage", 1); t.Status == 200 {
				v.breach("B17 accepted, 3 s into an outage", "%v at %s", q, r.at(t.Sent))
			}
		}
		if t.Resume && t.Status == 429 {
			v.breach("H22 a signed resume got 429", "%v at %s: %s", q, r.at(t.Sent), t.Error)
		}
		if q.Via == "resume" && (t.Quiet > 2000*ms || t.Status == 200 && t.Error == "silent") && r.during(t.Sent-3000*ms, t.Ended, on(t.Target, "pause", "unplug", "kill", "noclient")) == nil {
			v.breach("H20 no comment for 2 s", "%v at %s", q, r.at(t.Ended))
		}
	}
}

func (v *verdict) waits(q *Request) {
	r := v.r
	if !q.Stream || q.Tries[0].Status != 200 || q.Tier == 0 || q.Bad != "" {
		return
	}
	times := append([]int64{q.Tries[0].Answered}, q.Times...)
	if q.End != "done" && q.End != "hangup" {
		times = append(times, q.Tries[len(q.Tries)-1].Ended)
	}
	for i := 1; i < len(times); i++ {
		from, to := times[i-1], times[i]
		for k, t := range q.Tries[1:] { // the client's own delay does not count
			if gap := t.Sent - q.Tries[k].Ended; t.Sent > from && t.Sent < to && q.Tries[k].Status == 200 {
				from += gap
			}
		}
		if to-from < 500*ms || to-from < 32000*ms && v.inHungCall(q, from, to) {
			continue
		}
		excused := r.during(from-1000*ms, to, func(f Fault) bool {
			return outage(f) || q.Via != "resume" && on(q.Tries[0].Target, "pause", "stutter", "unplug", "cut", "flap", "oneway", "nogw", "lossy", "noclient")(f)
		}) != nil
		if i > 1 && !excused {
			v.worst = max(v.worst, to-from)
		}
		detail := fmt.Sprintf("%v waited %.1f s for token %d from %s %v", q, float64(to-from)/1e9, i, r.at(from), r.during(from-1000*ms, to, nil))
		switch {
		case to-from > 32000*ms && q.Via == "direct" && r.during(from, to, on(q.Tries[0].Target, "pause", "unplug")) == nil, to-from > 32000*ms && !excused:
			v.breach("C12 no ending within 30 s", "%s", detail)
		case to-from > 5000*ms && !excused && i > 1:
			v.breach("B18 a wait over 5 s", "%s", detail)
		case to-from > 8000*ms && !excused:
			v.breach("(lead) a first token after over 8 s", "%s", detail)
		case excused && r.during(to-6000*ms, to, nil) == nil:
			v.breach("(lead) a wait that outlasted its outage by 6 s", "%s", detail)
		case to-from > 3200*ms && !excused && i > 1:
			v.breach("(lead) a wait over 3.2 s", "%s", detail)
		}
	}
}

func (v *verdict) print() int {
	var line []string
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		if v.counts[name] != 0 {
			line = append(line, fmt.Sprintf("%s=%d", name, v.counts[name]))
		}
	}
	fmt.Printf("%s; worst wait %.2f s\n", strings.Join(line, "; "), float64(v.worst)/1e9)
	code, totals := 0, map[string]int{}
	for _, kind := range slices.Sorted(maps.Keys(v.broken)) {
		list := v.broken[kind]
		fmt.Printf("!! %s: %d\n", kind, len(list))
		for i := range min(len(list), *examples) {
			fmt.Printf("     %s\n", list[i*len(list)/min(len(list), *examples)])
		}
		if totals[kind] = len(list); kind[0] != '(' {
			code = 1
		}
	}
	if summary, err := json.Marshal(obj{"counts": v.counts, "broken": totals, "worst": v.worst}); err == nil {
		must(os.WriteFile(file("summary.json"), summary, 0o644))
	}
	fmt.Println([]string{"right: no promise was broken", "fault: see the lines with !!"}[code])
	return code
}

// seedOf is the default seed, which names a request in the engines' records.
func seedOf(q *Request) uint64 {
	if len(q.IDs) == 0 {
		return 0
	}
	id, _, _ := strings.Cut(q.IDs[0], "@")
	raw, err := hex.DecodeString(id[len(id)-16:])
	must(err)
	return binary.BigEndian.Uint64(raw)
}
