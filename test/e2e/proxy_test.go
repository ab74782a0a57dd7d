package e2e

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"fernhollow.example/baton/internal/verify/freeze"
)

func TestAProxySleepsWithoutBlameAndDrainsOnSIGTERM(t *testing.T) {
	r := newRig(t, shape{replicas: 1})
	proxy := background(t, "proxy", "--http=127.0.0.1:0", "--log-level=debug", r.cluster.URLs()[0])
	proxy.awaitOutput("a gateway answers")
	url := regexp.MustCompile(`base_url=(\S+)`).FindStringSubmatch(proxy.output())[1]
	through := newClient(t, []string{url}, expectations{})
	stream, holdsItOpen := open(t, through, "to the end", 300), open(t, through, "stay", endless)

	proxy.signal(syscall.SIGHUP)
	must(t, freeze.Process(proxy.cmd.Process.Pid))
	time.Sleep(3 * time.Second) // longer than any silence that it allows a gateway
	proxy.signal(syscall.SIGCONT)
	proxy.signal(syscall.SIGTERM)
	proxy.awaitOutput("draining")
	address := strings.TrimSuffix(strings.TrimPrefix(url, "http://"), "/v1")
	background(t, "proxy", "--http", address, r.cluster.URLs()[0]).awaitOutput("a gateway answers")
	completes(t, open(t, newClient(t, []string{url}, expectations{}), "at the successor", 10), "at the successor", 10)
	completes(t, stream, "to the end", 300)
	holdsItOpen.Close()
	proxy.awaitExit(0)
	if stream.Resumes() > 0 || strings.Contains(proxy.output(), "resumed a stream") {
		t.Error("a stream was moved, though its gateway never fell silent")
	}
	r.awaitIdle()
}
