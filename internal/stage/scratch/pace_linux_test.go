package scratch

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/stage/store"
	"fernhollow.example/baton/internal/sys/clock"
)

// flood has a file write batches of 1 MiB without a pause, and counts their bytes.
func flood(tb testing.TB, f *File, written *atomic.Int64) {
	tb.Helper()
	const chunk, fileBytes = 128 << 10, 32 << 20
	batch, bytes, offset := make([]store.Transfer, 8), make([]byte, chunk), int64(0)
	var next func(clock.Time)
	next = func(clock.Time) {
		for i := range batch {
			batch[i], offset = store.Transfer{Offset: offset, Bytes: bytes}, (offset+chunk)%fileBytes
		}
		written.Add(int64(len(batch) * chunk))
		f.Write(batch, next)
	}
	f.Run(tb.Context(), func(event func(clock.Time)) bool { event(0); return true })
	next(0)
}

func TestManyStoresHoldUpNoOtherSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stores, bytesPerSecond, electionTimeout = 16, 50e6, 300 * time.Millisecond
		var written atomic.Int64
		device := make(chan struct{}, 1) // serves in order
		for range stores {
			null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
			if err != nil {
				t.Fatal(err)
			}
			f := newFile(null, func(*os.File) (usage, error) { return usage{}, nil })
			t.Cleanup(f.Close)
			f.writeBack = func(*os.File) error {
				device <- struct{}{}
				select {
				case <-time.After(time.Duration(f.window.used) * time.Second / bytesPerSecond):
				case <-t.Context().Done():
				}
				<-device
				return nil
			}
			flood(t, f, &written)
		}
		start := time.Now()
		for time.Since(start) < 3*time.Second {
			time.Sleep(50 * time.Millisecond)
			began := time.Now()
			device <- struct{}{}
			if <-device; time.Since(began) > electionTimeout/2 {
				t.Fatalf("a sync waited %v", time.Since(began))
			}
		}
		if rate := float64(written.Load()) / time.Since(start).Seconds(); rate < 0.9*bytesPerSecond {
			t.Errorf("the stores wrote only %.0f bytes a second", rate)
		}
	})
}

func TestADiskWhoseEverySyncIsSlowIsStillUsed(t *testing.T) {
	for _, delay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const bytesPerSecond = 200e6
			null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
			if err != nil {
				t.Fatal(err)
			}
			f := newFile(null, func(*os.File) (usage, error) { return usage{}, nil })
			t.Cleanup(f.Close)
			f.writeBack = func(*os.File) error {
				select {
				case <-time.After(delay + time.Duration(f.window.used)*time.Second/bytesPerSecond):
				case <-t.Context().Done():
				}
				return nil
			}
			var written atomic.Int64
			flood(t, f, &written)
			time.Sleep(4 * time.Second)
			if rate := float64(written.Load()) / 4; rate < 20e6 {
				t.Errorf("with %v for a sync, the store wrote only %.0f bytes a second", delay, rate)
			}
		})
	}
}

func BenchmarkSyncBesideOneStore(b *testing.B)   { syncBeside(b, 1) }
func BenchmarkSyncBesideManyStores(b *testing.B) { syncBeside(b, 72) }

// syncBeside syncs a log, as a directory member does, while stores write all that they can.
func syncBeside(b *testing.B, stores int) {
	b.Helper()
	dir := b.TempDir()
	var written atomic.Int64
	for range stores {
		f, err := Create(dir)
		if err != nil {
			b.Skip(err)
		}
		b.Cleanup(f.Close)
		flood(b, f, &written)
	}
	log, err := os.OpenFile(filepath.Join(dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_SYNC, 0o600)
	if err != nil {
		b.Fatal(err)
	}
	defer log.Close()
	var worst time.Duration
	for b.Loop() {
		time.Sleep(100 * time.Millisecond)
		began := time.Now()
		if _, err := log.Write(make([]byte, 1000)); err != nil {
			b.Fatal(err)
		}
		worst = max(worst, time.Since(began))
	}
	b.ReportMetric(float64(worst.Milliseconds()), "worst-ms")
	b.ReportMetric(float64(written.Load())/1e6/b.Elapsed().Seconds(), "MB/s")
}
