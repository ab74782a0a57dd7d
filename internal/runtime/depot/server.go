//go:build linux

// Package depot is one store process for each machine, at idle priority. It receives standbys' bytes on its
// own sockets, into an arena outside Go's heap. Stages read the arena directly, so no failover waits for it.
//
// A stage keeps a Unix connection to it, and the process ends with the last of those.
package depot

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/bits"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/transport"
)

const arenaBytes = 4 << 30

func socketOf(host string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@baton-store-" + host}
}

type extent struct{ size, stage uint64 }

type server struct {
	arena int

	mu       sync.Mutex
	end      uint64
	used     map[uint64]extent   // by place
	free     map[uint64][]uint64 // places, by size
	stages   map[uint64]bool
	received int
}

// Serve runs a host's store until its last stage has gone. It returns at once if the host has one.
func Serve(host, listen string, network transport.Transport) error {
	local, err := net.ListenUnix("unix", socketOf(host))
	if err != nil {
		return nil
	}
	s := &server{end: 4096, used: map[uint64]extent{}, free: map[uint64][]uint64{}, stages: map[uint64]bool{}}
	if s.arena, err = unix.MemfdCreate("baton-store", unix.MFD_CLOEXEC); err != nil {
		return err
	}
	remote, err := network.Listen(listen)
	if err != nil {
		return err
	}
	go func() {
		for conn, err := remote.Accept(); err == nil; conn, err = remote.Accept() {
			go s.receive(conn)
		}
	}()
	go s.report()
	var idle sync.Once
	for stage := uint64(1); ; stage++ {
		conn, err := local.AcceptUnix()
		if err != nil {
			return nil
		}
		s.mu.Lock()
		s.stages[stage] = true
		s.mu.Unlock()
		_, _, _ = conn.WriteMsgUnix(fmt.Appendf(nil, "%d %s", stage, remote.Address()), unix.UnixRights(s.arena), nil)
		idle.Do(becomeIdle)
		go func() {
			if s.follow(stage, conn) == 0 {
				_ = local.Close()
			}
		}()
	}
}

// becomeIdle goes over the threads twice, since one may start during the first pass. Later ones inherit it.
func becomeIdle() {
	for range 2 {
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			if err := unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0); err != nil {
				slog.Warn("the store has its usual priority", "error", err)
			}
		}
	}
}

func (s *server) report() {
	for range time.Tick(10 * time.Second) {
		var usage unix.Rusage
		_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
		s.mu.Lock()
		slog.Info("store", "received_mib", s.received>>20, "arena_mib", s.end>>20, "cpu", time.Duration(usage.Utime.Nano()+usage.Stime.Nano()))
		s.mu.Unlock()
	}
}

// follow frees the places that a stage gives up, and all of them when it ends. It returns how many stages are left.
func (s *server) follow(stage uint64, conn net.Conn) int {
	defer conn.Close()
	var place [8]byte
	for reader := bufio.NewReader(conn); ; {
		if _, err := io.ReadFull(reader, place[:]); err != nil {
			break
		}
		s.mu.Lock()
		s.release(binary.LittleEndian.Uint64(place[:]), stage)
		s.mu.Unlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.stages, stage)
	for place := range s.used {
		s.release(place, stage)
	}
	return len(s.stages)
}

func (s *server) release(place, stage uint64) {
	if e := s.used[place]; e.stage == stage {
		s.free[e.size] = append(s.free[e.size], place)
		delete(s.used, place)
	}
}

// allocate returns a place, or 0. Sizes are rounded up by at most a quarter, so that places are used again.
func (s *server) allocate(bytes int, stage uint64) (place uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	step := uint64(1) << max(bits.Len(uint(bytes))-3, 10)
	size := (uint64(bytes) + step - 1) / step * step
	switch free := s.free[size]; {
	case !s.stages[stage]:
		return 0
	case len(free) > 0:
		place, s.free[size] = free[len(free)-1], free[:len(free)-1]
	case s.end+size > arenaBytes:
		return 0
	default:
		place, s.end = s.end, s.end+size
	}
	s.used[place], s.received = extent{size, stage}, s.received+bytes
	return place
}

// receive takes a stage's number and then pieces for it, and answers each piece with its place.
func (s *server) receive(conn transport.Conn) {
	defer conn.Close()
	frame, err := conn.Receive()
	if err != nil {
		return
	}
	stage, _ := strconv.ParseUint(string(frame), 10, 64)
	buffered, _ := conn.(transport.Buffered)
	var places []byte
	for frame, err = conn.Receive(); err == nil; frame, err = conn.Receive() {
		place := s.allocate(len(frame), stage)
		if place != 0 {
			if n, _ := unix.Pwrite(s.arena, frame, int64(place)); n != len(frame) {
				place = 0
			}
		}
		places = binary.LittleEndian.AppendUint64(places, place)
		if buffered == nil || !buffered.HasFrame() {
			_ = conn.Send(places) // the next Receive reports a break
			places = places[:0]
		}
	}
}
