// Package status reads the state of a cluster from its directory, and shows it as JSON or text.
package status

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/control"
	"fernhollow.example/baton/internal/roster"
)

// patience outlasts an election, so only a directory with no quorum runs it out.
const patience = 2 * time.Second

// State says what a process is doing. Only one that is Serving takes new work.
type State string

// The states that the directory shows.
const (
	Serving     State = "serving"
	Draining    State = "draining"    // handing over or finishing its work
	Cordoned    State = "cordoned"    // an operator keeps work from its host or zone
	Joining     State = "joining"     // taking over the name from its holder
	Unreachable State = "unreachable" // a member that does not answer, or a stage that answers no gateway
	Broken      State = "broken"      // its engine fails or is stuck
	Ignored     State = "ignored"     // no gateway has its model settings and its protocol
	Waiting     State = "waiting"     // a member that is up, in a directory with no quorum

	// slow is only ever a reason: gateways still use a slow stage when they need it.
	slow State = "slow"
)

// The states that only the supervisor of a local cluster knows.
const (
	Starting State = "starting" // it does not hold its name yet
	Lapsed   State = "lapsed"   // it exists but its lease has ended, as when it is frozen
	Gone     State = "gone"     // it has exited
)

// Process is one directory member, gateway or stage. Fields that its role lacks are zero.
type Process struct {
	Name  string `json:"name"`
	PID   int    `json:"pid"`
	State State  `json:"state"`
	// Reason explains a bad state, or says what is wrong with a process that still serves.
	Reason  string `json:"reason,omitempty"`
	Host    string `json:"host,omitempty"`
	Zone    string `json:"zone,omitempty"`
	Address string `json:"address,omitempty"`
	Leader  bool   `json:"leader,omitempty"`
	URL     string `json:"url,omitempty"`
	Replica int    `json:"replica,omitempty"`
	Stage   int    `json:"stage,omitempty"`
	Epoch   uint64 `json:"epoch,omitempty"`
	// Live counts the generations that it is running.
	Live      int    `json:"live,omitempty"`
	ModelName string `json:"model_name,omitempty"`
	// Model is its model's version: a fingerprint of the settings. Only equal ones share a route.
	Model    string `json:"model,omitempty"`
	Protocol int    `json:"protocol,omitempty"`
	// Settings is the start of its model's, if it has published them.
	Settings string `json:"settings,omitempty"`
	// Release is its version of baton.
	Release string `json:"release,omitempty"`
	// Stages is the depth of its model's pipeline.
	Stages int `json:"stages,omitempty"`
	// Cell is a gateway's, from 1, in a fleet that is divided.
	Cell int `json:"cell,omitempty"`
}

// Report is a cluster at one moment. A name has several rows while it changes hands.
type Report struct {
	Directories []Process `json:"directories"`
	Gateways    []Process `json:"gateways"`
	Endpoints   []Process `json:"endpoints"`
	// Needs has the stages for which requests have come lately.
	Needs []Need `json:"needs,omitempty"`
	// DirectoryFault says why the directory cannot take writes, if it cannot.
	DirectoryFault string           `json:"directory_fault,omitempty"`
	Controls       control.Controls `json:"controls,omitzero"`
	NoDirectory    *NoDirectory     `json:"no_directory,omitempty"`
}

// Source is the part of the directory's client that a report is read from.
type Source interface {
	List(ctx context.Context, prefix string) ([]directory.Entry, error)
	Members(ctx context.Context) ([]etcd.MemberStatus, error)
}

// Read asks the directory. It fails if the directory has no quorum, and the report then has at most the members.
func Read(ctx context.Context, source Source) (Report, error) {
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var members []etcd.MemberStatus
	var membersErr error
	var all sync.WaitGroup
	all.Go(func() { members, membersErr = source.Members(asking) })
	var notes map[uint64][]byte
	var notesErr error
	if store, ok := source.(directory.NoteStore); ok {
		all.Go(func() { notes, notesErr = store.Notes(asking) })
	}
	entries, err := source.List(asking, "")
	all.Wait()
	if err = cmp.Or(membersErr, err, notesErr); err != nil {
		if ctx.Err() != nil {
			return Report{}, context.Cause(ctx)
		}
		if asking.Err() != nil && !errors.Is(err, etcd.ErrNoQuorum) {
			err = etcd.ErrNoQuorum
		}
		return withoutQuorum(members), err
	}

	report := withNotes(members, entries, notes)
	if store, ok := source.(directory.ControlStore); ok {
		var controls control.Controls
		controls, err = control.Read(ctx, store)
		report.Obey(controls)
	}
	return report, err
}

// withoutQuorum blames only the members that do not answer.
func withoutQuorum(members []etcd.MemberStatus) Report {
	var report Report
	for i, member := range members {
		report.addMember(member)
		if member.Answers && !member.Serving {
			report.Directories[i].State, report.Directories[i].Reason = Waiting, ""
		}
	}
	report.Sort()
	return report
}

// Of returns the report on a directory's members and entries.
func Of(members []etcd.MemberStatus, entries []directory.Entry) Report {
	return withNotes(members, entries, nil)
}

func withNotes(members []etcd.MemberStatus, entries []directory.Entry, notes map[uint64][]byte) Report {
	var report Report
	for _, member := range members {
		report.addMember(member)
	}
	report.addHolders(entries, notes)
	report.Sort()
	return report
}

