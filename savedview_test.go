package baton_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/memory"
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
