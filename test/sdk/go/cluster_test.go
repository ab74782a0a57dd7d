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
	State            string
}

// up starts a cluster of two stages that restarts nothing.
func up(t *testing.T, replicas int) *cluster {
	t.Helper()
	probe, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	port := probe.Addr().(*net.TCPAddr).Port
	_ = probe.Close()

	c := &cluster{t: t, dir: t.TempDir(), url: fmt.Sprintf("http://127.0.0.1:%d", port)}
	c.Client = openai.NewClient(option.WithBaseURL(c.url+"/v1"), option.WithAPIKey("unused"), option.WithMaxRetries(0))
	var output bytes.Buffer
	command := exec.Command(baton, "up", "--dir", c.dir, "--port", strconv.Itoa(port), "--no-restart",
		"--replicas", strconv.Itoa(replicas), "--stages", "2", "--gateways", "1", "--directories", "1")
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		t.Fatalf("%v; run `make test-sdk`, which builds it", err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("baton up: %v\n%s", err, &output)
		}
	})
	c.await("every stage to serve", func() bool {
		_, stages := c.status()
		return len(stages) == 2*replicas && c.ready() == http.StatusOK
	})
	return c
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

func (c *cluster) kill(p process) {
	c.t.Helper()
	if p.Pid <= 0 {
		c.t.Fatalf("status gave no pid: %+v", p)
	}
	if err := syscall.Kill(p.Pid, syscall.SIGKILL); err != nil {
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
