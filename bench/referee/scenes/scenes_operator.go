package scenes

// The scenes that follow an operator: upgrades, and the commands of "baton up".

import (
	"cmp"
	"fmt"
	"os"
	"referee/testbed"
	"slices"
	"strings"
	"syscall"
	"time"
)

// upgrade follows docs/guides/deploy.md from an older program whose protocol may differ. Each machine stops
// its gateway and its stages, and starts the new ones. The last old gateway goes with the last old replica.
func upgrade(s *scene) {
	s.cursorsStayHome = true
	s.upgradeMachines(s.disturbMixed)
}

// balanced is upgrade behind a load balancer, which takes cursors to either version. Its gateways are not killed,
// since 4184008 runs steps again for a resume that no gateway of its own version has taken.
func balanced(s *scene) {
	s.cursorsStayHome = s.tls() // 4184008 then passes no resume on, and takes no tunnel
	s.upgradeMachines(func(killed, _ int, _ *node) {
		s.shuffled(func() { s.kill(covered, briefly, s.busiest(s.replica(killed))) })
	})
}

func (s *scene) upgradeMachines(disturb func(killed, frozen int, gateway *node)) {
	s.prepare(6000, 20000)
	s.twoReleases = true
	s.deploy(s.old, 3)
	s.load(32)
	time.Sleep(pastLease)
	traces := s.traces(s.old)
	// Status does not count a stage as serving while a gateway cannot use it.
	s.wanted = func() []string {
		return names(s.where(func(n *node) bool { return n.Role != testbed.Stage || n.binary == s.baton }))
	}
	members, gateways := s.role(testbed.Directory), s.role(testbed.Gateway)
	for machine, gateway := range [][]*node{gateways[:1], nil, gateways[1:]} {
		nodes := slices.Concat(gateway, s.replica(machine))
		var drains []*Fault
		for _, n := range nodes {
			drains = append(drains, s.drain(n, gatewayDrainLimit))
			n.binary = s.baton
		}
		members[machine].binary = s.baton
		s.restart(members[machine], gatewayDrainLimit)
		s.start(nodes...)
		for _, f := range drains {
			s.undone(f)
		}
		s.settle()
		s.rest()
		switch machine {
		case 0:
			disturb(1, 2, gateways[1])
		case 1:
			disturb(0, 1, gateways[0])
		}
	}
	s.finishUpgrade(traces)
}

// disturbMixed kills a stage of one replica, freezes a stage of another and kills a gateway, while two versions serve.
func (s *scene) disturbMixed(killed, frozen int, gateway *node) {
	s.shuffled(
		func() { s.kill(covered, briefly, s.busiest(s.replica(killed))) },
		func() { s.freeze(covered, pastLease, s.busiest(s.replica(frozen))) },
		func() { s.kill(gatewayDead, briefly, gateway) })
}

// rolling restarts one process at a time, from an older program if it has the same protocol. Halfway,
// it makes a failover and resumes cross between the two.
func rolling(s *scene) {
	first := s.baton
	if s.sameProtocol {
		first = cmp.Or(s.old, first)
	}
	s.prepare(6000, 20000)
	s.deploy(first, 3)
	s.load(32)
	time.Sleep(pastLease)
	traces := s.traces(first)
	members, gateways := s.role(testbed.Directory), s.role(testbed.Gateway)
	for machine := range 3 {
		for _, n := range slices.Concat(members[machine:machine+1], s.replica(machine), gateways[min(machine, 2):min(machine+1, 2)]) {
			n.binary = s.baton
			s.restart(n, gatewayDrainLimit)
			s.settle()
		}
		if machine == 0 {
			s.rest()
			s.disturbMixed(0, 1, gateways[1])
		}
	}
	s.finishUpgrade(traces)
}

