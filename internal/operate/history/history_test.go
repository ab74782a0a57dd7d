package history

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton"
)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func open(tb testing.TB, dir string, maxBytes int64) *Store {
	tb.Helper()
	s, err := Open(dir, maxBytes, slog.New(slog.DiscardHandler))
	must(tb, err)
	tb.Cleanup(s.Close)
	return s
}

func started(at time.Time) baton.Trace {
	var random [8]byte
	_, _ = rand.Read(random[:])
	trace := baton.Trace{ID: fmt.Sprintf("%08x%x", at.Unix(), random), Gateway: "gateway/0", Began: at, PromptTokens: 7, Outcome: "running"}
	for stage := range 4 {
		trace.Route = append(trace.Route, baton.Placement{Name: fmt.Sprintf("fake/r%d/s%d", random[0]%40, stage), Epoch: 1})
	}
	return trace
}

func ended(trace baton.Trace) baton.Trace {
	trace.Ended, trace.Outcome, trace.Tokens = trace.Began.Add(3*time.Second), "completed", 90
	return trace
}

// withWaits adds waits that differ from request to request, as real ones do.
func withWaits(trace baton.Trace) baton.Trace {
	jitter := time.Duration(mathrand.N(200)) * 100 * time.Microsecond
	trace.FirstToken = baton.Wait{Duration: 40*time.Millisecond + jitter}
	trace.LongestGap = baton.Wait{After: 97 * jitter, Duration: 50*time.Millisecond + jitter}
	return trace
}

func moveOf(trace baton.Trace) baton.Move {
	return baton.Move{
		ID: trace.ID, At: trace.Began.Add(time.Second), Stage: 2, From: trace.Route[2],
		To: baton.Placement{Name: "fake/r41/s2", Epoch: 5}, Reason: "it exited", Position: 30,
	}
}

func wantOutcomes(t *testing.T, traces []baton.Trace, want string) {
	t.Helper()
	var got []string
	for _, trace := range traces {
		got = append(got, trace.Outcome)
	}
	if strings.Join(got, " ") != want {
		t.Fatalf("outcomes are %q, want %q", got, want)
	}
}

func files(tb testing.TB, dir string) (paths []string, bytes int64) {
	tb.Helper()
	paths, err := filepath.Glob(filepath.Join(dir, "*"+suffix))
	must(tb, err)
	for _, path := range paths {
		info, err := os.Stat(path)
		must(tb, err)
		bytes += info.Size()
	}
	return paths, bytes
}

func TestAStoryOutlivesItsGateway(t *testing.T) {
	dir, cut := t.TempDir(), started(time.Now())
	first := open(t, dir, 1<<20)
	first.AddTrace(cut)
	first.AddMove(moveOf(cut))
	first.Close()

	second, resumed := open(t, dir, 1<<20), cut
	resumed.Gateway, resumed.Began = "gateway/1", cut.Began.Add(2*time.Second)
	second.AddTrace(resumed)
	second.AddTrace(ended(resumed))
	traces := second.Lookup(cut.ID)
	wantOutcomes(t, traces, "interrupted completed")
	text := Text(traces, time.UTC)
	for _, want := range []string{
		"accepted by gateway/0", "+1.000 s  stage 2 left " + cut.Route[2].Name + " (epoch 1) for fake/r41/s2 (epoch 5) at position 30: it exited",
		"interrupted", "resumed by gateway/1", "completed after 90 tokens",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
	wantOutcomes(t, Merge(traces, []baton.Trace{cut}, traces), "running completed")
	wantOutcomes(t, second.Lookup(started(time.Now()).ID), "")
}

func TestATornWriteLosesOnlyItself(t *testing.T) {
	dir, trace := t.TempDir(), started(time.Now())
	s := open(t, dir, 1<<20)
	s.AddTrace(trace)
	s.flush(time.Now())
	paths, whole := files(t, dir)
	s.AddTrace(ended(trace))
	s.Close()
	for _, size := files(t, dir); size >= 0; size-- {
		must(t, os.Truncate(paths[0], size))
		traces, err := Read(dir, trace.ID)
		must(t, err)
		if size >= whole && len(traces) != 1 {
			t.Fatalf("cut at %d, after a whole write of %d: got %v", size, whole, traces)
		}
	}
}

func TestFilesLastADayAfterTheirLastWrite(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	bystander := filepath.Join(dir, "notes.txt")
	must(t, os.WriteFile(bystander, nil, 0o600))
	s, long := open(t, dir, 1<<20), started(now.Add(-5*time.Hour))
	s.AddTrace(ended(long))
	s.flush(now)
	s.flush(now.Add(Retention - time.Minute))
	wantOutcomes(t, s.Lookup(long.ID), "completed")
	s.flush(now.Add(Retention + time.Minute))
	wantOutcomes(t, s.Lookup(long.ID), "")
	if _, err := os.Stat(bystander); err != nil || s.Stats().Evicted != 0 {
		t.Errorf("another file: %v; stats: %+v", err, s.Stats())
	}
}

func TestTheOldestGoWhenTheFolderIsFull(t *testing.T) {
	const limit = 64 << 10
	dir, now := t.TempDir(), time.Now()
	s := open(t, dir, limit)
	var oldest, newest baton.Trace
	for minute := range 60 {
		for range 400 {
			newest = ended(started(now.Add(time.Duration(minute-60) * time.Minute)))
			s.AddTrace(newest)
		}
		if s.flush(now); minute == 0 {
			oldest = newest
		}
	}
	wantOutcomes(t, s.Lookup(oldest.ID), "")
	wantOutcomes(t, s.Lookup(newest.ID), "completed")
	if _, size := files(t, dir); size > limit+limit/16 || s.Stats().Evicted == 0 {
		t.Errorf("%d bytes are kept under a limit of %d; stats: %+v", size, limit, s.Stats())
	}
}

func TestAHungDiskBlocksNoHook(t *testing.T) {
	s, trace := open(t, t.TempDir(), 1<<30), started(time.Now())
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	for range maxQueued + 10 {
		s.AddTrace(trace)
	}
	if stats := s.Stats(); stats.Queued != maxQueued || stats.Dropped != 10 {
		t.Errorf("stats are %+v", stats)
	}
}

func TestRecordsWaitOutAFailingDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := filepath.Join(t.TempDir(), "history")
		s, trace := open(t, dir, 1<<20), ended(started(time.Now()))
		must(t, os.Remove(dir))
		must(t, os.WriteFile(dir, nil, 0o600))
		s.AddTrace(trace)
		time.Sleep(time.Second)
		wantOutcomes(t, s.Lookup(trace.ID), "completed")
		time.AfterFunc(diskPatience/2, func() { _ = os.Remove(dir) })
		s.Close()
		traces, err := Read(dir, trace.ID)
		must(t, err)
		wantOutcomes(t, traces, "completed")
		if stats := s.Stats(); stats.Dropped+uint64(stats.Queued) > 0 {
			t.Errorf("stats are %+v", stats)
		}
	})
}

