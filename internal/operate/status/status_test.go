package status_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/operate/status"
	"fernhollow.example/baton/internal/roster"
)

// listing is a directory of one member. With no entries, it never answers.
type listing []directory.Entry

func (l listing) List(ctx context.Context, _ string) ([]directory.Entry, error) {
	if l == nil {
		<-ctx.Done()
	}
	return l, ctx.Err()
}

func (listing) Members(context.Context) ([]etcd.MemberStatus, error) {
	return []etcd.MemberStatus{{Name: "directory/0", Serving: true}}, nil
}

func entry(name string, info roster.Info) directory.Entry {
	return directory.Entry{Record: directory.Record{Name: name, Instance: uint64(info.PID), Meta: info.Encode()}}
}

func stage(replica, stage, pid int) directory.Entry {
	return entry(roster.StageName("fake", replica, stage), roster.Info{Role: roster.Stage, Replica: replica, Stage: stage, PID: pid})
}

func read(t *testing.T, entries ...directory.Entry) status.Report {
	t.Helper()
	report, err := status.Read(t.Context(), listing(entries))
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestJSONHasItsDocumentedFieldsEvenWhenZero(t *testing.T) {
	got, _ := json.Marshal(read(t, stage(0, 0, 13), directory.Entry{Record: directory.Record{Name: "someone/else"}}))
	want := `{"directories":[{"name":"directory/0","pid":0,"state":"serving","leader":false}],"gateways":[],` +
		`"endpoints":[{"name":"fake/r0/s0","pid":13,"state":"serving","replica":0,"stage":0,"epoch":0,"live":0}],` +
		`"warnings":["no gateway is serving, so requests are refused"]}`
	if string(got) != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestNewcomerIsJoiningUntilItHoldsTheName(t *testing.T) {
	newcomer := stage(0, 0, 2)
	newcomer.Name = roster.Incoming(newcomer.Name)
	rows := read(t, newcomer, stage(0, 0, 1)).Endpoints
	if len(rows) != 2 || rows[0].PID != 1 || rows[1].Name != "fake/r0/s0" || rows[1].State != status.Joining {
		t.Errorf("during the move: %+v", rows)
	}
	if rows = read(t, newcomer, stage(0, 0, 2)).Endpoints; len(rows) != 1 || rows[0].State != status.Serving {
		t.Errorf("at its end: %+v", rows)
	}
}

func TestSilenceMeansNoQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, err := status.Read(t.Context(), listing(nil)); !errors.Is(err, etcd.ErrNoQuorum) {
			t.Errorf("got %v", err)
		}
	})
}

func TestThousandStagesFitAScreenAndShowWhatIsWrong(t *testing.T) {
	var entries listing
	for i := range 1000 {
		entries = append(entries, stage(i/4, i%4, i+1))
	}
	report := read(t, entries...)
	report.Endpoints[17*4+2].State, report.Endpoints[17*4+3].Live = status.Draining, 42
	text := report.Text(status.Layout{Width: 160})
	lines := strings.Split(text, "\n")
	for _, line := range lines {
		if len(line) > 160 || len(lines) > 48 {
			t.Fatalf("%d lines, one of %d columns:\n%s", len(lines), len(line), text)
		}
	}
	for _, want := range []string{"999/1000 stages", "r17:   0  0  D 42", "fake/r17/s2  draining"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
	if all := report.Text(status.Layout{All: true}); strings.Count(all, "fake/r") != 1000 {
		t.Error("the full list lacks a stage")
	}
}

func TestTextWarnsAndKeepsTheTerminalSafe(t *testing.T) {
	text := read(t,
		entry("fake/r0/s1", roster.Info{Role: roster.Stage, Stage: 1, Model: "a", Host: "\x1b[2Jhost"}),
		entry("gateway/0", roster.Info{Role: roster.Gateway, Model: "b"}),
	).Text(status.Layout{})
	for _, want := range []string{"no replica serves stage 0", "fake/r0/s1 on ?[2Jhost is ignored (no gateway has the same model settings)"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestTextSaysWhyTheDirectoryTakesNoWrites(t *testing.T) {
	text := status.Of([]etcd.MemberStatus{
		{Name: "directory/0", Serving: true, Full: true, Problem: "its store is over its quota"},
		{Name: "directory/1", Problem: "its disk is full"},
	}, nil).Text(status.Layout{})
	for _, want := range []string{"warning: the directory cannot take writes (its store is over its quota)", "warning: directory/1 is unreachable (its disk is full)"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestAnUnreapedNameDoesNotServe(t *testing.T) {
	report := status.Report{Gateways: []status.Process{{Name: "gateway/0", State: status.Serving, Live: 3}, {Name: "gateway/1", State: status.Serving}}}
	report.Lapse([]string{"gateway/0"}, []string{"gateway/1"})
	if dead, alive := report.Gateways[0], report.Gateways[1]; dead.State != status.Lapsed || dead.Live != 0 || alive.State != status.Serving || alive.Reason == "" {
		t.Errorf("got %+v", report.Gateways)
	}
}
