package baton_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/process"
	"fernhollow.example/baton/internal/roster"
	"fernhollow.example/baton/internal/wire"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
)

// fadingDirectory is one with juries, which stops answering at some point of a gateway's start.
type fadingDirectory struct {
	directory.Directory
	after string // "view", "claim", or "" for never
}

func (fadingDirectory) Acknowledge(context.Context, []directory.Acknowledgement) error { return nil }
func (fadingDirectory) Report(context.Context, directory.Report) error                 { return nil }
func (fadingDirectory) LeaseLength() time.Duration                                     { return directory.DefaultLease }
func (fadingDirectory) Location() string                                               { return "here" }
func (fadingDirectory) SwapControls(context.Context, []byte, []byte) (bool, error)     { return false, nil }

func (d fadingDirectory) Controls(ctx context.Context) ([]byte, error) {
	if d.after != "" {
		<-ctx.Done()
	}
	return nil, ctx.Err()
}

func (d fadingDirectory) Lookup(ctx context.Context, name string) (directory.Record, error) {
	if _, err := d.Controls(ctx); err != nil {
		return directory.Record{}, err
	}
	return d.Directory.Lookup(ctx, name)
}

func (d fadingDirectory) Claim(ctx context.Context, record directory.Record) (directory.Lease, error) {
	if d.after == "view" {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	lease, err := d.Directory.Claim(ctx, record)
	if err == nil && d.after == "claim" {
		lease.Abandon()
		return unanswered{lease}, nil
	}
	return lease, err
}

// unanswered is a lease that never hears of its end.
type unanswered struct{ directory.Lease }

func (unanswered) Lost() <-chan struct{} { return nil }

func (unanswered) Release(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestAGatewayRestartsThoughTheDirectoryGoesHalfway(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	if err != nil {
		t.Fatal(err)
	}
	for _, after := range []string{"view", "claim"} {
		t.Run("after the "+after, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			defer cancel()
			store, folder := memory.New(directory.DefaultLease), t.TempDir()
			for index, fades := range []string{"", after} {
				gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{
					Node:  baton.Node{Directory: fadingDirectory{store, fades}, Logger: slog.New(slog.DiscardHandler)},
					Model: m, Index: index, Folder: folder,
				})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(gateway.Close)
				for saved := []string(nil); len(saved) == 0 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
					saved, _ = filepath.Glob(filepath.Join(folder, "view-*.json"))
				}
			}
		})
	}
}

// returningDirectory is away at a gateway's first look, and answers for the controls after some time.
type returningDirectory struct {
	fadingDirectory
	serial int
	delay  time.Duration
}

func (returningDirectory) Lookup(context.Context, string) (directory.Record, error) {
	return directory.Record{}, context.DeadlineExceeded
}

func (d returningDirectory) Controls(context.Context) ([]byte, error) {
	time.Sleep(d.delay)
	return fmt.Appendf(nil, `{"version":1,"serial":%d}`, d.serial), nil
}

func startSaving(t *testing.T, dir directory.Directory, m model.Model, folder string) *baton.Gateway {
	t.Helper()
	gateway, err := baton.StartGateway(t.Context(), baton.GatewayConfig{
		Node: baton.Node{Directory: dir, Logger: slog.New(slog.DiscardHandler)}, Model: m, Index: baton.AnyFree, Folder: folder,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(gateway.Close)
	return gateway
}

func awaitSavedView(t *testing.T, folder string) string {
	t.Helper()
	for range 1000 {
		paths, _ := filepath.Glob(filepath.Join(folder, "view-*.json"))
		for _, path := range paths {
			if _, err := os.ReadFile(path); err == nil {
				return path
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	t.Fatal("no view was saved")
	return ""
}

// A silent stage keeps the start open for a second after the directory's return.
func TestSavedControlsDoNotReplaceNewerOnes(t *testing.T) {
	t.Parallel()
	m, _ := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	store, folder := fadingDirectory{Directory: memory.New(directory.DefaultLease)}, t.TempDir()
	first := startSaving(t, returningDirectory{store, 1, 0}, m, folder)
	awaitSavedView(t, folder)
	first.Close()

	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	info := roster.Info{Role: roster.Stage, Model: roster.Fingerprint(m.Spec()), ModelName: m.Spec().Name, Protocol: wire.Protocol}
	stage := directory.Record{Name: roster.StageName(info.ModelName, 0, 0), Address: silent.Addr().String(), Instance: 1, Meta: info.Encode()}
	if _, err := store.Claim(t.Context(), stage); err != nil {
		t.Fatal(err)
	}
	next := startSaving(t, returningDirectory{store, 2, process.Patience * 3 / 4}, m, folder)
	if serial := next.Pulse().Share.Serial; serial != 2 {
		t.Errorf("it obeys the controls of serial %d, want 2", serial)
	}
}

func TestAFailedSaveOfTheViewIsTriedAgain(t *testing.T) {
	t.Parallel()
	m, _ := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	folder := t.TempDir()
	first := startSaving(t, fadingDirectory{Directory: memory.New(0)}, m, folder)
	path := awaitSavedView(t, folder)
	first.Close()
	if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil { // which no file can replace
		t.Fatal(err)
	}
	startSaving(t, fadingDirectory{Directory: memory.New(0)}, m, folder)
	time.Sleep(4500 * time.Millisecond) // until it has tried a view that changes no more
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	awaitSavedView(t, folder)
}

// The stages ended first, so the view has only the places where they were.
func TestAGatewayWhoseViewListsNobodyElseRestartsInAnOutage(t *testing.T) {
	t.Parallel()
	m, err := fake.New(fake.Config{Stages: 1, Work: 5, StateBytes: 64, ActivationBytes: 64})
	must(t, err)
	folder := t.TempDir()
	view := `{"location": "here", "records": [], "vacated": [{"Name": "fake/r0/s0", "Epoch": {"Incarnation": 1, "Number": 1}}]}`
	must(t, os.WriteFile(filepath.Join(folder, fmt.Sprintf("view-%.8x.json", sha256.Sum256([]byte("here")))), []byte(view), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{
		Node:  baton.Node{Directory: fadingDirectory{memory.New(directory.DefaultLease), "view"}, Logger: slog.New(slog.DiscardHandler)},
		Model: m, Folder: folder,
	})
	must(t, err)
	gateway.Close()
}