func TestASearchTellsOfDroppedRecords(t *testing.T) {
	var s Store
	for range maxQueued + 1 {
		s.AddMove(baton.Move{})
	}
	if _, gap := s.searchQueue("17"); gap == nil || !strings.Contains(gap.Error(), "1 records were dropped") {
		t.Errorf("got %v", gap)
	}
}

func TestIDsFromAnyTimeShareAFile(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	var trace baton.Trace
	for year := 1975; year < 2020; year++ {
		trace = ended(started(time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)))
		s.AddTrace(trace)
	}
	wantOutcomes(t, s.Lookup(trace.ID), "completed")
	if paths, _ := files(t, dir); len(paths) > 2 { // the hour may have turned
		t.Errorf("there are %d files", len(paths))
	}
}

func TestAnotherVersionIsReported(t *testing.T) {
	dir, trace := t.TempDir(), started(time.Now())
	must(t, os.WriteFile(filepath.Join(dir, "v2-"+bucketAt(trace.Began)+"-AAAA"+suffix), []byte("?"), 0o600))
	if _, err := Read(dir, trace.ID); err == nil || !strings.Contains(err.Error(), "another version") {
		t.Errorf("got %v", err)
	}
}

func TestAHungDiskHoldsUpNeitherLookupsNorTheExit(t *testing.T) {
	t.Parallel()
	s, trace := open(t, t.TempDir(), 1<<30), ended(started(time.Now()))
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.AddTrace(trace)
	var calls sync.WaitGroup
	for range 2 * maxLookups {
		calls.Go(func() { wantOutcomes(t, s.Lookup(trace.ID), "completed") })
	}
	calls.Go(s.Close)
	calls.Wait()
}

func TestARequestIDFindsEveryCompletionThatHadIt(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	first, retry, other := started(time.Now().Add(-time.Hour)), started(time.Now()), started(time.Now())
	first.RequestID, retry.RequestID, other.RequestID = `../"id":"17`, `../"id":"17`, "18"
	for _, trace := range []baton.Trace{first, retry, other} {
		s.AddTrace(trace)
	}
	retry.LongestGap = baton.Wait{After: time.Second, Duration: 1500 * time.Millisecond, Causes: []string{"a pause"}}
	retry.LongestGap.Slowest = baton.Slowest{Name: "fake/r0/s2", Step: time.Second, Others: 5 * time.Millisecond}
	retry.LongestGap.Network = baton.Network{Least: 160 * time.Millisecond, Farthest: "fake/r1/s0", Host: "b", Zone: "east", RoundTrip: 80 * time.Millisecond}
	s.AddTrace(ended(retry))
	traces := s.Lookup(`../"ID":"17`)
	wantOutcomes(t, traces, "interrupted completed")
	text := Text(traces, time.UTC)
	if strings.Contains(text, "resumed") || !strings.Contains(text, "its longest gap: 1.500 s, from +1.000 s\n    - a pause\n"+
		"    - the network took at least 0.160 s: the farthest stage was fake/r1/s0 on b in zone east, a round trip of 0.080 s from the gateway\n"+
		"    - the slowest stage was fake/r0/s2: a step took 1.000 s there, and at most 0.005 s elsewhere\n") {
		t.Errorf("the text is\n%s", text)
	}
	wantOutcomes(t, s.Lookup("19"), "")
}

