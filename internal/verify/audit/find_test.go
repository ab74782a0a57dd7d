package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// The old record has one generation, with one failover.
const oldRecord = "testdata/no-causes"

func TestEveryFolderIsReadOnce(t *testing.T) {
	target, err := filepath.Abs(oldRecord)
	parent := t.TempDir()
	link := filepath.Join(parent, "host")
	if err != nil || os.Symlink(target, link) != nil || os.Symlink(parent, filepath.Join(parent, "loop")) != nil {
		t.Fatal("cannot make the links")
	}
	want, _ := Check([]string{oldRecord}, Options{})
	for _, dirs := range [][]string{{link}, {parent}, {oldRecord, link}, {oldRecord, oldRecord}} {
		if r, err := Check(dirs, Options{}); err != nil || !r.OK() || r.Figures != want.Figures {
			t.Errorf("%q gives %v\n%v", dirs, err, r)
		}
	}
}

func TestAVerdictDoesNotRestOnNothing(t *testing.T) {
	copied, idle := t.TempDir(), t.TempDir()
	record, err := Create(idle)
	if err != nil || record.Close() != nil || os.CopyFS(copied, os.DirFS(oldRecord)) != nil {
		t.Fatal("cannot make the folders")
	}
	for _, test := range []struct {
		dirs   []string
		faults []Fault
		want   string
	}{
		{[]string{oldRecord, t.TempDir()}, nil, "were the nodes started with --audit"},
		{[]string{oldRecord, copied}, nil, "is a copy"},
		{[]string{idle}, nil, "no generation"},
		{[]string{oldRecord}, []Fault{{Name: "mistyped", At: time.Now(), Covered: true}}, "fits no process"},
		{[]string{oldRecord}, []Fault{{PID: 1 << 30, At: time.Now(), Covered: true}}, "fits no process"},
	} {
		if _, err := Check(test.dirs, Options{Faults: test.faults}); err == nil || !strings.Contains(err.Error(), test.want) {
			t.Errorf("want %q, got %v", test.want, err)
		}
	}
}

func TestACoveredFaultOfEverythingIsChecked(t *testing.T) {
	s := newScene(Options{})
	s.token(1, 0)
	s.AddFault(Fault{At: time.Unix(0, int64(s.now)), Covered: true})
	s.now += 7 * time.Second
	s.token(2, 1)
	s.end(Completed)
	if r := s.Finish(s.now); r.Broken[NextToken] == 0 {
		t.Errorf("a wait of 7 s passes:\n%v", r)
	}
}

func TestADamagedRecordIsNotTakenForACutOne(t *testing.T) {
	dir := t.TempDir()
	record, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	record.Record(Event{Kind: Began, Generation: 1})
	_ = record.Close()
	data, _ := os.ReadFile(record.name)
	data[strings.Index(string(data), "\n")+6] ^= 1
	_ = os.WriteFile(record.name, data, 0o600)
	if _, err := Check([]string{oldRecord, dir}, Options{}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}
