package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/verify/audit"
	"fernhollow.example/baton/internal/verify/freeze"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

const stages = 4

// The model is cheap, so that the tests mostly wait and fit on a small machine.
var (
	modelFlags = []string{"--work=20", "--step-delay=5ms"}
	fakeModel  = newFakeModel(stages)
)

func newFakeModel(stages int) model.Model {
	config := fake.Defaults()
	config.Stages, config.Work, config.StepDelay = stages, 20, 5*time.Millisecond
	m, err := fake.New(config)
	if err != nil {
		panic(err)
	}
	return m
}

// calm is for tests that count failovers, where a hiccup of a busy machine must not pass for a freeze.
var calm = []string{"--permit=2s"}

// shape describes a cluster. Zero means two replicas, one gateway and one directory member.
type shape struct {
	replicas, gateways, directories int
	model                           model.Model
	nodeFlags, gatewayFlags         []string
}

// observer reads a cluster's status as an operator does.
type observer struct {
	t     *testing.T
	flags []string // that find the cluster
}

func (o observer) tryStatus() (report status.Report, err error) {
	output, err := attempt(append([]string{"status", "--json"}, o.flags...)...)
	if err != nil {
		return report, err
	}
	return report, json.Unmarshal([]byte(output), &report)
}

// await returns the first status that passes check.
func (o observer) await(what string, check func(status.Report) bool) (report status.Report) {
	o.t.Helper()
	eventually(o.t, func() (err error) {
		if report, err = o.tryStatus(); err == nil && !check(report) {
			err = fmt.Errorf("status does not show %s:\n%s", what, report.Text(status.Layout{All: true}))
		}
		return err
	})
	return report
}

func (o observer) status() status.Report {
	o.t.Helper()
	return o.await("anything", func(status.Report) bool { return true })
}

// awaitRow returns the first row that passes check.
func (o observer) awaitRow(what string, check func(status.Process) bool) status.Process {
	o.t.Helper()
	rows := o.await(what, func(report status.Report) bool { return slices.ContainsFunc(report.All(), check) }).All()
	return rows[slices.IndexFunc(rows, check)]
}

func (o observer) awaitState(name string, state status.State) status.Process {
	o.t.Helper()
	return o.awaitRow(name+" "+string(state), func(p status.Process) bool { return p.Name == name && p.State == state })
}

// awaitSuccessor waits until a name is served under a higher epoch than it was.
func (o observer) awaitSuccessor(old status.Process) status.Process {
	o.t.Helper()
	return o.awaitRow(old.Name+" under a new epoch", func(p status.Process) bool {
		return p.Name == old.Name && p.State == status.Serving && p.Epoch > old.Epoch
	})
}

// busy returns a holder of a stage that is running generations.
func (o observer) busy(stage int) status.Process {
	o.t.Helper()
	return o.awaitRow(fmt.Sprint("a busy stage ", stage), func(p status.Process) bool {
		return strings.HasSuffix(p.Name, fmt.Sprint("/s", stage)) && p.State == status.Serving && p.Live > 0
	})
}

func (o observer) busyGateway() status.Process {
	o.t.Helper()
	return o.awaitRow("a busy gateway", func(p status.Process) bool { return p.URL != "" && p.State == status.Serving && p.Live > 0 })
}

// run carries out an operator's command, which must succeed.
func (o observer) run(args ...string) {
	o.t.Helper()
	succeeds(o.t, append(args, o.flags...)...)
}

func (o observer) fails(cause string, args ...string) {
	o.t.Helper()
	fails(o.t, cause, append(args, o.flags...)...)
}

// rig is a cluster under test. Nothing in it restarts by itself.
type rig struct {
	observer
	cluster *cluster.Cluster
	dir     string
	model   model.Model
	faults  []audit.Fault
	report  *audit.Report
}

func newRig(t *testing.T, s shape) *rig {
	t.Helper()
	begin(t)
	dir := t.TempDir()
	r := &rig{observer: observer{t, []string{"--dir", dir}}, dir: dir, model: cmp.Or(s.model, fakeModel)}
	name := r.model.Spec().Name
	flags := slices.Concat(modelFlags, []string{"--model", name, "--audit", filepath.Join(dir, "audit")}, s.nodeFlags)
	t.Cleanup(func() {
		if r.cluster != nil {
			r.stop()
		}
		logs, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
		checkLogs(t, logs...)
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	var err error
	r.cluster, err = cluster.Start(ctx, cluster.Config{
		Program: programPath, Dir: dir, Model: name, Stages: stages,
		Directories: cmp.Or(s.directories, 1), Gateways: cmp.Or(s.gateways, 1), Replicas: cmp.Or(s.replicas, 2),
		StageFlags: flags, GatewayFlags: slices.Concat(flags, s.gatewayFlags),
	})
	must(t, err)
	return r
}

// stop ends the cluster, and checks its audit record against the promises.
func (r *rig) stop() audit.Report {
	r.t.Helper()
	if r.report == nil {
		r.cluster.Close()
		report, err := audit.Check([]string{filepath.Join(r.dir, "audit")}, audit.Options{Faults: r.faults})
		if r.report = &report; err != nil && !errors.Is(err, audit.ErrIdle) { // some tests send no request
			r.t.Error(err)
		} else if !report.OK() {
			r.t.Error(report)
		}
	}
	return *r.report
}

// kill returns once the processes have ended.
func (r *rig) kill(names ...string) {
	r.t.Helper()
	pids := r.hit(syscall.SIGKILL, names)
	eventually(r.t, func() error {
		if slices.ContainsFunc(pids, isRunning) {
			return fmt.Errorf("some of %v outlived SIGKILL", names)
		}
		return nil
	})
}

// freeze stops the processes until wake is called.
func (r *rig) freeze(names ...string) (wake func()) {
	r.t.Helper()
	first, pids := len(r.faults), r.hit(syscall.SIGSTOP, names)
	for _, pid := range pids {
		must(r.t, freeze.Process(pid))
	}
	return func() {
		for i, pid := range pids {
			must(r.t, syscall.Kill(pid, syscall.SIGCONT))
			r.faults[first+i].Until = time.Now()
		}
	}
}

// pause freezes the processes for longer than their lease.
func (r *rig) pause(names ...string) {
	r.t.Helper()
	wake := r.freeze(names...)
	time.Sleep(3 * time.Second)
	wake()
}

func (r *rig) hit(signal syscall.Signal, names []string) (pids []int) {
	r.t.Helper()
	for _, name := range names {
		at := time.Now()
		pid, err := r.cluster.Signal(name, signal)
		must(r.t, err)
		pids, r.faults = append(pids, pid), append(r.faults, audit.Fault{PID: pid, At: at})
	}
	return pids
}

// outage tells the checker of a fault that touches every node, and lasts while during runs.
func (r *rig) outage(during func()) {
	at := time.Now()
	during()
	r.faults = append(r.faults, audit.Fault{At: at, Until: time.Now()})
}

func (r *rig) start(names ...string) {
	r.t.Helper()
	for _, name := range names {
		r.run("start", name)
	}
}

// awaitIdle checks that every generation's state is freed.
func (r *rig) awaitIdle() {
	r.t.Helper()
	r.await("that nothing is live", func(report status.Report) bool {
		return !slices.ContainsFunc(report.All(), func(p status.Process) bool { return p.Live > 0 })
	})
}

func (r *rig) traffic() *traffic {
	r.t.Helper()
	return startTraffic(r.t, r.model, r.cluster.URLs(), expectations{})
}
