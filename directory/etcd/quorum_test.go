package etcd_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/internal/conformance"
)

// hangDisk keeps a member's flushes from returning, until the test ends.
func (b bed) hangDisk(member *testbed.Member) {
	b.Helper()
	b.trace(member, os.DevNull, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=900s")
}

// trace attaches strace to a member, until the test ends.
func (b bed) trace(member *testbed.Member, output string, options ...string) {
	b.Helper()
	pid := fmt.Sprint(member.PID())
	strace := exec.Command("strace", append([]string{"-f", "-qq", "-o", output, "-p", pid}, options...)...)
	var complaint testbed.Log
	strace.Stderr = &complaint
	if err := strace.Start(); err != nil {
		b.Skip("this test needs strace:", err)
	}
	b.Cleanup(func() {
		_ = strace.Process.Kill() // it may have given up already
		_ = strace.Wait()
	})
	conformance.Eventually(b.T, "strace has attached", func() bool {
		if complaint.Has("not permitted")() {
			b.Skip("this test needs permission to trace")
		}
		status, _ := os.ReadFile("/proc/" + pid + "/status")
		return !strings.Contains(string(status), "TracerPid:\t0")
	})
}

func TestAMemberRestartsBesideALeaderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	b := newBed(t, 3)
	held := b.holders(3)
	ordered := b.await(b.members)
	b.hangDisk(ordered[0])
	healthy := b.await(ordered[1:])
	b.restartInTurn(healthy[1:], healthy)
	b.expectHeld(held)
}

func TestAnEmptyMemberJoinsBesideOneThatIsStuck(t *testing.T) {
	t.Parallel()
	for name, stick := range map[string]func(bed, testbed.Cluster){
		"its disk hangs": func(b bed, stuck testbed.Cluster) { b.hangDisk(stuck[0]) },
		"it is frozen":   func(_ bed, stuck testbed.Cluster) { stuck.Signal(syscall.SIGSTOP) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBed(t, 5)
			held := b.holders(3)
			stick(b, b.members[:1]) // etcd asks the lowest address first
			time.Sleep(lease)
			healthy := b.await(b.members[1:])
			healthy[3:].Kill()
			b.wipe(healthy[3])
			b.must(healthy[3:].Start())
			b.await(healthy)
			b.expectHeld(held)
		})
	}
}

// farLink delays what passes between one member and the others, once it is told which.
type farLink struct {
	delay atomic.Int64 // each way
	far   atomic.Pointer[testbed.Member]
}

// front leads a listener's connections to a member's peer port.
func (l *farLink) front(b bed, listener net.Listener, member *testbed.Member) {
	b.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			callee, err := net.Dial("tcp", member.PeerAddress)
			if err != nil {
				caller.Close()
				continue
			}
			var from atomic.Pointer[testbed.Member]
			delay := func(request []byte) time.Duration {
				for _, one := range b.members { // a request names its sender, as a greeting or in a header of Raft's
					if bytes.Contains(request, []byte(`{"name":"`+one.Name)) || bytes.Contains(request, []byte("Peerurls: http://"+one.Peers[one.Name])) {
						from.CompareAndSwap(nil, one)
					}
				}
				if far := l.far.Load(); far != nil && (far == member || far == from.Load()) {
					return time.Duration(l.delay.Load())
				}
				return 0
			}
			go forwardLate(callee, caller, delay)
			go forwardLate(caller, callee, func([]byte) time.Duration { return delay(nil) })
		}
	}()
}

func forwardLate(to, from net.Conn, delay func([]byte) time.Duration) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1<<10)
	go func() {
		defer to.Close()
		for one := range pieces {
			time.Sleep(time.Until(one.due))
			_, _ = to.Write(one.data) // the reader at that end sees the failure too
		}
	}()
	defer close(pieces)
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		pieces <- piece{slices.Clone(buffer[:n]), time.Now().Add(delay(buffer[:n]))}
	}
}

// The delay grows slowly, as in a queue that fills, so that no gap between heartbeats starts an election.
func TestALeaderBehindASlowLinkGivesWay(t *testing.T) {
	t.Parallel()
	members, err := testbed.New(3, t.TempDir(), "", t.Output())
	b, link := bed{t, members}, &farLink{}
	b.must(err)
	t.Cleanup(members.Kill)
	listeners := make([]net.Listener, len(members))
	for i, member := range members {
		listeners[i], err = net.Listen("tcp", "127.0.0.1:0")
		b.must(err)
		member.Peers[member.Name] = listeners[i].Addr().String()
	}
	for i, member := range members {
		link.front(b, listeners[i], member)
	}
	b.must(members.Start())
	held := b.holders(3)
	leader := b.await(members)[0]
	link.far.Store(leader)
	for range 20 {
		link.delay.Add(int64(5 * time.Millisecond))
		time.Sleep(100 * time.Millisecond)
	}
	conformance.Eventually(t, "another member leads", func() bool { return b.await(members)[0] != leader })
	b.expectHeld(held)
}
