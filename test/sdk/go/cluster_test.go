// Package sdk drives a real cluster with OpenAI's Go SDK. `make test-sdk` builds baton and runs it.
package sdk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
)

const baton = "../../../bin/baton"

type cluster struct {
	t        *testing.T
	dir, url string
	openai.Client
}

type process struct {
	Pid, Stage, Live int
	State, URL       string
}

// portsTaken counts from firstPort, which is below those that clusters choose for themselves.
var portsTaken atomic.Int32

const firstPort = 10_000

// freePorts returns the first of some ports in a row that are free, and that no other test is given.
func freePorts(count int) int {
	for {
		first, free := firstPort+int(portsTaken.Add(int32(count)))-count, 0
		for port := first; port < first+count; port++ {
			if probe, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port)); err == nil && probe.Close() == nil {
				free++
			}
		}
		if free == count {
			return first
		}
	}
}

func urlOf(port int) string { return fmt.Sprint("http://127.0.0.1:", port) }

// run keeps a baton command running until the test ends.
func run(t *testing.T, args ...string) {
	t.Helper()
	var output bytes.Buffer
	command := exec.Command(baton, args...)
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Fatalf("%v; run `make test-sdk`, which builds it", err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("baton %s: %v\n%s", args[0], err, &output)
		}
	})
}

// up starts a cluster of two stages that restarts nothing. The SDK talks to its first gateway.
func up(t *testing.T, replicas, gateways int, flags ...string) *cluster {
	t.Helper()
	port := freePorts(gateways)
	c := (&cluster{t: t, dir: t.TempDir()}).at(urlOf(port))
	run(t, append([]string{"up", "--dir", c.dir, "--port", strconv.Itoa(port), "--no-restart", "--stages", "2",
		"--replicas", strconv.Itoa(replicas), "--gateways", strconv.Itoa(gateways), "--directories", "1"}, flags...)...)
	c.await("every stage to serve", func() bool {
		_, stages := c.status()
		return len(stages) == 2*replicas
	})
	for i := range gateways {
		c.await("a gateway", func() bool { return c.at(urlOf(port+i)).ready() == http.StatusOK })
	}
	return c
}

// at returns the same cluster, with the SDK's base URL changed.
func (c *cluster) at(url string) *cluster {
	return &cluster{c.t, c.dir, url, openai.NewClient(option.WithBaseURL(url+"/v1"), option.WithAPIKey("unused"), option.WithMaxRetries(0))}
}

// proxy starts a proxy in front of some gateways, and returns the cluster as seen through it.
func (c *cluster) proxy(a, b process) *cluster {
	c.t.Helper()
	port := freePorts(1)
	run(c.t, "proxy", "--http", fmt.Sprint("127.0.0.1:", port), a.URL, b.URL)
	proxied := c.at(urlOf(port))
	c.await("the proxy", func() bool { return proxied.ready() == http.StatusOK })
	return proxied
}

// awaitLive waits until a gateway is ready and runs so many generations.
func (c *cluster) awaitLive(gateway process, count int) {
	c.t.Helper()
	c.await(fmt.Sprint(count, " generations at ", gateway.URL), func() bool {
		reply, err := http.Get(gateway.URL + "/pulse")
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		var beat struct {
			Ready bool
			Live  int
		}
		return json.NewDecoder(reply.Body).Decode(&beat) == nil && beat.Ready && beat.Live == count
	})
}

func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) ready() int {
	reply, err := http.Get(c.url + "/ready")
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

// status returns the gateways and the serving stages, or nothing while the cluster starts.
func (c *cluster) status() (gateways, stages []process) {
	var status struct{ Gateways, Endpoints []process }
	output, err := exec.Command(baton, "status", "--json", "--dir", c.dir).Output()
	if err != nil || json.Unmarshal(output, &status) != nil {
		return nil, nil
	}
	for _, stage := range status.Endpoints {
		if stage.State == "serving" {
			stages = append(stages, stage)
		}
	}
	return status.Gateways, stages
}

func (c *cluster) signal(p process, signal syscall.Signal) {
	c.t.Helper()
	if p.Pid <= 0 {
		c.t.Fatalf("status gave no pid: %+v", p)
	}
	if err := syscall.Kill(p.Pid, signal); err != nil {
		c.t.Fatal(err)
	}
}

// busyStage waits for a last stage that is running count generations or more.
func (c *cluster) busyStage(count int) (busy process) {
	c.t.Helper()
	c.await("a busy stage", func() bool {
		_, stages := c.status()
		for _, stage := range stages {
			if stage.Stage == 1 && stage.Live >= count {
				busy = stage
			}
		}
		return busy.Pid != 0
	})
	return busy
}