func (s *scene) finishUpgrade(traces map[string]string) {
	s.hangUp()
	verdicts := judge(&s.rec)
	s.read("upgrade", float64(verdicts["survives"].Broken+verdicts["resume"].Broken), 0, "requests that failed in the upgrade")
	s.checkTraces(traces)
	s.finish()
}

// traces returns what a program says of some requests that have ended.
func (s *scene) traces(binary string) map[string]string {
	traces := map[string]string{}
	for id := range s.traceable() {
		out, err := s.run(binary, "trace", id, "--json")
		s.must(err)
		traces[id] = out
	}
	return traces
}

func (s *scene) checkTraces(before map[string]string) {
	for id, was := range before {
		out, err := s.run(s.baton, "trace", id, "--json")
		s.expect("upgrade", out == was, "a trace was %s and is now %s (%v)", was, out, err)
	}
}

// keyChanges replaces the API key under running streams, and then makes them resume.
func keyChanges(s *scene) {
	const noticed = time.Second // "A change to the file takes effect within a second"
	s.fewResumes = true
	s.prepare()
	s.deploy(s.baton, 2)
	s.load(32)
	list := func(keys ...string) {
		s.must(os.WriteFile("api-keys.new", []byte(strings.Join(keys, "\n")), 0o600))
		s.must(os.Rename("api-keys.new", "api-keys"))
		time.Sleep(noticed + briefly/2)
	}
	replaced := func(loseGateway func(*node)) func() {
		return func() {
			old, fresh := *s.apiKey.Load(), testbed.NewAPIKey()
			list(old, fresh)
			s.apiKey.Store(&fresh)
			earlier := plainRequest(s.prompts[0], 1)
			earlier.Resumable, earlier.apiKey = true, old
			cursor := s.pursue(s.loadContext, earlier, 0)
			time.Sleep(briefly) // for requests that are on their way
			list(fresh)
			revokedAt := s.now()
			s.checkRevoked(old, cursor)
			loseGateway(pick(s, s.role(testbed.Gateway)))
			s.clients.Go(func() {
				<-s.loadContext.Done()
				s.checkResumedAfter(old, revokedAt)
			})
		}
	}
	drain := replaced(func(n *node) { s.restart(n, gatewayDrainLimit) })
	kill := replaced(func(n *node) { s.kill(gatewayDead, briefly, n) })
	s.shuffled(drain, drain, kill, kill)
	time.Sleep(pastLease)
	s.finish()
}

// checkRevoked has a revoked key start something new, also with a cursor that it was given.
func (s *scene) checkRevoked(key, cursor string) {
	for gateway := range s.gateways {
		for _, header := range []string{"", "Last-Event-ID"} {
			r := &Request{apiKey: key, hangUpAfter: -1, Bad: &Bad{
				Path: "/v1/completions", Body: `{"model":"fake","prompt":"a","stream":true,"resumable":true,"seen_token_ids":[1]}`,
				Header: header, Value: cursor, Status: 401, Code: "invalid_api_key",
			}}
			s.pursue(s.loadContext, r, gateway)
			s.expect("revoked", r.last().Status == 401, "a revoked key got %d: %s", r.last().Status, r.describe(r.last()))
		}
	}
}

func (s *scene) checkResumedAfter(key string, revokedAt time.Duration) {
	s.mu.Lock()
	rec := Record{Requests: slices.Clone(s.rec.Requests)}
	s.mu.Unlock()
	for r, a := range rec.attempts() {
		if r.apiKey == key && a.Seen > 0 && a.Sent > revokedAt && a.Status != 0 {
			s.expect("revoked", a.Status != 401, "an accepted stream could not resume: %s", r.describe(a))
		}
	}
}

