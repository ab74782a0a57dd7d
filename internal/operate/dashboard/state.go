package dashboard

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/jury"
	"fernhollow.example/baton/internal/operate/breakdown"
	"fernhollow.example/baton/internal/operate/chronicle"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// state is all that the page shows. web/types.d.ts mirrors it.
type state struct {
	Now     int64   `json:"now"`
	Gateway string  `json:"gateway"`
	Model   string  `json:"model"`
	Stages  int     `json:"stages"`
	Verdict verdict `json:"verdict"`

	// Cluster has the missing processes too, as gone. It is Stale if the directory cannot be read.
	Cluster status.Report `json:"cluster"`
	Stale   bool          `json:"stale"`
	// Missing are the names that can be dismissed.
	Missing []string `json:"missing"`

	Exposed         int                  `json:"exposed"`
	TokensPerSecond uint64               `json:"tokensPerSecond"`
	Seconds         []second             `json:"seconds"`
	Incidents       []chronicle.Incident `json:"incidents"`
	// Time is nil until the processes have been asked.
	Time *breakdown.Breakdown `json:"time"`
}

// gatherAwake keeps the gateway's own pause out of the state. A pause runs out every time limit, and
// after it the gateway needs a moment to get its name back.
func (d *Dashboard) gatherAwake(ctx context.Context) state {
	began := time.Now()
	s := d.gather(ctx)
	if settled := d.beat().Add(wakingTime); settled.After(began) {
		time.Sleep(time.Until(settled))
		return d.gather(ctx)
	}
	return s
}

func (d *Dashboard) gather(ctx context.Context) state {
	var conditions map[string]*condition
	var asking sync.WaitGroup
	asking.Go(func() { conditions = d.askAll(ctx) })
	report, err := status.Read(ctx, d.config.Status)
	asking.Wait()
	if err != nil {
		report = d.ownReport(report.Directories)
		report.Obey(d.controls())
	}

	d.chronicle.Expire(time.Now())
	gateway := d.config.Gateway
	s := state{
		Now: time.Now().UnixMilli(), Gateway: gateway.Name(), Model: gateway.Spec().Name, Stages: gateway.Spec().Stages,
		Cluster: report, Stale: err != nil, Missing: []string{}, Incidents: d.chronicle.Incidents(),
	}
	s.addGuests(gateway.View())
	holders := gateway.Holders()
	s.markExited(d.exitsAmong(holders))
	if gateway.Stats().Node.LeaseLeft > 0 {
		s.addDoubts(holders)
	}
	s.addMissing(d.chronicle.Missing())
	s.addConditions(conditions)
	s.Time = d.surveyor.latest(d.config.Node.Transport, s.Cluster, s.Model)
	s.Verdict = judge(s, conditions)
	return s
}

// ownReport is the directory as the gateway last saw or recalled it, with its guests and what it now knows of its own stages.
func (d *Dashboard) ownReport(members []status.Process) status.Report {
	gateway := d.config.Gateway
	var entries []directory.Entry
	for _, record := range gateway.View() {
		entries = append(entries, directory.Entry{Record: record})
	}
	report, stats := status.Of(nil, entries), gateway.Stats().Node
	report.Directories = members
	report.NoDirectory = &status.NoDirectory{Gateway: gateway.Name(), Seconds: int(stats.OnJuryFor.Seconds()), SecondsLeft: int(stats.JuryLeft.Seconds())}
	if stats.JuryLeft == 0 { // with no lease it can reach nobody, which says nothing of them
		return report
	}
	troubled := troubledOf(gateway.Holders())
	for i, row := range report.Endpoints {
		if view, found := troubled[row.Name]; found {
			report.Endpoints[i].State, report.Endpoints[i].Reason = status.State(view.State), view.Reason
		}
	}
	return report
}

func (d *Dashboard) controls() (controls control.Controls) {
	_ = json.Unmarshal(d.config.Gateway.Controls(), &controls) // the gateway has just encoded them
	return controls
}

// addGuests adds the processes that a directory which has just come back does not list yet, in place of whoever had their addresses.
func (s *state) addGuests(inUse []directory.Record) {
	var guests []directory.Entry
	addresses := map[string]bool{}
	for _, record := range inUse {
		if record.Epoch.Number == 0 && !s.Stale {
			guests, addresses[record.Address] = append(guests, directory.Entry{Record: record}), true
		}
	}
	isReplaced, unlisted := func(row status.Process) bool { return addresses[row.Address] }, status.Of(nil, guests)
	unlisted.Obey(s.Cluster.Controls)
	s.Cluster.Endpoints = append(slices.DeleteFunc(s.Cluster.Endpoints, isReplaced), unlisted.Endpoints...)
	s.Cluster.Gateways = append(slices.DeleteFunc(s.Cluster.Gateways, isReplaced), unlisted.Gateways...)
}

