package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"time"
)

// A child is this program again, with a stageSpec as its argument. It prints its address, answers
// each line of its input with an empty line, and exits when its input ends, so it never outlives
// the driver. A line is finishOrder, or the path of a CPU profile to start.
const (
	childCommand = "child"
	finishOrder  = "finish"
)

// stageSpec tells a child what to be.
type stageSpec struct {
	run
	Broker  bool   `json:"broker"` // the NATS server, and no stage
	Replica int    `json:"replica"`
	Stage   int    `json:"stage"`
	Next    string `json:"next"` // what the next stage's serve returned
}

type child struct {
	name string
	cmd  *exec.Cmd
	in   io.Writer
	out  *bufio.Reader
}

func runChild(argument string) {
	var spec stageSpec
	check(json.Unmarshal([]byte(argument), &spec))
	if spec.Broker {
		fmt.Println(natsBroker())
	} else {
		fmt.Println(peers[spec.Peer].serve(spec))
	}
	for orders := bufio.NewScanner(os.Stdin); orders.Scan(); fmt.Println() {
		obey(orders.Text())
	}
}

func obey(order string) {
	if order == finishOrder {
		finished.Store(true)
		pprof.StopCPUProfile()
		return
	}
	check(pprof.StartCPUProfile(must(os.Create(filepath.Clean(order)))))
}

// self prepares another process of this program.
func self(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(context.Background(), must(os.Executable()), args...)
	cmd.Stderr = os.Stderr
	return cmd
}

// spawn starts a child and returns its address.
func (d *driver) spawn(name string, spec stageSpec) string {
	cmd := self(childCommand, toJSON(spec))
	if spec.Delay > 0 { // as baton's stages do by themselves; more threads only cost a library more wake-ups
		cmd.Env = append(os.Environ(), "GOMAXPROCS="+cmp.Or(os.Getenv("GOMAXPROCS"), "1"))
	}
	c := &child{name: name, cmd: cmd, in: must(cmd.StdinPipe()), out: bufio.NewReader(must(cmd.StdoutPipe()))}
	check(cmd.Start())
	d.children = append(d.children, c)
	return c.answer()
}

// spawnReplica starts a replica's stages, last first so that each can dial its successor. The last
// one sends to end. It returns the address of the first.
func (d *driver) spawnReplica(replica int, end string) string {
	next := end
	for stage := stages - 1; stage >= 0; stage-- {
		next = d.spawn(hopName(replica, stage), stageSpec{run: d.run, Replica: replica, Stage: stage, Next: next})
	}
	return next
}

func (c *child) answer() string {
	line, err := c.out.ReadString('\n')
	if err != nil {
		check(fmt.Errorf("process %s exited: %w", c.name, err))
	}
	return strings.TrimSpace(line)
}

func (c *child) order(line string) {
	must(fmt.Fprintln(c.in, line))
	c.answer()
}

func (d *driver) startProfiles(folder string) {
	obey(filepath.Join(folder, "driver.prof"))
	for _, c := range d.children {
		c.order(filepath.Join(folder, c.name+".prof"))
	}
}

func (d *driver) stopChildren() {
	for _, c := range d.children {
		c.order(finishOrder)
	}
	obey(finishOrder)
	for _, c := range d.children {
		_ = c.cmd.Process.Kill() // fails only if it has exited
		_ = c.cmd.Wait()         // reports the kill
	}
}

// cpuTime is a process's user plus system time.
func cpuTime(pid int) time.Duration {
	const userField, systemField, tick = 11, 12, 10 * time.Millisecond
	stat := must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	return time.Duration(must(strconv.Atoi(fields[userField]))+must(strconv.Atoi(fields[systemField]))) * tick
}

func toJSON(v any) string { return string(must(json.Marshal(v))) }