func (r *Report) addMember(member etcd.MemberStatus) {
	row := Process{Name: member.Name, State: Unreachable, Reason: member.Problem, Address: member.Address, Leader: member.Leader}
	if member.Serving {
		row.State = Serving
	}
	if member.Serving && member.Problem != "" {
		row.Reason = Explained("in trouble", member.Problem)
	}
	if member.Full {
		r.DirectoryFault = cmp.Or(member.Problem, "its store is full")
	}
	r.Directories = append(r.Directories, row)
}

func (r *Report) addHolders(entries []directory.Entry, notes map[uint64][]byte) {
	var judges []judge
	holders := make(map[string]uint64, len(entries))
	for _, entry := range entries {
		holders[entry.Name] = entry.Instance
	}
	for _, entry := range entries {
		info, ok := roster.Decode(entry.Record)
		if !ok {
			continue
		}
		row := Process{
			Name: entry.Name, PID: info.PID, State: Serving, Host: info.Host, Address: entry.Address, URL: info.URL,
			Replica: info.Replica, Stage: info.Stage, Epoch: entry.Epoch.Number, Live: entry.Load, Model: info.Model,
			ModelName: info.ModelName, Zone: info.Zone, Protocol: info.Protocol, Stages: info.Stages, Release: info.Release,
			Settings: info.Settings,
		}
		name := roster.PublicName(entry.Name)
		if instance, held := holders[name]; name != entry.Name && held && instance == entry.Instance {
			continue
		}
		if entry.Name == roster.Incoming(name) {
			row.Name, row.State = name, Joining
		}
		if info.Draining {
			row.State = Draining
		}
		if info.Role == roster.Gateway {
			row.Replica, row.Stage, row.Cell = 0, 0, info.Cell
			if info.Opinions = roster.OpinionsOf(info, notes[entry.Instance]); info.Opinions != nil && info.Opinions.Omitted > 0 {
				row.Reason = fmt.Sprintf("unable to use %d more stages than it can list", info.Opinions.Omitted)
			}
			r.addNeeds(info, roster.NeedsOf(notes[entry.Instance]))
			r.Gateways, judges = append(r.Gateways, row), append(judges, newJudge(row.Name, info))
		} else {
			r.Endpoints = append(r.Endpoints, row)
		}
	}
	for i := range r.Endpoints {
		if stage := &r.Endpoints[i]; stage.serves() {
			stage.State, stage.Reason = judgeStage(*stage, judges)
		}
	}
}

// Lapse corrects the rows of names that are listed only because nobody has freed them, and marks those that may be.
func (r Report) Lapse(dead, doubtful []string) {
	for _, rows := range [][]Process{r.Gateways, r.Endpoints} {
		for i := range rows {
			row := &rows[i]
			name := row.Name
			if row.State == Joining {
				name = roster.Incoming(name)
			}
			if slices.Contains(dead, name) {
				row.State, row.Reason, row.Live = Lapsed, "it has stopped renewing its lease", 0
			} else if slices.Contains(doubtful, name) {
				row.Reason = "unconfirmed, since no gateway runs to check leases"
			}
		}
	}
}

// All returns every row.
func (r Report) All() []Process { return slices.Concat(r.Directories, r.Gateways, r.Endpoints) }

// Sort puts the rows in the order of their numbers. A name's serving holder is its first row.
func (r Report) Sort() {
	slices.SortFunc(r.Needs, func(a, b Need) int {
		return cmp.Or(strings.Compare(a.ModelName, b.ModelName), strings.Compare(a.Model, b.Model), a.Stage-b.Stage)
	})
	for _, rows := range [][]Process{r.Directories, r.Gateways, r.Endpoints} {
		slices.SortFunc(rows, func(a, b Process) int {
			return cmp.Or(a.Replica-b.Replica, a.Stage-b.Stage, len(a.Name)-len(b.Name), strings.Compare(a.Name, b.Name),
				rank(a.State)-rank(b.State), a.PID-b.PID)
		})
	}
}

// MarshalJSON writes the fields that a role has even when they are zero, and empty lists as [].
func (r Report) MarshalJSON() ([]byte, error) {
	type member struct {
		Process
		Leader bool `json:"leader"`
	}
	type gateway struct {
		Process
		Live int `json:"live"`
	}
	type endpoint struct {
		Process
		Replica int    `json:"replica"`
		Stage   int    `json:"stage"`
		Epoch   uint64 `json:"epoch"`
		Live    int    `json:"live"`
	}
	type need struct {
		Need
		Serving int `json:"serving"`
	}
	return json.Marshal(struct {
		Directories    []member         `json:"directories"`
		Gateways       []gateway        `json:"gateways"`
		Endpoints      []endpoint       `json:"endpoints"`
		Needs          []need           `json:"needs,omitempty"`
		DirectoryFault string           `json:"directory_fault,omitempty"`
		Controls       control.Controls `json:"controls,omitzero"`
		NoDirectory    *NoDirectory     `json:"no_directory,omitempty"`
		Warnings       []string         `json:"warnings,omitempty"`
	}{
		convert(r.Directories, func(p Process) member { return member{p, p.Leader} }),
		convert(r.Gateways, func(p Process) gateway { return gateway{p, p.Live} }),
		convert(r.Endpoints, func(p Process) endpoint { return endpoint{p, p.Replica, p.Stage, p.Epoch, p.Live} }),
		convert(r.Needs, func(n Need) need { return need{n, r.Serving(n)} }),
		r.DirectoryFault, r.Controls, r.NoDirectory, r.Warnings(),
	})
}

func convert[Row, T any](rows []Row, to func(Row) T) []T {
	converted := make([]T, len(rows))
	for i, row := range rows {
		converted[i] = to(row)
	}
	return converted
}