// exitsAmong returns the test for a stage that has crashed. The gateway forgets one whose place a guest has taken, and its recorder does not.
func (d *Dashboard) exitsAmong(views []baton.HolderView) func(status.Process) bool {
	gone := map[string]uint64{}
	for _, view := range views {
		if view.State == string(status.Gone) {
			gone[view.Name] = view.Epoch
		}
	}
	return func(row status.Process) bool {
		epoch, isGone := gone[row.Name]
		exited := isGone && epoch == row.Epoch || d.recorder.Exited(row.Name, row.Epoch)
		return exited && !d.chronicle.Drained(row.Name, row.Epoch) // it may have begun and ended its drain since the report was read
	}
}

// markExited shows a crash a whole lease before the directory does.
func (s *state) markExited(hasExited func(status.Process) bool) {
	for i := range s.Cluster.Endpoints {
		if row := &s.Cluster.Endpoints[i]; hasExited(*row) && row.State != status.Draining {
			row.State, row.Reason, row.Live = status.Gone, "", 0
		}
	}
}

// addDoubts has the gateway's own opinions count before the directory has them. One that has just come back has none.
func (s *state) addDoubts(views []baton.HolderView) {
	troubled := troubledOf(views)
	for i := range s.Cluster.Endpoints {
		row := &s.Cluster.Endpoints[i]
		if view, found := troubled[row.Name]; found && view.Epoch == row.Epoch && row.State == status.Serving && row.Reason == "" {
			row.Reason = status.Explained(view.State+" for "+s.Gateway, view.Reason)
		}
	}
}

func troubledOf(views []baton.HolderView) map[string]baton.HolderView {
	troubled := map[string]baton.HolderView{}
	for _, view := range views {
		if state := status.State(view.State); state == status.Unreachable || state == status.Broken {
			troubled[view.Name] = view
		}
	}
	return troubled
}

func (s *state) addMissing(missing []chronicle.Tenant) {
	listed := map[string]bool{}
	for _, row := range s.Cluster.All() {
		listed[jury.RealName(row.Name)] = true // a guest has taken its predecessor's place
	}
	for _, tenant := range missing {
		if listed[tenant.Name] {
			continue
		}
		s.Missing = append(s.Missing, tenant.Name)
		row := status.Process{
			Name: tenant.Name, State: status.Gone, Host: tenant.Host, PID: tenant.PID,
			Epoch: tenant.Epoch.Number, Replica: tenant.Replica, Stage: tenant.Stage,
		}
		if tenant.Role == roster.Gateway {
			s.Cluster.Gateways = append(s.Cluster.Gateways, row)
		} else {
			s.Cluster.Endpoints = append(s.Cluster.Endpoints, row)
		}
	}
	s.Cluster.Sort()
}

// addConditions sums up the gateways that answered, and marks those that did not.
func (s *state) addConditions(conditions map[string]*condition) {
	for i := range s.Cluster.Gateways {
		row := &s.Cluster.Gateways[i]
		switch c, asked := conditions[row.Name]; {
		case !asked || row.State != status.Serving:
		case c == nil:
			row.State, row.Reason = status.Unreachable, "no answer to "+s.Gateway
		case c.Draining && s.Cluster.Controls.Cordoned(row.Host, row.Zone): // in an outage, its record cannot say so
			row.State = status.Cordoned
		}
	}
	sums, counted := map[int64]second{}, map[string]bool{}
	for _, c := range conditions {
		if c == nil || len(c.Seconds) == 0 || counted[c.Name] {
			continue
		}
		counted[c.Name] = c.Name != "" // an earlier release gives none
		s.Exposed += c.Exposed
		s.TokensPerSecond += c.Seconds[len(c.Seconds)-1].Tokens
		for _, sample := range c.Seconds {
			if s.Now-sample.At <= timelineSeconds*1000 {
				sums[sample.At] = sums[sample.At].plus(sample)
			}
		}
	}
	s.Seconds = slices.AppendSeq([]second{}, maps.Values(sums))
	slices.SortFunc(s.Seconds, func(a, b second) int { return cmp.Compare(a.At, b.At) })
}

func (a second) plus(b second) second {
	waits := a.Waits + b.Waits
	return second{
		At: b.At, Tokens: a.Tokens + b.Tokens, Waits: waits,
		Mean:    (a.Mean*float64(a.Waits) + b.Mean*float64(b.Waits)) / float64(max(waits, 1)),
		Longest: max(a.Longest, b.Longest), LongestFirst: max(a.LongestFirst, b.LongestFirst),
		Failed: a.Failed + b.Failed, Refused: a.Refused + b.Refused,
	}
}
