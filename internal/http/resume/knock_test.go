package resume

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// kernel answers knocks for a fake gateway.
type kernel struct {
	*fake
	roundTrip time.Duration
	unseenFor time.Duration // the watch has no CPU to take the outcome
	unplugged bool
	loses     int // so many of the next knocks
	failure   error
	knocks    int
}

func (k *kernel) knock(ctx context.Context, patience time.Duration) (err error) {
	answerAfter := k.roundTrip
	k.with(func() {
		k.knocks++
		if k.loses--; k.unplugged || k.loses >= 0 {
			answerAfter, err = patience, errNoAnswer
		} else {
			err = k.failure
		}
		answerAfter += k.unseenFor
	})
	if sleep(ctx, answerAfter, nil); ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

func (k *kernel) unplug() {
	k.freeze()
	k.with(func() { k.unplugged = true })
}

func (k *kernel) plugIn() {
	k.with(func() { k.unplugged = false })
	k.thaw()
}

// onMachines returns two gateways that can be knocked at, and a stream at the first.
func onMachines(t *testing.T, roundTrip time.Duration) (a, b *kernel, s *Stream) {
	t.Helper()
	kernels, s := onManyMachines(t, 2, roundTrip)
	return kernels[0], kernels[1], s
}

func onManyMachines(t *testing.T, count int, roundTrip time.Duration) (kernels []*kernel, s *Stream) {
	t.Helper()
	var fakes []*fake
	byAddress := map[string]*kernel{}
	for i := range count {
		k := &kernel{fake: newFake(), roundTrip: roundTrip}
		kernels, fakes, byAddress[fmt.Sprint("gateway", i)] = append(kernels, k), append(fakes, k.fake), k
	}
	knock := func(ctx context.Context, address string, patience time.Duration) error {
		return byAddress[address].knock(ctx, patience)
	}
	s = openAt(t, newPoolWith(t, direct(fakes...), Config{knock: knock}), fakes[1:]...)
	for _, g := range s.watch.gateways {
		g.machine.noteConnection(g.url.Host, roundTrip)
	}
	return kernels, s
}

func TestALostMachineLosesItsStreamsSooner(t *testing.T) {
	for name, peerStalls := range map[string]bool{"its peer is well": false, "its peer stalls with the failover": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, b, s := onMachines(t, 2*ms)
				time.AfterFunc(495*ms, a.unplug) // just before its token
				if peerStalls {
					time.AfterFunc(495*ms, func() { b.hold(true, 190*ms) })
				}
				wantBetween(t, wantWhole(t, s, 1)-2*a.gap, 100*ms, 210*ms)
			})
		})
	}
}

func TestAStalledGatewayKeepsItsStreamsWhileItsMachineAnswers(t *testing.T) {
	for name, trouble := range map[string]func(*kernel){
		"at once":               func(*kernel) {},
		"after a lost packet":   func(k *kernel) { k.loses = 1 },
		"and we have no CPU":    func(k *kernel) { k.unseenFor = 300 * ms },
		"and we have no socket": func(k *kernel) { k.failure = syscall.EMFILE },
	} {
		for _, roundTrip := range []time.Duration{2 * ms, 120 * ms} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					a, _, s := onMachines(t, roundTrip)
					a.with(func() { trouble(a) })
					time.AfterFunc(495*ms, a.freeze)
					time.AfterFunc(775*ms, a.thaw)
					wantWhole(t, s, 0)
				})
			})
		}
	}
}

func TestKnocksDuringOurOwnCutCountAgainstNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, s := onMachines(t, 2*ms)
		time.AfterFunc(495*ms, func() {
			a.unplug()
			b.unplug()
			time.Sleep(230 * ms)
			b.plugIn()
			a.with(func() { a.unplugged = false })
			time.Sleep(100 * ms) // TCP repairs each connection in its own time
			a.thaw()
		})
		wantWhole(t, s, 0)
	})
}

func TestAGatewayThatBeatsGetsNoKnock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b, s := onMachines(t, 2*ms)
		if wantWhole(t, s, 0); a.knocks+b.knocks > 0 {
			t.Errorf("there were %d and %d knocks", a.knocks, b.knocks)
		}
	})
}

func TestAKnockNeedsOnlyTheKernel(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for range 20 {
		if err := dialAndClose(t.Context(), listener.Addr().String(), time.Second); err != nil {
			t.Fatal(err)
		}
	}
}

// Linux drops a connection's first packet while the listener's queue is full.
func TestAKnockThatIsDroppedIsAMiss(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("it needs Linux")
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	socket, _ := listener.SyscallConn()
	_ = socket.Control(func(fd uintptr) { err = syscall.Listen(int(fd), 0) })
	for tries := 0; err == nil && tries < 10; tries++ {
		err = dialAndClose(t.Context(), listener.Addr().String(), knockPatience)
	}
	if !errors.Is(err, errNoAnswer) {
		t.Errorf("got %v", err)
	}
}

// A host that withholds CPU holds its machine's packets up, or ours, again and again.
func TestAMachineThatHasMissedKnocksAndComeBackIsNotTakenForLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _, s := onMachines(t, 2*ms)
		time.AfterFunc(195*ms, a.unplug)
		time.AfterFunc(345*ms, a.plugIn)
		time.AfterFunc(495*ms, a.unplug)
		time.AfterFunc(775*ms, a.plugIn)
		wantWhole(t, s, 0)
	})
}

func TestAMachineThatHasMissedKnocksIsStillLeftWhenItIsLost(t *testing.T) {
	for since, want := range map[time.Duration][2]time.Duration{0: {210 * ms, 410 * ms}, missMemory: {100 * ms, 210 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			a, b, first := onMachines(t, 2*ms)
			time.AfterFunc(195*ms, a.unplug)
			time.AfterFunc(345*ms, a.plugIn)
			wantWhole(t, first, 0)
			time.Sleep(since)
			s := openAt(t, first.pool, b.fake)
			time.AfterFunc(495*ms, a.unplug)
			wantBetween(t, wantWhole(t, s, 1)-2*a.gap, want[0], want[1])
		})
	}
}

func TestWhenMostOfALargeFleetStallsAtOnceOurOwnNetworkIsBlamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernels, s := onManyMachines(t, 12, 2*ms)
		for i, k := range kernels[:8] {
			time.AfterFunc(495*ms, k.unplug)
			time.AfterFunc(795*ms-time.Duration(i)*10*ms, k.plugIn) // TCP repairs each connection in its own time
		}
		wantWhole(t, s, 0)
	})
}

func TestMachinesThatAreLostTogetherAreLeftAtOnceUnlessTheyAreMostOfALargeFleet(t *testing.T) {
	for _, c := range []struct {
		lost, of int
		longest  time.Duration
	}{{4, 12, 210 * ms}, {6, 12, 210 * ms}, {3, 4, 210 * ms}, {11, 12, 410 * ms}} {
		synctest.Test(t, func(t *testing.T) {
			kernels, s := onManyMachines(t, c.of, 2*ms)
			for _, k := range kernels[:c.lost] {
				time.AfterFunc(495*ms, k.unplug)
			}
			wantBetween(t, wantWhole(t, s, 1)-2*kernels[0].gap, 100*ms, c.longest)
		})
	}
}
