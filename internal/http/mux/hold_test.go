package mux

import (
	"testing"
	"time"
)

// held returns both ends of a stream, once the end that opened it has heard of a hold.
func (r rig) held() (opened, accepted *Stream) {
	r.t.Helper()
	opened, accepted = r.open()
	accepted.Hold()
	_, err := accepted.Write([]byte{1})
	must(r.t, err)
	_, err = opened.Read(make([]byte, 1))
	must(r.t, err)
	return opened, accepted
}

func TestAStreamThatEndsHeldIsNeverReleased(t *testing.T) {
	r := newRig(t)
	r.server.AllowHolds()
	opened, accepted := r.held()
	if opened.EndedHeld() {
		t.Error("it could still be released")
	}
	must(t, opened.Close())
	if !opened.EndedHeld() || accepted.Release(patience) {
		t.Error("it did not end held at both ends")
	}
}

func TestAReleasedStreamDoesNotEndHeld(t *testing.T) {
	r := newRig(t)
	r.server.AllowHolds()
	opened, accepted := r.held()
	released := accepted.Release(patience)
	if r.client.Close(); !released || opened.EndedHeld() {
		t.Errorf("released: %v, and ended held: %v", released, opened.EndedHeld())
	}
}

func TestASilentPeerConfirmsNoRelease(t *testing.T) {
	r := newRig(t)
	r.server.AllowHolds()
	_, accepted := r.held()
	r.client.mu.Lock()
	defer r.client.mu.Unlock()
	if accepted.Release(10 * time.Millisecond) {
		t.Error("it was released")
	}
	if _, err := accepted.Write([]byte{1}); err != nil {
		t.Errorf("the refusal cannot be sent: %v", err)
	}
}

func TestAnEarlierReleaseIsSentNoHold(t *testing.T) {
	opened, accepted := newRig(t).held()
	if must(t, opened.Close()); opened.EndedHeld() || !accepted.Release(patience) {
		t.Error("it was held")
	}
}
