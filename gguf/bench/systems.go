package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"fernhollow.example/baton/internal/operate/status"
)

// takeCores returns the first cores that the process may use, and moves it to the others if there are any.
func takeCores(count int) (cores []int, err error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	if count < 4 || count > allowed.Count() {
		return nil, fmt.Errorf("--cores is %d, want 4 to the %d that there are", count, allowed.Count())
	}
	for core := 0; len(cores) < count; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
			allowed.Clear(core)
		}
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &allowed) // it fails if no core is left
	}
	return cores, err
}

// system is a running server.
type system struct {
	name, url, dir string
	baton          string // the program, if it is one of baton's
	cores          []int
	processes      []*exec.Cmd
	frozen         int // a process's id
}

func (b *bench) newSystem(name string) (*system, error) {
	dir, err := os.MkdirTemp("", "bench")
	return &system{name: name, dir: dir, cores: b.cores}, err
}

func freePort() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "0" // the server then never answers
	}
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
}

// start runs a process on the system's cores, and waits until its port takes connections and answers a path, if given.
func (s *system) start(ctx context.Context, port, path string, command ...string) error {
	log, err := os.Create(filepath.Join(s.dir, port+".log"))
	if err != nil {
		return err
	}
	defer log.Close()
	cores := strings.ReplaceAll(strings.Trim(fmt.Sprint(s.cores), "[]"), " ", ",")
	process := exec.Command("taskset", append([]string{"-c", cores}, command...)...)
	process.Stdout, process.Stderr, process.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	s.processes, s.url = append(s.processes, process), "http://127.0.0.1:"+port
	for began := time.Now(); time.Since(began) < 3*time.Minute && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if answers(port, path) {
			return nil
		}
	}
	output, _ := os.ReadFile(log.Name())
	s.stop()
	return fmt.Errorf("%s did not start:\n%s", command[0], output)
}

func answers(port, path string) bool {
	if path == "" {
		connection, err := net.Dial("tcp", "127.0.0.1:"+port)
		return err == nil && connection.Close() == nil
	}
	response, err := (&http.Client{Timeout: time.Second}).Get("http://127.0.0.1:" + port + path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (s *system) stop() {
	if s.frozen != 0 {
		_ = syscall.Kill(s.frozen, syscall.SIGKILL)
	}
	for _, process := range s.processes {
		signal := syscall.SIGKILL
		if s.baton != "" {
			signal = syscall.SIGTERM // so that it waits for its nodes
		}
		_ = process.Process.Signal(signal)
		_ = process.Wait()
	}
	os.RemoveAll(s.dir)
}

// threads gives each process its own cores, as if it had a machine. A lone stream then leaves most of them idle.
func (b *bench) threads(processes int) string { return strconv.Itoa(b.Cores / processes) }

func (b *bench) shape(stages, replicas int) []string {
	return []string{"--stages", strconv.Itoa(stages), "--replicas", strconv.Itoa(replicas), "--threads", b.threads(stages * replicas)}
}

func (b *bench) startBaton(ctx context.Context, flags ...string) (*system, error) {
	s, err := b.newSystem("baton")
	if err != nil {
		return nil, err
	}
	port := freePort()
	if s.baton = b.Baton; slices.Contains(flags, noDrafts[0]) {
		s.name = "no drafts"
	}
	err = s.start(ctx, port, "/ready", append([]string{
		b.Baton, "up", "--dir", s.dir, "--port", port, "--model", b.model, "--alias", modelName, "--no-restart", "--directories=1",
	}, flags...)...)
	return s, err
}

func (b *bench) startLlama(ctx context.Context, r race, flags ...string) (*system, error) {
	s, err := b.newSystem("llama-server")
	if err != nil {
		return nil, err
	}
	if len(flags) > 0 {
		s.name = "speculating"
	}
	if r.stages > 1 {
		var workers []string
		for range r.stages {
			port := freePort()
			if err := s.start(ctx, port, "", filepath.Join(b.Peers, "ggml-rpc-server"), "-H", "127.0.0.1", "-p", port, "-t", b.threads(r.stages)); err != nil {
				return nil, err
			}
			workers = append(workers, "127.0.0.1:"+port)
		}
		flags = append(flags, "--rpc", strings.Join(workers, ","), "-ngl", "999")
	}
	port := freePort()
	err = s.start(ctx, port, "/health", append([]string{
		filepath.Join(b.Peers, "llama-server"), "-m", b.model, "--host", "127.0.0.1", "--port", port, "--no-ui", "--cache-ram", "0",
		"-t", b.threads(r.stages), "-np", strconv.Itoa(r.streams), "-c", strconv.Itoa(r.streams * (r.prompt + r.reply + 128)),
	}, flags...)...)
	return s, err
}

// hitBusiest sends a signal to the replica of a stage that has the most generations.
func (s *system) hitBusiest(ctx context.Context, stage int, signal syscall.Signal) error {
	output, err := exec.CommandContext(ctx, s.baton, "status", "--json", "--dir", s.dir).Output()
	if err != nil {
		return err
	}
	var report status.Report
	if err := json.Unmarshal(output, &report); err != nil {
		return err
	}
	var busiest status.Process
	for _, row := range report.Endpoints {
		if row.Stage == stage && row.Live > busiest.Live {
			busiest = row
		}
	}
	if busiest.Live == 0 {
		return fmt.Errorf("no replica of stage %d is at work", stage)
	}
	if signal == syscall.SIGSTOP {
		s.frozen = busiest.PID
	}
	return syscall.Kill(busiest.PID, signal)
}
