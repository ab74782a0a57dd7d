package resume

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"fernhollow.example/baton/internal/verify/known"
)

// afterQueue has a request wait in one full gateway's queue, beside another that is full. It returns how the request ends if that one is then hit.
func afterQueue(t *testing.T, hit func(*fake)) error {
	t.Helper()
	queueing, full := newFake(), newFake()
	full.refuse(http.StatusTooManyRequests, "overloaded")
	full.beat.Live = 100
	all, lost := direct(queueing, full), make(chan struct{})
	p := newPoolWith(t, all, Config{})
	queueing.with(func() { queueing.queuesUntil = lost })
	time.AfterFunc(time.Second, func() { hit(queueing); time.Sleep(ms); close(lost) })
	_, err := tryOpen(t, p)
	return err
}

func TestARequestThatAGatewayMayHaveAcceptedIsNotRefused(t *testing.T) {
	for name, hit := range map[string]func(*fake){
		"only its connection breaks":  func(f *fake) { f.refuse(http.StatusTooManyRequests, "overloaded") },
		"it dies":                     (*fake).kill,
		"it is silent before it dies": func(f *fake) { f.hold(true, time.Minute); time.Sleep(300 * ms); f.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := afterQueue(t, hit); !errors.As(err, new(*LostError)) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

// These fakes share no connection, like gateways behind a load balancer. So they cannot say that a request only waits.
func TestKnownAQueuedRequestFailsWithAGatewayThatSharesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := afterQueue(t, (*fake).kill)
		if classify(err) == refused && !errors.As(err, new(*LostError)) {
			err = nil
		}
		known.Fails(t, "queued-request-fails-with-its-gateway", err)
	})
}