func TestHistoryWithNoWaitsOrIndexIsRead(t *testing.T) {
	traces, err := Read("testdata", "6b3e122c12cb4ff3d07cf38b")
	must(t, err)
	wantOutcomes(t, traces, "completed")
	if got := traces[0]; got.Tokens != 7 || got.PromptTokens != 5 || len(got.Route) != 4 {
		t.Errorf("got %+v", got)
	}
}

func TestParseID(t *testing.T) {
	const id = "6b3cf1078f9722cd7917e402"
	for text, want := range map[string]string{
		id: id, "cmpl-" + id: id, "resp_" + id: id, " chatcmpl-" + strings.ToUpper(id) + "\r\n": id,
		"": "", "a\x1b[0m": "", strings.Repeat("x", 201): "", "Order 17": "Order 17",
		"baton trace cmpl-" + id: id, "baton trace 17": "baton trace 17",
	} {
		if got, err := ParseID(text); got != want || (err == nil) != (want != "") {
			t.Errorf("ParseID(%q) = %q, %v", text, got, err)
		}
	}
}

// BenchmarkRequest is the whole cost of one request, its start and its end, at several rates.
func BenchmarkRequest(b *testing.B) {
	for _, perSecond := range []int{25, 5000} {
		b.Run(fmt.Sprint(perSecond, "_a_second"), func(b *testing.B) {
			dir, batch := b.TempDir(), perSecond/int(time.Second/flushInterval)
			s, running := open(b, dir, 1<<40), make([]baton.Trace, 10*batch)
			for i := range running {
				running[i] = started(time.Now())
			}
			for i := 0; b.Loop(); i++ {
				slot := &running[i%len(running)]
				s.AddTrace(withWaits(ended(*slot)))
				*slot = started(time.Now())
				if s.AddTrace(*slot); i%batch == 0 {
					s.flush(time.Now())
				}
			}
			_, size := files(b, dir)
			b.ReportMetric(float64(size)/float64(b.N), "disk-B/op")
		})
	}
}

// BenchmarkLookup searches one minute of 5,000 requests a second.
func BenchmarkLookup(b *testing.B) {
	s, now := open(b, b.TempDir(), 1<<40), time.Now()
	var trace baton.Trace
	for i := range 5000 * 60 {
		trace = started(now)
		s.AddTrace(trace)
		if s.AddTrace(ended(trace)); i%1000 == 0 {
			s.flush(now)
		}
	}
	for b.Loop() {
		if len(s.Lookup(trace.ID)) != 1 {
			b.Fatal("not found")
		}
	}
}

// A frozen gateway ends its stream only once it wakes.
func TestAResumeMayComeBeforeTheEarlierEnd(t *testing.T) {
	first := ended(started(time.Now()))
	for gap, want := range map[time.Duration]string{2 * time.Second: "2.000 s after gateway/0", -2 * time.Second: "back 2.000 s before gateway/0"} {
		resumed := first
		resumed.Gateway, resumed.Began = "gateway/1", first.Ended.Add(gap)
		if text := Text([]baton.Trace{first, resumed}, time.UTC); !strings.Contains(text, want) {
			t.Errorf("no %q in:\n%s", want, text)
		}
	}
}

func TestAStorySaysWhichPartsAreMissing(t *testing.T) {
	first := ended(started(time.Now()))
	part := func(resumes int, outcome string) baton.Trace {
		trace := first
		trace.Resumes, trace.SeenTokens, trace.Outcome = resumes, 10*resumes, outcome
		return trace
	}
	for want, traces := range map[string][]baton.Trace{
		"":                      {part(0, "handed off"), part(1, "completed")},
		"MISSING: part 1,":      {part(1, "completed")},
		"MISSING: parts 2 to 3": {part(0, "handed off"), part(3, "completed")},
		"MISSING: no later":     {part(0, "handed off")},
	} {
		text := Text(traces, time.UTC)
		if !strings.Contains(text, want) || strings.Count(text, "MISSING") != strings.Count(want, "MISSING") ||
			strings.Contains(text, "accepted") != (traces[0].Resumes == 0) {
			t.Errorf("want %q in:\n%s", want, text)
		}
	}
}
