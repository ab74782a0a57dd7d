package chronicle

import (
	"os"
	"path/filepath"
	"testing"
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
