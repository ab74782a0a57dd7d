package quickexit

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"
	"time"
)

const peerVariable = "QUICKEXIT_TEST_PEER"

func TestMain(m *testing.M) {
	if address := os.Getenv(peerVariable); address != "" {
		holdMemory(address)
		return
	}
	m.Run()
}

func holdMemory(address string) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	Prepare()
	memory := bytes.Repeat([]byte{1}, 256<<20)
	_, _ = conn.Write(memory[:1])
	_, _ = io.ReadAll(conn)
	runtime.KeepAlive(memory)
}

// closesEarly reports whether a killed process's connection ended in the first half of its exit.
func closesEarly(t *testing.T, listener net.Listener) bool {
	t.Helper()
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), peerVariable+"="+listener.Addr().String())
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	killed := time.Now()
	_ = child.Process.Kill()
	_, _ = io.ReadAll(conn)
	closed := time.Since(killed)
	_ = child.Wait()
	t.Logf("closed after %v of %v", closed, time.Since(killed))
	return 2*closed < time.Since(killed)
}

// Nothing forces the order in which threads exit: it is right one time in three if the killer has the same core.
// Without Prepare, no connection closes early.
func TestConnectionsCanCloseBeforeTheMemoryIsFreed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for range 30 {
		if closesEarly(t, listener) {
			return
		}
	}
	t.Error("no connection closed early")
}

func TestAFileThatWasOpenBeforeCanStillBeClosed(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	prepare()
	_ = w.Close()
	_ = r.SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := io.ReadAll(r); err != nil {
		t.Error(err)
	}
}

func TestAThreadForADiskHasOnlyItsOwnFile(t *testing.T) {
	other, own, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	defer own.Close()
	errs := make(chan error, 2)
	goWithOnly(own, func() {
		for _, file := range []*os.File{own, other} {
			_, err := file.Stat()
			errs <- err
		}
	})
	if ofOwn, ofOther := <-errs, <-errs; ofOwn != nil || ofOther == nil {
		t.Errorf("its own file gave %v, and another %v", ofOwn, ofOther)
	}
}
