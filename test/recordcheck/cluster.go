package main

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const clientIP = "10.9.0.1"

// node is a name with a network namespace of its own. Packets between nodes are routed by this process's namespace.
type node struct {
	name, role, ip, host string
	replica, stage, zone int
	ns                   int // the pid that holds the namespace
	port, listen         int // a stage's port has its probes

	proc      *proc
	busy      bool      // in a fault
	wellSince time.Time // when its last fault ended
}

type proc struct {
	pid      int
	done     chan struct{}
	code     int
	expected bool
	paused   int64
}

type cluster struct {
	mu                              sync.Mutex
	dirs, gateways, stages, proxies []*node
	all                             []*node
	procs                           []*proc
	holders                         []*exec.Cmd
	away                            bool // the directory, by -nodir
	usingDirectory                  int  // faults that cannot do without it
	stopping                        bool
	spawn                           chan func()
}

func sh(script string) error {
	out, err := exec.Command("sh", "-ec", script).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, out)
	}
	return nil
}

func must(err error) {
	if err != nil {
		fmt.Println("set-up failed:", err)
		if theCluster != nil {
			theCluster.stop()
		}
		os.Exit(2)
	}
}

var theCluster *cluster

// run starts a command from one lasting thread, so that it dies with this process.
func (c *cluster) run(cmd *exec.Cmd) (err error) {
	if cmd.SysProcAttr == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{}
	}
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	done := make(chan struct{})
	c.spawn <- func() { err = cmd.Start(); close(done) }
	<-done
	return err
}

func (c *cluster) add(n *node) *node {
	index := len(c.all) + 1
	n.ip = fmt.Sprintf("10.9.1.%d", index)
	holder := exec.Command("sleep", "100000")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	must(c.run(holder))
	c.holders, n.ns = append(c.holders, holder), holder.Process.Pid
	must(sh(fmt.Sprintf(`ip link add name v%d type veth peer name eth0 netns %d; ip addr add %s/32 dev v%[1]d; ip link set v%[1]d up; ip route add %[4]s/32 dev v%[1]d
nsenter -t %[2]d -n sh -ec 'ip link set lo up; ip addr add %[4]s/32 dev eth0; ip link set eth0 up; ip route add %[3]s/32 dev eth0; ip route add default via %[3]s'`, index, n.ns, clientIP, n.ip)))
	if *mbit > 0 && n.role == "stage" {
		must(sh(fmt.Sprintf("nsenter -t %d -n tc qdisc add dev eth0 root tbf rate %dmbit burst 256k latency 20ms", n.ns, *mbit)))
	}
	c.all = append(c.all, n)
	return n
}

func file(name string) string { return filepath.Join(*dir, name) }

func (c *cluster) directories() string {
	var list []string
	for _, d := range c.dirs {
		list = append(list, d.ip+":2379")
	}
	return strings.Join(list, ",")
}

func (n *node) url() string { return fmt.Sprintf("http://%s:%d", n.ip, n.port) }
func (n *node) short() string {
	return strings.ReplaceAll(strings.TrimPrefix(n.name, "fake/"), "/", "")
}

func (c *cluster) args(n *node, replace bool) []string {
	if (*fixedPorts || *noDirectory != "") && (replace || n.listen == 0) {
		n.listen = max(n.listen+1, 7000)
	}
	if n.role == "stage" && (replace || n.port == 0) {
		n.port = max(n.port+1, 9000)
	}
	common := []string{"--key", file("key"), "--log-format", "json"}
	member := slices.Concat(common, []string{"--directory", c.directories(), "--listen", fmt.Sprint(n.ip, ":", n.listen), "--host", n.host, "--stages", fmt.Sprint(*depth), "--work", fmt.Sprint(*work), "--state-bytes", fmt.Sprint(*stateBytes), "--activation-bytes", fmt.Sprint(*activationBytes)})
	if member = append(member, strings.Fields(*nodeFlags)...); *audit {
		member = append(member, "--audit", file("audit"))
	}
	if *zones > 0 {
		member = append(member, "--zone", fmt.Sprint("z", n.zone))
	}
	switch n.role {
	case "directory":
		var peers []string
		for _, d := range c.dirs {
			peers = append(peers, d.name+"="+d.ip+":2380")
		}
		if n.proc == nil && !*guests { // only at its first start, as the manual says
			common = append(common, "--new-cluster")
		}
		return append([]string{"directory", "--name", n.name, "--data-dir", file("data-" + n.short()), "--listen", n.ip + ":2379", "--peer-listen", n.ip + ":2380", "--peers", strings.Join(peers, ",")}, common...)
	case "gateway":
		return append(append([]string{"gateway", "--name", n.name, "--usage", file("usage/" + n.short()), "--http", n.ip + ":8080", "--api-keys", file("api-keys"), "--history", file("history-" + n.short())}, member...), strings.Fields(*gatewayFlags)...)
	case "proxy":
		args := append([]string{"proxy", "--http", n.ip + ":8000", "--log-level", "debug"}, common...)
		for _, g := range c.gateways {
			args = append(args, g.url())
		}
		return args
	}
	how := "--name"
	if replace {
		how = "--replace"
	}
	return append(append([]string{"stage", how, n.name, "--store", file("store"), "--metrics", fmt.Sprint(n.ip, ":", n.port)}, member...), strings.Fields(*stageFlags)...)
}

