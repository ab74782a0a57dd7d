package usage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/verify/known"
	"fernhollow.example/baton/openai"
)

var quiet = slog.New(slog.DiscardHandler)

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// begin starts a request whose id is a number, and which has sent a token.
func begin(l *Log, number int, key string) (end func(openai.Outcome)) {
	usage := openai.Usage{ID: fmt.Sprintf("%024x", number), Accepted: time.Now(), KeyName: key, PromptTokens: 10, OutputTokens: 1}
	return l.Meter(func() openai.Usage { return usage })
}

func sumOf(tb testing.TB, paths ...string) Report {
	tb.Helper()
	report, err := Sum(tb.Context(), paths)
	must(tb, err)
	return report
}

func TestWhatACrashWouldLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		l := start(newFolder(dir), quiet)
		end := begin(l, 1, "a")
		begin(l, 2, "a")(openai.Completed)
		synctest.Wait()
		if got := sumOf(t, dir); got.Rows[0].Completed != 1 {
			t.Errorf("at once: %+v", got)
		}
		time.Sleep(checkpointInterval)
		synctest.Wait()
		if got := sumOf(t, dir); got.Rows[0].Requests != 2 || got.Unended != 1 {
			t.Errorf("after a checkpoint: %+v", got)
		}
		end(openai.Completed)
		l.Close()
		if files, _ := os.ReadDir(dir); len(files) != 1 || sumOf(t, dir).Rows[0].Completed != 2 {
			t.Errorf("after a clean end: %+v in %v", sumOf(t, dir), files)
		}
	})
}

func TestFilesMayBeCollectedWhileTheyAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := t.TempDir()
		dir := filepath.Join(root, "live")
		l := start(newFolder(dir), quiet)
		for i := range 3 {
			begin(l, i, "a")(openai.Completed)
			synctest.Wait()
			must(t, os.Rename(dir, fmt.Sprint(dir, i)))
		}
		begin(l, 3, "a")(openai.Completed)
		time.Sleep(time.Hour)
		begin(l, 4, "a")(openai.Completed)
		l.Close()
		if files, _ := filepath.Glob(root + "/*/*"); len(files) != 5 || sumOf(t, root).Rows[0].Requests != 5 {
			t.Errorf("%+v in %v", sumOf(t, root), files)
		}
	})
}

func TestLinesOutliveACollectorThatReadsAndLaterRemoves(t *testing.T) {
	collectLate(t, func(file *os.File) error { return ignoreAbsence(os.Remove(file.Name())) })
}

// logrotate's copytruncate does this, through the descriptor that it read from.
func TestLinesOutliveACollectorThatReadsAndLaterEmpties(t *testing.T) {
	collectLate(t, func(file *os.File) error { return file.Truncate(0) })
}

// collectLate saves a line after a collector has read the live file, and before it discards that.
func collectLate(t *testing.T, discard func(*os.File) error) {
	t.Helper()
	for name, meanwhile := range map[string]func(*Log){
		"nothing":     func(*Log) {},
		"checkpoints": func(*Log) { time.Sleep(time.Minute) },
		"a new hour":  func(l *Log) { time.Sleep(time.Hour); begin(l, 1, "a")(openai.Completed) },
		"the exit":    (*Log).Close,
	} {
		synctest.Test(t, func(t *testing.T) {
			dir := t.TempDir()
			l := start(newFolder(dir), quiet)
			begin(l, 1, "a")(openai.Completed)
			synctest.Wait()
			files, _ := filepath.Glob(dir + "/*")
			file, err := os.OpenFile(files[0], os.O_RDWR, 0)
			must(t, err)
			defer file.Close()
			read, err := io.ReadAll(file)
			must(t, err)
			begin(l, 2, "a")(openai.Completed)
			meanwhile(l)
			synctest.Wait()
			must(t, discard(file))
			time.Sleep(2 * checkpointInterval)
			if got := sumOf(t, dir, folderWith(t, "collected.jsonl", string(read))); got.Rows[0].Requests != 2 {
				t.Errorf("with %s in between: %+v", name, got)
			}
			if name != "the exit" {
				l.Close()
			}
		})
	}
}

