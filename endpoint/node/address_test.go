package node

import (
	"context"
	"errors"
	"strconv"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/endpoint/link"
	"fernhollow.example/baton/internal/sys/clock"
)

func TestAdvertised(t *testing.T) {
	const refused = ""
	for advertise, want := range map[string]string{
		"10.0.0.4": "10.0.0.4:7000", "10.0.0.4:80": "10.0.0.4:80", "10.0.0.4:0": "10.0.0.4:7000", "node-a": "node-a:7000",
		"::1": "[::1]:7000", "[::1]": "[::1]:7000", "[::1]:80": "[::1]:80", "fe80::1%eth0": "[fe80::1%eth0]:7000",
		"": refused, "0.0.0.0": refused, "[::]:80": refused, ":80": refused, "a:": refused, "a:70000": refused,
		"http://a": refused, "a,b": refused, "10.0.0.4/24": refused, "a:1:2": refused,
	} {
		if got, err := advertised(advertise, "[::]:7000"); got != want || (err != nil) != (want == refused) {
			t.Errorf("%q: got %q, %v, want %q", advertise, got, err, want)
		}
	}
}

func TestAFailedDialIsRemembered(t *testing.T) {
	t.Parallel()
	n := start(t, memory.New(testLease), nil)
	must(t, n.Claim(t.Context(), "a"))
	const nowhere = "127.0.0.1:65000"
	n.Do(func(now clock.Time) { n.links.Dial(link.Peer{Address: nowhere}, false, now) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !n.Until(ctx, func(clock.Time) bool { return n.DialError(nowhere) != nil }) {
		t.Error("the dial left no error")
	}
}

func TestDialErrorsNameTheCauseAndAreBounded(t *testing.T) {
	n := &Node{address: "10.0.0.1:1", dialErrors: map[string]error{}}
	for _, step := range []struct {
		address string
		err     error
		took    time.Duration
		want    error
	}{
		{"a:1", syscall.ECONNREFUSED, 0, syscall.ECONNREFUSED},
		{"a:1", context.Canceled, 0, syscall.ECONNREFUSED},
		{"a:1", context.Canceled, time.Second, ErrNoAnswer},
		{"a:1", nil, 0, nil},
		{"127.0.0.1:1", syscall.ECONNREFUSED, 0, ErrLoopback},
	} {
		n.noteDial(step.address, step.err, step.took)
		if got := n.DialError(step.address); !errors.Is(got, step.want) {
			t.Errorf("%+v: got %v", step, got)
		}
	}
	for port := range 2 * maxDialErrors {
		n.noteDial("a:"+strconv.Itoa(port), syscall.ECONNREFUSED, 0)
	}
	if len(n.dialErrors) > maxDialErrors {
		t.Errorf("%d errors are kept", len(n.dialErrors))
	}
}
