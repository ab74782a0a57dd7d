package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"
)

type row struct {
	Name, State, Reason string
	Pid, Epoch, Live    int
	Leader              bool
}

type status struct{ Directories, Gateways, Endpoints []row }

// operate runs one of an operator's commands.
func (c *cluster) operate(limit time.Duration, args ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	if args = append(args, "--key", file("key"), "--directory", c.directories()); strings.Contains(*nodeFlags, "--tls") {
		args = append(args, "--tls")
	}
	cmd := exec.CommandContext(ctx, *baton, args...)
	cmd.Env = append(os.Environ(), "XDG_CACHE_HOME="+file("cache"))
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%w: %.200q %.200q", err, out[max(0, len(out)-100):], exit.Stderr)
	}
	return out, err
}

func (c *cluster) status() (s status, err error) {
	out, err := c.operate(6*time.Second, "status", "--json")
	if err == nil {
		err = json.Unmarshal(out, &s)
	}
	return s, err
}

// whole says what is missing from the cluster, or nothing.
func (c *cluster) whole() string {
	s, err := c.status()
	if err != nil {
		return "status: " + err.Error()
	}
	states := map[string]string{}
	for _, rows := range [][]row{s.Directories, s.Gateways, s.Endpoints} {
		for _, r := range rows {
			if name, _, _ := strings.Cut(r.Name, "/guest-"); states[name] != "serving" {
				states[name] = r.State
			}
		}
	}
	var missing strings.Builder
	for _, n := range c.all {
		if n.role != "proxy" && states[n.name] != "serving" {
			fmt.Fprintf(&missing, "%s is %q; ", n.name, states[n.name])
		} else if n.port != 0 && n.role != "stage" && !answers(n.url()+"/ready") {
			fmt.Fprintf(&missing, "%s is not ready; ", n.name)
		}
	}
	return missing.String()
}

func (c *cluster) serving(n *node) bool {
	if n.role != "directory" {
		return answers(n.url() + "/readyz")
	}
	s, _ := c.status()
	return slices.ContainsFunc(s.Directories, func(r row) bool { return r.Name == n.name && r.State == "serving" })
}

// watchEpochs records who holds each name, under which epoch.
func (c *cluster) watchEpochs(ctx context.Context) {
	for _, n := range c.stages {
		c.serving(n) // an orchestrator probes from the start
	}
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		s, _ := c.status()
		for _, e := range s.Endpoints {
			if e.Pid != 0 && e.Epoch != 0 && e.State == "serving" {
				rec.add(func(r *Record) { r.Epochs = append(r.Epochs, Epoch{e.Name, e.Pid, e.Epoch, now()}) })
			}
		}
	}
}

func (c *cluster) live() (text string) {
	s, err := c.status()
	if err != nil {
		return err.Error()
	}
	for _, r := range append(s.Gateways, s.Endpoints...) {
		if r.Live != 0 {
			text += fmt.Sprintf("%s has %d; ", r.Name, r.Live)
		}
	}
	return text
}

// balance checks that each gateway's accepted requests are its ended and its running ones.
// It also keeps a few counters, which show what the run has exercised since each process started.
func (c *cluster) balance() {
	token, _ := exec.Command(*baton, "token", "--key", file("key")).Output()
	rec.Metrics = map[string]int{}
	for _, n := range slices.Concat(c.gateways, c.stages) {
		request, _ := http.NewRequest(http.MethodGet, n.url()+"/metrics", nil)
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		reply, err := probe.Do(request)
		if err != nil || reply.StatusCode != http.StatusOK {
			rec.note("metrics", "%s gave no metrics: %v", n.name, err)
			continue
		}
		body, _ := io.ReadAll(reply.Body)
		reply.Body.Close()
		sums := map[string]int{}
		for line := range strings.Lines(string(body)) {
			if f := strings.Fields(line); len(f) > 1 && line[0] != '#' {
				name, _, _ := strings.Cut(f[0], "{")
				v, _ := strconv.ParseFloat(f[len(f)-1], 64)
				sums[strings.TrimPrefix(name, "baton_"+n.role+"_")] += int(v)
			}
		}
		rec.Metrics["preemptions"] += sums["preemptions_total"]
		rec.Metrics["relayed"] += sums["relayed_total"]
		if n.role == "gateway" && (sums["accepted_total"] != sums["ended_total"]+sums["generations"] || sums["generations"] != 0) {
			rec.note("metrics", "%s: accepted %v, ended %v, running %v", n.name, sums["accepted_total"], sums["ended_total"], sums["generations"])
		}
	}
}

// askBaton keeps what `baton usage` and `baton audit` make of the run.
func askBaton() {
	out, _ := exec.Command(*baton, "usage", "--json", file("usage")).CombinedOutput()
	must(os.WriteFile(file("usage.json"), out, 0o644))
	if !*audit {
		return
	}
	cmd := exec.Command(*baton, "audit", "--json", file("audit"))
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && len(out) == 0 {
		out = exit.Stderr
	} else if err == nil {
		os.RemoveAll(file("audit"))
	}
	must(os.WriteFile(file("audit.json"), out, 0o644))
}
