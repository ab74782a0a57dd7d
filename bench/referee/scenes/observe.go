package scenes

// What an operator can see of a running cluster: status, readiness, metrics and traces.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"referee/testbed"
	"slices"
	"strconv"
	"strings"
	"time"
)

func (s *scene) status() (map[string]testbed.Row, error) {
	s.statusTurn.Lock()
	defer s.statusTurn.Unlock()
	status, err := s.site.Status(context.Background(), commandLimit, s.baton)
	if err != nil {
		return nil, err
	}
	sample := Sample{s.now(), status.All()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Samples = append(s.rec.Samples, sample)
	serving := map[string]testbed.Row{}
	for _, row := range testbed.Serving(sample.Rows) {
		// Status shows a dead process until its lease ends. It knows a member's pid only under "baton up".
		if row.PID == 0 || testbed.Owned(row.PID) {
			serving[row.Name] = row
		}
	}
	return serving, nil
}

// settle waits until every node serves and every gateway is ready. That ends the excuses of healed faults.
func (s *scene) settle() map[string]testbed.Row {
	const limit = 30 * time.Second // the documents give none, but streams would have failed by then
	var serving map[string]testbed.Row
	var err error
	took := poll(limit, func() bool {
		if serving, err = s.status(); err != nil {
			return false
		}
		for _, name := range s.wanted() {
			if _, ok := serving[name]; !ok {
				err = errors.Join(err, fmt.Errorf("%s is not serving", name))
			} else if slices.Contains(s.gateways, name) {
				_, unready := s.get(s.url(name) + "/ready")
				err = errors.Join(err, unready)
			}
		}
		return err == nil
	})
	s.read("recovers", took, limit.Seconds(), "seconds until all served (%v); %s", err, s.rec.around(s.now(), s.now()))
	s.must(err)
	s.closeFaults(false)
	return serving
}

func (s *scene) get(url string) (string, error) {
	body, status, err := testbed.Get(url, s.token)
	if status == http.StatusTooManyRequests { // a gateway that is full is not broken
		return body, nil
	}
	return body, err
}

// metrics is one scrape.
type metrics string

// sum adds up the series that begin with any of the prefixes. A metric that has gone missing must not read as zero.
func (s *scene) sum(m metrics, prefixes ...string) (total float64) {
	for _, prefix := range prefixes {
		if !strings.Contains(string(m), "\n"+prefix) {
			s.abort(fmt.Errorf("no metric begins with %s", prefix))
		}
		for line := range strings.Lines(string(m)) {
			if strings.HasPrefix(line, prefix) {
				value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndex(line, " "):]), 64)
				s.must(err)
				total += value
			}
		}
	}
	return total
}

func (s *scene) scrape(nodes ...*node) (m metrics) {
	for _, n := range nodes {
		text, err := s.get("http://" + n.metricsAddress() + "/metrics")
		s.must(err)
		m += metrics(text)
	}
	return m
}

func (s *scene) failovers() float64 {
	return s.sum(s.scrape(s.role(testbed.Gateway)...), `baton_gateway_moves_total{kind="failover"}`)
}

// busiest returns the holder that runs the most generations, so that a fault has something to hit.
func (s *scene) busiest(among []*node) *node {
	serving, err := s.status()
	s.must(err)
	return slices.MaxFunc(among, func(a, b *node) int { return serving[a.name].Live - serving[b.name].Live })
}

func (s *scene) victim() *node { return s.busiest(s.holders(s.random.IntN(stages))) }

// member returns the directory's leader two times in three.
func (s *scene) member() *node {
	serving, err := s.status()
	s.must(err)
	leader := s.random.IntN(3) > 0
	if found := s.where(func(n *node) bool { return n.Role == testbed.Directory && serving[n.name].Leader == leader }); len(found) > 0 {
		return pick(s, found)
	}
	return pick(s, s.role(testbed.Directory))
}

// keepsEpochs runs a step, after which every name must have the process and the epoch that it had.
func (s *scene) keepsEpochs(promise, what string, step func()) {
	before := s.settle()
	step()
	after := s.settle()
	var changed []string
	for name, was := range before {
		if was.Epoch != after[name].Epoch || was.PID != after[name].PID {
			changed = append(changed, name)
		}
	}
	s.read(promise, float64(len(changed)), 0, "names whose epoch changed through %s %v", what, changed)
}

func (s *scene) checkFreed(after string) {
	var left float64
	took := poll(20*time.Second, func() bool {
		left = s.sum(s.scrape(s.role(testbed.Stage)...), "baton_stage_generations", "baton_stage_spares", "baton_stage_reserved_bytes")
		return left == 0
	})
	s.read("freed", took, 10, "seconds until stages held nothing after %s", after)
}

func (s *scene) checkAccounts() {
	for _, n := range s.role(testbed.Gateway) {
		m := s.scrape(n)
		accepted, ended := s.sum(m, "baton_gateway_accepted_total"), s.sum(m, "baton_gateway_ended_total")
		s.expect("accounts", accepted == ended, "%s accepted %v requests and ended %v, with no client left", n.name, accepted, ended)
	}
	for id, tokens := range s.traceable() {
		out, err := s.run(s.baton, "trace", id, "--json")
		var traces []struct {
			Outcome string
			Tokens  int
		}
		ok := err == nil && json.Unmarshal([]byte(out), &traces) == nil &&
			len(traces) == 1 && traces[0].Outcome == "completed" && traces[0].Tokens == tokens
		s.expect("accounts", ok, "%s completed with %d tokens, but its trace is %s (%v)", id, tokens, out, err)
	}
}

// traceable picks completed requests that a gateway's history must hold, with their counts of tokens.
func (s *scene) traceable() map[string]int {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := map[string]int{}
	for _, i := range s.random.Perm(len(s.rec.Requests)) {
		r := s.rec.Requests[i]
		a := r.last()
		// A killed gateway loses "its last 200 ms of records". One that meets a stop string may be a token further.
		if len(found) < 10 && len(r.Attempts) == 1 && a.completed() && r.Stop == "" && a.Events[0].ID != "" &&
			!s.rec.any(a.Gateway, a.Sent, a.Ended+time.Second, gatewayDead) {
			found[a.Events[0].ID] = len(r.Want.Tokens)
		}
	}
	return found
}