// up drives "baton up", on a folder that the older program wrote if there is one.
func up(s *scene) {
	s.prepare(6000, 20000)
	s.configure("BATON_DIR=up")
	replicas := 2
	s.gateways = []string{"gateway/0", "gateway/1"}
	s.url = func(gateway string) string { return "http://127.0.0.1:808" + strings.TrimPrefix(gateway, "gateway/") }
	s.wanted = func() []string {
		wanted := append([]string{"directory/0", "directory/1", "directory/2"}, s.gateways...)
		for i := range replicas * stages {
			wanted = append(wanted, fmt.Sprintf("fake/r%d/s%d", i/stages, i%stages))
		}
		return wanted
	}
	stage := func() string { return fmt.Sprintf("fake/r%d/s%d", s.random.IntN(2), s.random.IntN(stages)) }
	command := func(args ...string) {
		f := s.begin(strings.Join(args, " "), planned)
		s.operate(args...)
		s.undone(f)
	}
	kill := func(e effect, name string) {
		pid := s.settle()[name].PID
		if !testbed.Owned(pid) {
			s.abort(fmt.Errorf("status gives %s the pid %d, which is not of this cluster", name, pid))
		}
		f := s.begin("kill", e)
		f.Names, f.PIDs = []string{name}, []int{pid}
		testbed.Signal(pid, syscall.SIGKILL)
		poll(lease, func() bool { return !testbed.Owned(pid) })
		s.undone(f)
	}

	first := cmp.Or(s.old, s.baton)
	supervisor, before := s.startUp(first)
	time.Sleep(pastLease)
	traces := s.traces(first)
	s.interrupt(supervisor)
	report, _ := s.run(first, "audit", "audit") // checkAudit judges it
	again, _ := s.run(s.baton, "audit", "audit")

	supervisor, after := s.startUp(s.baton)
	if s.old != "" {
		s.expect("upgrade", report != "" && again == report, "the audit of old records was %q and is now %q", report, again)
		s.checkTraces(traces)
		for name, was := range before {
			s.expect("upgrade", was.Epoch == 0 || after[name].Epoch > was.Epoch, "%s went from epoch %d to %d", name, was.Epoch, after[name].Epoch)
		}
	}
	s.shuffled(
		func() { kill(covered, stage()) },
		func() { kill(gatewayDead, pick(s, s.gateways)) },
		func() { kill(memberLost, fmt.Sprint("directory/", s.random.IntN(3))) },
		func() { command("move", stage()) },
		func() {
			name := stage()
			s.together(func() { command("move", name) }, func() { command("move", name) })
		},
		func() {
			name := stage()
			command("drain", name)
			s.rest()
			command("start", name)
		},
		func() {
			command("scale", "4")
			replicas = 4
			s.settle()
			time.Sleep(pastLease)
			command("scale", "2")
			replicas = 2
			s.expect("commands", len(s.settle()) == len(s.wanted()), "stages still serve after scaling down")
		})
	s.interrupt(supervisor)
	s.checkAudit()
}

func (s *scene) startUp(binary string) (*process, map[string]testbed.Row) {
	started, err := s.site.Launch("up", binary, "up", "--gateways", "2")
	s.must(err)
	supervisor := s.watch("up", started)
	serving := s.settle()
	s.twoReleases = binary != s.baton
	s.load(32)
	return supervisor, serving
}

// interrupt sends SIGINT under load, which "ends running streams with an error and stops every process".
func (s *scene) interrupt(supervisor *process) {
	serving := s.settle()
	f := s.begin("interrupt", gatewayDead)
	f.Names = s.gateways
	supervisor.signal(syscall.SIGINT)
	s.awaitExit(supervisor, 15*time.Second, "SIGINT")
	s.undone(f)
	s.hangUp()
	for name, row := range serving {
		s.expect("commands", syscall.Kill(row.PID, 0) != nil, "%s outlived baton up", name)
	}
	for r, a := range s.rec.attempts() {
		if r.Stream && a.Status == 200 && a.End == cut && a.Ended >= f.At {
			s.expect("commands", a.find(errorEvent) != nil, "SIGINT cut a stream with no error: %s", r.describe(a))
		}
	}
}
