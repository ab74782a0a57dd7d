// Package transporttest checks that a transport keeps the contract of package transport.
//
//	func TestConformance(t *testing.T) {
//		transporttest.Run(t, func(*testing.T) transport.Transport { return mine.New() })
//	}
package transporttest

import (
	"testing"
	"time"

	"fernhollow.example/baton/transport"
)

const (
	// patience is how long something that must happen may take. It is no speed goal.
	patience = 30 * time.Second
	// quiet is how long something that must not happen is watched for.
	quiet = 200 * time.Millisecond
)

// Run runs each check as a subtest, on a transport of its own that must be able to dial its own
// listeners at 127.0.0.1.
func Run(t *testing.T, newTransport func(*testing.T) transport.Transport) {
	t.Helper()
	for _, check := range []struct {
		name string
		run  func(rig)
	}{
		{"FramesOfEverySizeArriveWholeAndInOrder", framesOfEverySize},
		{"BothEndsSendAtOnce", bothEndsSendAtOnce},
		{"OneSendTakesManyFrames", oneSendTakesManyFrames},
		{"SendNeitherWaitsNorKeepsItsSlices", sendNeitherWaitsNorKeeps},
		{"FrameStaysValidUntilTheNextReceive", frameStaysValid},
		{"OversizedFrameIsRefused", oversizedFrameIsRefused},
		{"FullQueueBreaksTheConnection", fullQueueBreaks},
		{"CloseEndsBothEnds", closeEndsBothEnds},
		{"CloseRightAfterSendIsSeen", closeAfterSendIsSeen},
		{"ConnectionsAreSeparate", connectionsAreSeparate},
		{"ContextBoundsOnlyTheDial", contextBoundsOnlyTheDial},
		{"AddressInUseIsRefused", addressInUse},
		{"ClosedListenerKeepsItsConnections", closedListenerKeepsConnections},
		{"AwaitExitIsSilentWhileTheListenerLives", awaitExitIsSilent},
		{"AwaitExitVouchesForAClosedListener", awaitExitVouches},
		{"AwaitExitTakesNoRefusalForProof", awaitExitNeedsProof},
	} {
		t.Run(check.name, func(t *testing.T) { check.run(rig{t, newTransport(t)}) })
	}
}

// rig is one check's test and transport.
type rig struct {
	*testing.T
	transport.Transport
}

func (r rig) must(what string, err error) {
	r.Helper()
	if err != nil {
		r.Fatalf("%s: %v", what, err)
	}
}

// start runs f in the background.
func start(f func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- f() }()
	return done
}

// await returns the result of what start began, and fails the check if there is none.
func (r rig) await(what string, done <-chan error) error {
	r.Helper()
	select {
	case err := <-done:
		return err
	case <-time.After(patience):
		r.Fatalf("%s: still waiting after %v", what, patience)
		return nil
	}
}

// do fails the check if f fails or hangs.
func (r rig) do(what string, f func() error) {
	r.Helper()
	r.must(what, r.await(what, start(f)))
}

// mustFail fails the check if f succeeds or hangs.
func (r rig) mustFail(what string, f func() error) {
	r.Helper()
	if r.await(what, start(f)) == nil {
		r.Fatalf("%s: got no error", what)
	}
}

func (r rig) listen() transport.Listener {
	r.Helper()
	l, err := r.Listen("127.0.0.1:0")
	r.must("listen", err)
	r.Cleanup(func() { _ = l.Close() })
	return l
}

func (r rig) connect(l transport.Listener) (dialled, accepted transport.Conn) {
	r.Helper()
	accepting := start(func() (err error) {
		accepted, err = l.Accept()
		return err
	})
	r.do("dial", func() (err error) {
		dialled, err = r.Dial(r.Context(), l.Address())
		return err
	})
	r.Cleanup(func() { _ = dialled.Close() })
	r.must("accept", r.await("accept", accepting))
	r.Cleanup(func() { _ = accepted.Close() })
	return dialled, accepted
}
