package history

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton"
)

func TestDamageLosesOnlyItsOwnWriteAndIsReported(t *testing.T) {
	dir, now := t.TempDir(), time.Now()
	s, before, hit, after := open(t, dir, 1<<20), started(now), started(now), started(now)
	s.Close() // so that only this test flushes
	var ends []int64
	for _, batch := range [][]baton.Trace{{ended(before), hit}, {ended(hit)}, {ended(after)}} {
		for _, trace := range batch {
			s.AddTrace(trace)
		}
		s.flush(now)
		_, size := files(t, dir)
		ends = append(ends, size)
	}
	paths, _ := files(t, dir)
	whole, err := os.ReadFile(paths[0])
	must(t, err)
	for at := ends[0]; at < ends[1]-1; at++ {
		damaged := slices.Clone(whole)
		damaged[at], damaged[at+1] = ^damaged[at], ^damaged[at+1]
		must(t, os.WriteFile(paths[0], damaged, 0o600))
		for _, id := range []string{before.ID, after.ID} {
			traces, _ := Read(dir, id)
			wantOutcomes(t, traces, "completed")
		}
		traces, err := Read(dir, hit.ID)
		if err == nil { // gzip ignores some of its header
			wantOutcomes(t, traces, "completed")
		} else if text := Text(traces, time.UTC); !strings.Contains(err.Error(), paths[0]) || !strings.Contains(text, "damaged") {
			t.Fatalf("damage at %d gave %v, and\n%s", at, err, text)
		}
	}
}

func TestARequestIDMayLookLikeACompletionID(t *testing.T) {
	s := open(t, t.TempDir(), 1<<20)
	for _, prefix := range []string{"", "cmpl-", "chatcmpl-", "resp_"} {
		trace := started(time.Now())
		trace.RequestID = prefix + started(time.Now()).ID
		s.AddTrace(trace)
		s.AddTrace(ended(trace))
		id, err := ParseID(trace.RequestID)
		must(t, err)
		wantOutcomes(t, s.Lookup(id), "completed")
	}
}

func TestAGatewayThatChangesItsNameResumesNothing(t *testing.T) {
	s, start := open(t, t.TempDir(), 1<<20), started(time.Now())
	end := ended(start)
	end.Gateway = "gateway/1"
	s.AddTrace(start)
	s.AddTrace(end)
	wantOutcomes(t, s.Lookup(start.ID), "completed")
}

func TestADamagedIndexHidesNoRequestInSilence(t *testing.T) {
	dir, trace := t.TempDir(), started(time.Now())
	trace.RequestID = "17"
	s := open(t, dir, 1<<20)
	s.AddTrace(trace)
	s.Close()
	paths, _ := files(t, dir)
	path := strings.TrimSuffix(paths[0], suffix) + indexSuffix
	sound, err := os.ReadFile(path)
	must(t, err)
	read := func(index []byte) ([]baton.Trace, error) {
		must(t, os.WriteFile(path, index, 0o600))
		return Read(dir, "17")
	}
	damaged := [][]byte{make([]byte, len(sound))}
	for i := range sound {
		damaged = append(damaged, slices.Clone(sound))
		damaged[i+1][i] ^= 1
	}
	for _, index := range damaged {
		if _, err := read(index); err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("with the index %x, the error is %v", index, err)
		}
	}
	for size := hashBytes + idBytes; size <= len(sound); size++ { // with no seal, a torn one or a whole one
		if traces, err := read(sound[:size]); len(traces) != 1 || err != nil {
			t.Errorf("with %d bytes of the index, got %v and %v", size, traces, err)
		}
	}
}
