package audit

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/record"
	"fernhollow.example/baton/internal/sys/clock"
)

// someEvents returns n events, the same each time.
func someEvents(n int) []record.Event {
	rng := rand.New(rand.NewPCG(1, 2))
	events := make([]record.Event, n)
	for i := range events {
		events[i] = record.Event{
			Kind: record.Accepted + record.Kind(rng.IntN(3)), At: clock.Time(rng.Int64()), Until: clock.Time(rng.IntN(2)),
			Generation: rng.Uint64N(50), Stage: rng.IntN(4), Binding: rng.Uint64(), Source: rng.Uint64N(3),
			From: rng.IntN(1 << 20), Count: rng.IntN(3), Value: rng.Uint64(), Name: strings.Repeat("n", rng.IntN(3)),
			Epoch: directory.Epoch{Incarnation: rng.Uint64N(2), Number: rng.Uint64N(2)},
		}
	}
	return events
}

func write(t testing.TB, dir string, events []record.Event) *File {
	t.Helper()
	f, err := Create(dir)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range events {
		f.Record(e)
	}
	f.Commit()
	return f
}

func onlyFile(t *testing.T, dir string) string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+extension))
	if len(paths) != 1 {
		t.Fatalf("found %v, want one record", paths)
	}
	return paths[0]
}

func readBack(t *testing.T, dir string) []record.Event {
	t.Helper()
	r, err := openRecord(onlyFile(t, dir))
	if err != nil {
		t.Fatal(err)
	}
	defer r.close()
	var events []record.Event
	for {
		e, err := r.next()
		if errors.Is(err, io.EOF) {
			return events
		} else if err != nil {
			t.Fatal(err)
		}
		events = append(events, e)
	}
}

func TestRecordSurvivesSIGKILL(t *testing.T) {
	want := someEvents(50_000)
	if dir := os.Getenv("AUDIT_TEST_DIR"); dir != "" {
		write(t, dir, want)
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	}
	dir := t.TempDir()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "AUDIT_TEST_DIR="+dir)
	if err := child.Run(); err == nil || !strings.Contains(err.Error(), "killed") {
		t.Fatalf("the child ended with %v, want it killed", err)
	}
	if got := readBack(t, dir); !slices.Equal(got, want) {
		t.Errorf("read %d events that differ from the %d written", len(got), len(want))
	}
}

func TestPowerCutLeavesAPrefix(t *testing.T) {
	dir, want := t.TempDir(), someEvents(2000)
	if err := write(t, dir, want).Close(); err != nil {
		t.Fatal(err)
	}
	path := onlyFile(t, dir)
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	// Pages are lost one by one from the end, so that later ones are still there at first.
	for page := len(data)/4096 - 1; page > 0; page-- {
		clear(data[page*4096 : (page+1)*4096])
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := readBack(t, dir); len(got) == 0 || len(got) >= len(want) || !slices.Equal(got, want[:len(got)]) {
			t.Fatalf("without page %d, the %d events read are no prefix of those written", page, len(got))
		}
	}
}

func TestCheckMergesFiles(t *testing.T) {
	dir, now := t.TempDir(), clock.Now()
	at := func(ms int) clock.Time { return now + time.Duration(ms)*time.Millisecond }
	owner := write(t, dir, []record.Event{
		{Kind: record.Began, At: at(1), Generation: 1, Count: 1, Value: 1},
		{Kind: record.Current, At: at(2), Generation: 1, Binding: 1},
		{Kind: record.Current, At: at(4), Generation: 1, Binding: 2},
		{Kind: record.Ended, At: at(6), Generation: 1},
	})
	zombie := write(t, filepath.Join(dir, "nested"), []record.Event{
		{Kind: record.Accepted, At: at(3), Generation: 1, Binding: 1, Count: 1},
		{Kind: record.Stepped, At: at(4) + 1, Generation: 1, Binding: 1, Count: 1},
	})
	if err := errors.Join(owner.Close(), zombie.Close(), os.WriteFile(filepath.Join(dir, "empty.audit"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	// On one machine, a nanosecond is enough, whatever the tolerance.
	r, err := Check([]string{dir}, Options{Tolerance: time.Second})
	if err != nil || r.Events != 6 || r.Broken[StepOnce] != 1 {
		t.Errorf("got %v, error %v", r, err)
	}
}

func TestARecordWithTheSlewedClockIsPlacedByWallTime(t *testing.T) {
	const lead = 900 * time.Millisecond
	dir, now := t.TempDir(), clock.Now()
	owner := write(t, dir, []record.Event{
		{Kind: record.Began, At: now, Generation: 1, Count: 1, Value: 1},
		{Kind: record.Current, At: now, Generation: 1, Binding: 1},
		{Kind: record.Current, At: now + lead, Generation: 1, Binding: 2},
		{Kind: record.Ended, At: now + 2*lead, Generation: 1},
	})
	// It steps halfway through its turn, by a clock that is ahead.
	stageDir := filepath.Join(dir, "stage")
	stage := write(t, stageDir, []record.Event{
		{Kind: record.Accepted, At: now + lead/2 + lead, Generation: 1, Binding: 1, Count: 1},
		{Kind: record.Stepped, At: now + lead/2 + lead, Generation: 1, Binding: 1, Count: 1},
	})
	closing := errors.Join(owner.Close(), stage.Close())
	data, reading := os.ReadFile(onlyFile(t, stageDir))
	machine, naming := os.Hostname()
	_, events, _ := strings.Cut(string(data), "\n")
	oldHeader := fmt.Sprintf(`{"format":"baton audit 1","machine":%q,"pid":1,"clock":%d,"wall":%q}`,
		machine, clock.Now()+lead, time.Now().Format(time.RFC3339Nano))
	if err := errors.Join(closing, reading, naming, os.WriteFile(onlyFile(t, stageDir), []byte(oldHeader+"\n"+events), 0o600)); err != nil {
		t.Fatal(err)
	}
	if r, err := Check([]string{dir}, Options{}); err != nil || r.Events != 6 || r.Broken[StepOnce] != 0 {
		t.Errorf("got %v, error %v", r, err)
	}
}

func TestCheckRefusesWhatIsNoRecord(t *testing.T) {
	dir := t.TempDir()
	if _, err := Check([]string{dir}, Options{}); err == nil {
		t.Error("an empty folder passed")
	}
	if err := os.WriteFile(filepath.Join(dir, "x.audit"), []byte("hello\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Check([]string{dir}, Options{}); err == nil || !strings.Contains(err.Error(), "x.audit") {
		t.Errorf("got %v, want an error that names the file", err)
	}
}

func BenchmarkRecord(b *testing.B) {
	f := write(b, b.TempDir(), nil)
	defer f.Close()
	for i := 0; b.Loop(); i++ {
		f.Record(record.Event{Kind: record.Stepped, At: clock.Time(i) * 5000, Generation: uint64(i % 150), Binding: 3, From: i / 150, Count: 1})
		f.Commit()
	}
}

func TestOnlyACutRecordIsSaidToEndEarly(t *testing.T) {
	for cut := range 2 {
		if text := (Report{Figures: Figures{Records: 2, CutRecords: cut}}).String(); strings.Contains(text, "early") != (cut > 0) {
			t.Errorf("with %d cut records:\n%s", cut, text)
		}
	}
}
