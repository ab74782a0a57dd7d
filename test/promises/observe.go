package main

// What an operator can see of a running cluster: status, readiness, metrics and traces.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

func (s *scene) status() (map[string]Row, error) {
	s.statusTurn.Lock()
	defer s.statusTurn.Unlock()
	out, err := s.run(s.baton, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct{ Directories, Gateways, Endpoints []Row }
	s.must(json.Unmarshal([]byte(out), &status))
	sample := Sample{s.now(), slices.Concat(status.Directories, status.Gateways, status.Endpoints)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rec.Samples = append(s.rec.Samples, sample)
	serving := map[string]Row{}
	for _, row := range sample.Rows {
		if row.State == "serving" && !s.dead[row.PID] {
			serving[row.Name] = row
		}
	}
	return serving, nil
}

// settle waits until every node serves and every gateway is ready. That ends the excuses of healed faults.
func (s *scene) settle() map[string]Row {
	const limit = 30 * time.Second // the documents give none, but streams would have failed by then
	var serving map[string]Row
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
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	s.must(err)
	req.Header.Set("Authorization", "Bearer "+s.token)
	resp, err := web.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	// A gateway that is full is not broken.
	if err == nil && resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusTooManyRequests {
		err = fmt.Errorf("%s: %s: %s", url, resp.Status, body)
	}
	return string(body), err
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
	return s.sum(s.scrape(s.role("gateway")...), `baton_gateway_moves_total{kind="failover"}`)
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
	if found := s.where(func(n *node) bool { return n.role == "directory" && serving[n.name].Leader == leader }); len(found) > 0 {
		return pick(s, found)
	}
	return pick(s, s.role("directory"))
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
		left = s.sum(s.scrape(s.role("stage")...), "baton_stage_generations", "baton_stage_spares", "baton_stage_reserved_bytes")
		return left == 0
	})
	s.read("freed", took, 10, "seconds until stages held nothing after %s", after)
}

func (s *scene) checkAccounts() {
	for _, n := range s.role("gateway") {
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