// moveFolder does what mv does between disks: it copies all files, and later removes whatever the folder has then.
func moveFolder(t *testing.T, meanwhile func(*Log), alsoSummed ...string) (l *Log, requests uint64) {
	t.Helper()
	dir, copied := t.TempDir(), t.TempDir()
	l = start(newFolder(dir), quiet)
	begin(l, 1, "a")(openai.Completed)
	synctest.Wait()
	must(t, os.CopyFS(copied, os.DirFS(dir)))
	begin(l, 2, "a")(openai.Completed)
	synctest.Wait()
	meanwhile(l)
	synctest.Wait()
	must(t, os.RemoveAll(dir))
	time.Sleep(2 * checkpointInterval)
	must(t, os.MkdirAll(dir, folderMode))
	return l, sumOf(t, append(alsoSummed, dir, copied)...).Rows[0].Requests
}

func TestLinesOutliveAMoveOfTheFolderAcrossTheEndOfAFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, requests := moveFolder(t, func(l *Log) { time.Sleep(time.Hour); begin(l, 1, "a")(openai.Completed) })
		if l.Close(); requests != 2 {
			t.Errorf("%d of 2 requests are billed", requests)
		}
	})
}

func TestASpareHasTheLinesThatAMoveAcrossAnExitRemoves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spares := t.TempDir()
		for range maxSpares + 2 {
			_, requests := moveFolder(t, func(l *Log) { l.CloseWithSpare(spares) }, spares)
			if kept, _ := os.ReadDir(spares); requests != 2 || len(kept) > maxSpares {
				t.Fatalf("%d of 2 requests are billed, with %d spares", requests, len(kept))
			}
		}
	})
}

func TestKnownAMoveOfTheFolderAcrossAnExitLosesLines(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		if _, requests := moveFolder(t, (*Log).Close); requests != 2 {
			verdict = fmt.Errorf("%d of 2 requests are billed", requests)
		}
	})
	known.Fails(t, "folder-move-loses-finished-file", verdict)
}

