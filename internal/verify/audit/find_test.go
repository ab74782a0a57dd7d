package audit

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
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

// recordOf writes a whole record, and returns its path.
func recordOf(t *testing.T, dir string, events ...record.Event) string {
	t.Helper()
	record, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		record.Record(event)
	}
	if err := record.Close(); err != nil {
		t.Fatal(err)
	}
	return record.name
}

func TestAVerdictDoesNotRestOnNothing(t *testing.T) {
	copied, idle, orphan, zeroed := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
	recordOf(t, orphan, record.Event{Kind: record.Accepted, Generation: 77, Binding: 1, Count: 1, Name: "gateway/7"},
		record.Event{Kind: record.Stepped, At: clock.Now() + time.Minute, Generation: 77, Binding: 1, Count: 1})
	killed := recordOf(t, orphan, record.Event{Kind: record.Claimed, Name: "gateway/6"}, record.Event{Kind: record.Claimed, Name: "gateway/6"})
	if info, err := os.Stat(killed); err != nil || os.Truncate(killed, info.Size()-1) != nil {
		t.Fatal("cannot cut a record short")
	}
	path := recordOf(t, zeroed)
	data, _ := os.ReadFile(path)
	clear(data[:16])
	_ = os.WriteFile(path, data, 0o600)
	recordOf(t, idle)
	if os.CopyFS(copied, os.DirFS(oldRecord)) != nil {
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
		{[]string{oldRecord, orphan}, nil, "is a record missing"},
		{[]string{oldRecord, zeroed}, nil, "damaged"},
		{[]string{oldRecord}, []Fault{{At: time.Unix(1, 0), Covered: true}}, "outside the record"},
		{[]string{oldRecord}, []Fault{{At: time.Now().Add(time.Hour), Covered: true}}, "outside the record"},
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
	s.end(record.Completed)
	if r := s.Finish(s.now); r.Broken[NextToken] == 0 {
		t.Errorf("a wait of 7 s passes:\n%v", r)
	}
}

func TestADamagedRecordIsNotTakenForACutOne(t *testing.T) {
	dir := t.TempDir()
	path := recordOf(t, dir, record.Event{Kind: record.Began, Generation: 1})
	data, _ := os.ReadFile(path)
	data[strings.Index(string(data), "\n")+6] ^= 1
	_ = os.WriteFile(path, data, 0o600)
	if _, err := Check([]string{oldRecord, dir}, Options{}); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("got %v", err)
	}
}