func (c *cluster) start(n *node, replace bool) *proc {
	log, err := os.OpenFile(file(n.short()+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	must(err)
	defer log.Close()
	args := append([]string{"-t", fmt.Sprint(n.ns), "-n", *baton}, c.args(n, replace)...)
	p := &proc{done: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopping {
		close(p.done)
		return p
	}
	var cmd *exec.Cmd
	for {
		cmd = exec.Command("nsenter", args...)
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(os.Environ(), "REC_DIR="+*dir, "REC_CELLS="+*cellSize)
		if must(c.run(cmd)); !slices.ContainsFunc(c.procs, func(p *proc) bool { return p.pid == cmd.Process.Pid }) {
			break
		}
		_ = cmd.Process.Kill() // the record tells processes apart by their ids
		_ = cmd.Wait()
	}
	p.pid, n.proc, c.procs = cmd.Process.Pid, p, append(c.procs, p)
	rec.add(func(r *Record) { r.Procs = append(r.Procs, Proc{Name: n.name, Pid: p.pid, Start: now()}) })
	go func() {
		_ = cmd.Wait()
		c.mu.Lock()
		p.code = cmd.ProcessState.ExitCode()
		surprise, current := !p.expected && !c.stopping, n.proc == p
		c.mu.Unlock()
		close(p.done)
		if surprise {
			if _, err := os.Stat(file(fmt.Sprint("failures-", p.pid))); err != nil {
				rec.note("unexpected-exit", "%s pid %d exited with %d", n.name, p.pid, p.code)
			}
			rec.add(func(r *Record) {
				r.Hits = append(r.Hits, Hit{Pid: p.pid, How: "crashed", From: now() - 100*ms})
				r.Faults = append(r.Faults, Fault{Kind: "crash", Nodes: []string{n.name}, From: now() - 50*ms, To: now() + 2000*ms})
			})
			for time.Sleep(time.Second); current && c.current(n) == p; time.Sleep(100 * time.Millisecond) {
				if c.reserve(n) { // or else its fault starts it
					c.start(n, false)
					c.release([]*node{n})
					return
				}
			}
		}
	}()
	return p
}

func (c *cluster) current(n *node) *proc { c.mu.Lock(); defer c.mu.Unlock(); return n.proc }

func (p *proc) exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

func (c *cluster) signal(p *proc, s syscall.Signal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	p.expected = p.expected || s == syscall.SIGKILL || s == syscall.SIGTERM
	if p.exited() || p.pid == 0 {
		return
	}
	hit := Hit{Pid: p.pid, How: map[syscall.Signal]string{syscall.SIGKILL: "killed", syscall.SIGTERM: "drained"}[s], From: now()}
	_ = syscall.Kill(p.pid, s)
	if s == syscall.SIGSTOP {
		p.paused = hit.From
	} else if p.paused != 0 && (s == syscall.SIGCONT || s == syscall.SIGKILL) {
		rec.add(func(r *Record) { r.Hits = append(r.Hits, Hit{p.pid, "paused", p.paused, now()}) })
		p.paused = 0
	}
	if hit.How != "" {
		rec.add(func(r *Record) { r.Hits = append(r.Hits, hit) })
	}
}

func (c *cluster) stop() {
	c.stopping = true
	for _, p := range c.procs {
		if !p.exited() {
			_ = syscall.Kill(p.pid, syscall.SIGKILL)
		}
	}
	for _, h := range c.holders {
		_ = h.Process.Kill()
		_ = h.Wait()
	}
}

var probe = &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func answers(url string) bool {
	r, err := probe.Get(url)
	if err != nil {
		return false
	}
	r.Body.Close()
	return r.StatusCode == http.StatusOK
}

func await(limit time.Duration, f func() bool) bool {
	for end := time.Now().Add(limit); !f(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func newCluster() *cluster {
	c := &cluster{spawn: make(chan func())}
	theCluster = c
	go func() {
		lockThread()
		for f := range c.spawn {
			f()
		}
	}()
	must(sh("ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward; mkdir -p " + file("store")))
	must(sh(fmt.Sprintf("%s keygen %s >/dev/null 2>&1 || %[1]s keygen >%[2]s", *baton, file("key"))))
	var keys []byte
	for i := range 3 {
		keys = fmt.Appendf(keys, "%s name=k%d tier=%s\n", apiKey(i), i, tierNames[keyTier(*tiers, i)])
	}
	must(os.WriteFile(file("api-keys"), keys, 0o600))
	for i := range 3 {
		c.dirs = append(c.dirs, c.add(&node{name: fmt.Sprint("directory/", i), role: "directory", zone: i % max(*zones, 1)}))
	}
	for i := range *gateways {
		c.gateways = append(c.gateways, c.add(&node{name: fmt.Sprint("gateway/", i), role: "gateway", host: fmt.Sprint("m", i), port: 8080, zone: i % max(*zones, 1)}))
	}
	for r := range *replicas {
		for s := range *depth {
			c.stages = append(c.stages, c.add(&node{name: fmt.Sprintf("fake/r%d/s%d", r, s), role: "stage", host: fmt.Sprint("m", r), replica: r, stage: s, zone: r % max(*zones, 1)}))
		}
	}
	for i := range 2 {
		c.proxies = append(c.proxies, c.add(&node{name: fmt.Sprint("proxy/", i), role: "proxy", port: 8000}))
	}
	for _, n := range c.all {
		c.start(n, false)
	}
	if !await(40*time.Second, func() bool { return c.whole() == "" }) {
		must(fmt.Errorf("the cluster did not start: %s", c.whole()))
	}
	return c
}

func apiKey(i int) string { return fmt.Sprintf("5f1c09e2d7a41be6307c%04d9e2d7a41be63", i) }

// Tiers by rank, as the key file and service_tier spell them.
var tierNames, serviceTiers = []string{"batch", "standard", "priority"}, []string{"flex", "default", "priority"}

func keyTier(tiers bool, key int) int {
	if tiers {
		return key
	}
	return 1
}
