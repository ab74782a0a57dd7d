package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// This file checks what an operator relies on: usage records, cordons, the harm of bad requests, and baton's own audit.

// bill is a line of a usage file, or a row of `baton usage`.
type bill struct {
	ID, Key, Tier, Outcome string
	Request                string `json:"request_id"`
	Prompt                 int    `json:"prompt_tokens"`
	Cached                 int    `json:"cached_tokens"`
	Output                 int    `json:"output_tokens"`
	Computed               int    `json:"computed_tokens"`
	KeyUnknown             bool   `json:"key_unknown"`
	Requests, Completed    int
}

func (b bill) answered() bool { return b.Output > 0 || b.Outcome == "completed" }

// readBills returns the lines of each X-Request-Id.
func readBills() map[string][]bill {
	bills := map[string][]bill{}
	names, _ := filepath.Glob(file("usage/*/usage-*.jsonl"))
	for _, name := range names {
		data, _ := os.ReadFile(name)
		for line := range strings.Lines(string(data)) {
			if b := (bill{}); json.Unmarshal([]byte(line), &b) == nil {
				bills[b.Request] = append(bills[b.Request], b)
			}
		}
	}
	return bills
}

// merge follows the guide's rule, and returns one bill for each completion id that counts.
func merge(lines []bill) (bills []bill) {
	byID := map[string][]bill{}
	for _, l := range lines {
		byID[l.ID] = append(byID[l.ID], l)
	}
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		if b := mergeOne(byID[id]); b.answered() || b.Prompt > 0 {
			bills = append(bills, b)
		}
	}
	return bills
}

// mergeOne returns the bill of one id. Its Computed is how many of the reply's cached positions a line with no output computed.
func mergeOne(lines []bill) bill {
	b, computed, failed := lines[0], map[int]bool{}, false
	for _, l := range lines {
		if l.Output > b.Output || l.Output == b.Output && l.Outcome == "completed" {
			b = l
		}
	}
	for _, l := range lines {
		if b.KeyUnknown && !l.KeyUnknown {
			b.Key, b.KeyUnknown = l.Key, false
		}
		if l.Output > 0 {
			if b.Cached = min(b.Cached, l.Cached); slices.Index(tierNames, l.Tier) > slices.Index(tierNames, b.Tier) {
				b.Tier = l.Tier
			}
		}
		if l.Outcome == "failed" {
			failed = true
			continue
		}
		for position := range l.Computed {
			computed[l.Cached+position] = true
		}
	}
	b.Computed = 0
	switch {
	case b.answered():
		for position := range computed {
			if position < b.Cached {
				b.Computed++
			}
		}
		b.Cached -= b.Computed
	case failed:
		b.Prompt, b.Cached = 0, 0
	default:
		b.Prompt, b.Cached = len(computed), 0
	}
	return b
}