func TestLinesOutliveTheEmptyingOfAFileThatCouldNotBeCopied(t *testing.T) {
	f := newFolder(t.TempDir())
	saved := line{V: version, ID: strings.Repeat("ab", 12), Accepted: time.Now(), Key: "a", Tier: "standard", Outcome: openai.Completed}
	must(t, f.append(saved.appendTo(nil)))
	collector, err := os.OpenFile(f.file.Name(), os.O_RDWR, 0)
	must(t, err)
	defer collector.Close()
	hour := f.hour
	f.hour += strings.Repeat("x", 255-len(f.newName())) // The name of a copy's draft is then too long.
	must(t, f.endFile())
	f.hour = hour
	must(t, collector.Truncate(0))
	must(t, errors.Join(f.sync(), f.saveRescued()))
	if got := sumOf(t, f.dir); got.Rows[0].Requests != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestAnExitWaitsForAFullDiskAndTellsOfWhatItLoses(t *testing.T) {
	for fullFor, wantDropped := range map[time.Duration]uint64{4 * time.Second: 0, 6 * time.Second: 1} {
		synctest.Test(t, func(t *testing.T) {
			disk := &failing{folder: newFolder(t.TempDir()), trouble: "full"}
			l := start(disk, quiet)
			begin(l, 1, "a")(openai.Completed)
			defer time.AfterFunc(fullFor, func() { disk.mended.Store(true) }).Stop()
			l.Close()
			if got := sumOf(t, disk.dir); got.Dropped != wantDropped || len(got.Rows) != 1-int(wantDropped) {
				t.Errorf("full for %v: %+v", fullFor, got)
			}
		})
	}
}

// failing is a folder with one kind of trouble, until it is mended.
type failing struct {
	*folder
	trouble string
	mended  atomic.Bool
}

func (f *failing) append(lines []byte) error {
	for f.trouble == "hung" && !f.mended.Load() {
		time.Sleep(time.Second)
	}
	if f.trouble == "full" && !f.mended.Load() {
		_ = f.folder.append(lines[:100])
		return f.rewind(syscall.ENOSPC)
	}
	return f.folder.append(lines)
}

func (f *failing) sync() error {
	if f.trouble == "full at the sync" && !f.mended.Load() {
		return f.rewind(syscall.ENOSPC)
	}
	return f.folder.sync()
}

type logText struct {
	sync.Mutex
	text bytes.Buffer
}

func (l *logText) Write(line []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	return l.text.Write(line)
}

func (l *logText) has(text string) bool {
	l.Lock()
	defer l.Unlock()
	return strings.Contains(l.text.String(), text)
}

func TestABadDiskIsToldOfAndLosesNothingThatFitsInTheQueue(t *testing.T) {
	for _, trouble := range []string{"hung", "full", "full at the sync"} {
		synctest.Test(t, func(t *testing.T) {
			var logged logText
			disk := &failing{folder: newFolder(t.TempDir()), trouble: trouble}
			l := start(disk, slog.New(slog.NewTextHandler(&logged, nil)))
			for i := range 100 {
				begin(l, i, "a")(openai.Completed)
				time.Sleep(100 * time.Millisecond)
			}
			if stats := l.Stats(); stats.Unsaved != 10*time.Second || !logged.has("cannot write usage records") {
				t.Errorf("%s: %+v, and the log has no complaint", trouble, stats)
			}
			disk.mended.Store(true)
			l.Close()
			if got := sumOf(t, disk.dir); got.Rows[0].Requests != 100 || got.Torn > 0 || logged.has("lost") {
				t.Errorf("%s: %+v", trouble, got)
			}
		})
	}
}

func TestLinesPastTheQueuesLimitAreCountedInTheSum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &failing{folder: newFolder(t.TempDir()), trouble: "hung"}
		l := start(disk, quiet)
		for i := range 70 {
			begin(l, i, strings.Repeat("a", 1<<20))(openai.Completed)
		}
		stats := l.Stats()
		disk.mended.Store(true)
		l.Close()
		files, _ := filepath.Glob(disk.dir + "/*")
		got := sumOf(t, append(files, disk.dir)...)
		if stats.QueuedBytes > maxQueuedBytes || stats.Dropped != 7 {
			t.Errorf("%+v", stats)
		}
		if got.Rows[0].Requests != 63 || got.Dropped != 7 {
			t.Errorf("%d requests and %d dropped lines", got.Rows[0].Requests, got.Dropped)
		}
	})
}

func TestAnEndOnAHungDiskIsLoggedAndNotWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var logged logText
		disk := &failing{folder: newFolder(t.TempDir()), trouble: "hung"}
		l := start(disk, slog.New(slog.NewTextHandler(&logged, nil)))
		begin(l, 1, "a")(openai.Completed)
		if l.Close(); !logged.has(`are lost" unwritten_lines=1`) {
			t.Error("the loss is not logged")
		}
		disk.mended.Store(true)
		<-l.closed
	})
}

func TestAFolderThatCannotBeMadeIsAnError(t *testing.T) {
	if _, err := Open(filepath.Join(sample, "inside"), quiet); err == nil {
		t.Error("it has opened")
	}
}

func BenchmarkRequest(b *testing.B) {
	l := start(newFolder(b.TempDir()), quiet)
	defer l.Close()
	for i := 0; b.Loop(); i++ {
		begin(l, i, "a")(openai.Completed)
	}
}

func BenchmarkCheckpointOfAFullGateway(b *testing.B) {
	l := &Log{disk: newFolder(b.TempDir()), running: map[*func() openai.Usage]struct{}{}}
	for i := range 20_000 {
		begin(l, i, "a")
	}
	for b.Loop() {
		l.checkpoint()
	}
}
