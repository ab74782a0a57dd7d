package chronicle

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheChroniclesOwnFilesExpire(t *testing.T) {
	dir, stays := t.TempDir(), map[string]bool{
		"live-v1-demo.mp4": true, "live-v1-feed.json": true, "live-v1-2027-01-05.pulse": true, "live-v1-3f9a-gateway-0.json.bak": true,
		"live-v1-3f9a-gateway-0.json": false, "live-v1-3f9a-gateway-12.json.new": false, "live-v1-3f9a-1799337876000000000-417.pulse": false,
	}
	for name := range stays {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("data"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if err := New().load(dir, time.Now().Add(2*Retention)); err != nil {
		t.Fatal(err)
	}
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(dir, name)); (err == nil) != want {
			t.Errorf("%s is kept: %v, want %v", name, err == nil, want)
		}
	}
}

func TestIncidentsOutliveAGuestsNameABadDiskAndTheExit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, dir := New(), filepath.Join(t.TempDir(), "late")
		ctx, leave := context.WithCancel(t.Context())
		go c.Keep(ctx, dir, "gateway/0/guest-03fa9c", slog.New(slog.DiscardHandler))
		happen := func() {
			now := time.Now()
			c.Merge(Excerpt{Events: []Event{{Gateway: "gateway/1", Kind: GatewayLost, Began: now.UnixMilli(), Ended: now.UnixMilli()}}}, now)
			synctest.Wait()
		}
		wantSaved := func(want int) {
			t.Helper()
			synctest.Wait()
			next := New()
			if err := next.load(dir, time.Now()); err != nil || len(next.allEvents()) != want {
				t.Errorf("the next gateway finds %d events, want %d; error: %v", len(next.allEvents()), want, err)
			}
		}
		happen()
		if err := os.Mkdir(dir, 0o700); err != nil {
			t.Fatal(err)
		}
		time.Sleep(saveRest)
		wantSaved(1)
		happen()
		leave()
		wantSaved(2)
	})
}

func TestIncidentsOutliveAnIncarnationOfTheirOwnDirectory(t *testing.T) {
	dir, before := t.TempDir(), newGateway(0)
	before.SetLocation("here")
	before.sees(1, gone("a"))
	before.second(2, 0, 0)
	if err := before.save(dir, before.name); err != nil {
		t.Fatal(err)
	}
	const loss = "Lost a on rack-1: its lease ended {}"
	for location, want := range map[string][]string{"here": {loss, loss}, "elsewhere": {loss}} {
		c := New()
		after, again := gateway{NewRecorder(c), c, before.name}, claim("a", 1, false)
		again.Epoch.Incarnation++
		after.SetLocation(location)
		after.sees(100, again)
		if err := after.load(dir, at(100)); err != nil {
			t.Fatal(err)
		}
		after.expectMissing(t)
		after.sees(101, gone("a"))
		after.second(102, 0, 0)
		after.expectIncidents(t, want...)
	}
}