func (v *verdict) usage() {
	r, sums := v.r, map[[2]string]bill{}
	for _, q := range r.Requests {
		lines := v.bills[fmt.Sprint("q", q.N)]
		bills, got, first, last := merge(lines), max(len(q.Tokens), len(q.Times)), q.Tries[0], q.Tries[len(q.Tries)-1]
		for _, b := range bills {
			s := sums[[2]string{b.Key, b.Tier}]
			s.Key, s.Tier, s.Requests, s.Prompt, s.Cached, s.Output = b.Key, b.Tier, s.Requests+1, s.Prompt+b.Prompt, s.Cached+b.Cached, s.Output+b.Output
			if b.Outcome == "completed" {
				s.Completed++
			}
			sums[[2]string{b.Key, b.Tier}] = s
		}
		breach := func(kind string) {
			v.breach(kind, "%v %s at %s, cached %v, tier %s: %+v %v", q, q.End, r.at(last.Ended), q.Cached, tierNames[q.Tier], lines, r.during(first.Sent, last.Ended+100*ms, atGateway))
		}
		killed := func(from int64) bool {
			return r.during(from, last.Ended+200*ms, func(f Fault) bool { return atGateway(f) && strings.Contains(f.Kind, "kill") }) != nil
		}
		b := append(bills, bill{})[0]
		switch done := q.End == "done" && q.Usage != nil; {
		case slices.ContainsFunc(lines, func(l bill) bool { return l.KeyUnknown }):
			breach("A3 a key that was never removed is unknown")
		case slices.ContainsFunc(lines, func(l bill) bool { return l.Computed > l.Prompt || l.Computed > 0 && l.Output > 0 }):
			breach("A3 computed tokens beside an output, or beyond the prompt")
		case len(bills) > 1 && (q.Via == "proxy" || q.Ticket):
			breach("A1 H21 a request is billed twice")
		case len(bills) > 1: // it was sent again with no ticket
		case done && (b.Outcome != "completed" || b.Output < q.Usage.Completion):
			if !killed(last.Ended - 200*ms) {
				breach("A7 a completed request is billed short")
			}
		case done && b.Output > q.Usage.Completion:
			breach("A3 a completed request is billed for more tokens than it had")
		case done && b.Cached != q.Usage.Details.Cached-b.Computed:
			breach("A3 the bill's cached tokens are not the reply's")
		case b.ID != "" && (b.answered() && b.Prompt != len(q.Prompt) || b.Key != fmt.Sprint("k", q.Key) || b.Tier != tierNames[q.Tier]):
			breach("A3 the bill has another prompt, key or tier")
		case done:
			v.count("bills that match", 1)
		case b.Output < got && !killed(first.Sent):
			breach("A3 tokens that a client got are not billed")
		case b.Output < len(q.Times) && r.during(q.Times[b.Output]-3000*ms, q.Times[b.Output]+1500*ms, atGateway) == nil:
			breach("A8 a kill lost over a second of usage")
		case b.ID != "" && !q.Stream && q.Via == "direct" && last.Status >= 400:
			breach("A3 a request that got only an error is billed")
		}
	}
	var report struct{ Rows []bill }
	data, _ := os.ReadFile(file("usage.json"))
	if json.Unmarshal(data, &report) != nil || len(report.Rows) != len(sums) || slices.ContainsFunc(report.Rows, func(b bill) bool { return b != sums[[2]string{b.Key, b.Tier}] }) {
		v.breach("A4 `baton usage` has other sums", "%s, want %+v", data, sums)
	}
}

// cordons checks that a cordoned machine starts on no new request.
func (v *verdict) cordons() {
	for _, c := range v.r.Cordons {
		for _, q := range v.r.Requests {
			if q.Tries[0].Sent < c.From || q.Tries[0].Sent > c.To {
				continue
			}
			v.count("requests during a cordon", 1)
			begun := map[int]bool{}
			for _, x := range v.runs[seedOf(q)] {
				if !begun[x.stage] && x.at < c.To && slices.Contains(c.Nodes, x.proc.Name) {
					v.breach("C33 a cordoned stage got a new request", "%v: %s at %s, cordoned at %s %v", q, x.proc.Name, v.r.at(x.at), v.r.at(c.From), v.r.during(q.Tries[0].Sent-1000*ms, x.at, nil))
				}
				begun[x.stage] = true
			}
		}
	}
}

func (v *verdict) badRequest(q *Request) {
	if q.Bad == "" || seedOf(q) == 0 {
		return
	}
	ended := 0
	for _, hits := range v.hits {
		if slices.ContainsFunc(hits, func(h Hit) bool {
			return h.How == "failed" && h.To == int64(seedOf(q)>>1) && slices.ContainsFunc(hits, func(c Hit) bool { return c.How == "crashed" && c.From < h.From+300*ms })
		}) {
			ended++
		}
	}
	v.count(fmt.Sprintf("bad requests (%s) that ended %d processes", q.Bad, ended), 1)
	if ended > map[string]int{"exit": 8, "crash": 3, "hang": 3}[q.Bad] {
		v.breach("W9 a bad request ended too many processes", "%v: %s, %d", q, q.Bad, ended)
	}
}

// audit passes on what `baton audit` says. Only it can see frames, and so judge B15.
func (v *verdict) audit() {
	data, err := os.ReadFile(file("audit.json"))
	if err != nil {
		return
	}
	var report struct {
		Fenced     int `json:"fenced_frames"`
		Redone     int `json:"redone_steps"`
		Violations []struct {
			Promise, What string
			Generation    uint64
		}
	}
	if json.Unmarshal(data, &report) != nil {
		v.breach("(lead) the audit failed", "%.300s", data)
	}
	v.count("audit: fenced frames", report.Fenced)
	v.count("audit: redone steps", report.Redone)
	for _, x := range report.Violations {
		v.breach("audit: "+x.Promise, "generation %x: %s", x.Generation, x.What)
	}
}
