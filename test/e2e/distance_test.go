package e2e

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/internal/operate/cluster"
	"fernhollow.example/baton/internal/operate/status"
)

// farAway returns an address that leads to another, with some delay each way.
func farAway(t *testing.T, address string, delay time.Duration) string {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go copyLate(near, far, delay)
			go copyLate(far, near, delay)
		}
	}()
	return listener.Addr().String()
}

func copyLate(to, from net.Conn, delay time.Duration) {
	type packet struct {
		due   time.Time
		bytes []byte
	}
	packets := make(chan packet, 1024)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.bytes) // the other direction's read sees a failure
		}
	}()
	buffer := make([]byte, 64<<10)
	for n, err := from.Read(buffer); err == nil; n, err = from.Read(buffer) {
		packets <- packet{time.Now().Add(delay), slices.Clone(buffer[:n])}
	}
}

func TestStreamsStayNearAndTheirStandbysGoFar(t *testing.T) {
	begin(t)
	const streams = 12
	f := newFleet(t)
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	port, err := ports.Choose(2)
	must(t, err)
	listen, metrics := fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)
	f.node("stage", "--stages=1", "--zone=far", "--host=c", "--listen", listen, "--advertise", farAway(t, listen, 100*time.Millisecond), "--metrics", metrics)
	f.node("stage", "--stages=1", "--zone=near", "--host=a")
	f.node("stage", "--stages=1", "--zone=near", "--host=b")
	_, gateway := f.node("gateway", append([]string{"--http=127.0.0.1:0", "--stages=1", "--zone=near", "--host=a", "--standby=always"}, calm...)...)
	eventually(t, func() error {
		if _, text := get(t, gateway.URL+"/metrics", ""); !strings.Contains(text, `baton_gateway_holders{stage="0",state="serving"} 3`) {
			return fmt.Errorf("the gateway does not use every stage:\n%s", text)
		}
		return nil
	})
	time.Sleep(time.Second) // it measures distances four times a second
	c := newClient(t, []string{gateway.URL}, expectations{})
	for i := range streams {
		open(t, c, fmt.Sprint("stream ", i), endless)
	}
	report := f.await("every stream", func(r status.Report) bool {
		return len(r.Endpoints) == 3 && r.Endpoints[0].Live+r.Endpoints[1].Live+r.Endpoints[2].Live == streams
	})
	if far := report.Endpoints[0]; far.Live > 0 {
		t.Errorf("%d streams run in the zone %s", far.Live, far.Zone)
	}
	eventually(t, func() error {
		if _, text := get(t, "http://"+metrics+"/metrics", ""); !strings.Contains(text, fmt.Sprintf("\nbaton_stage_spares{stage=\"0\"} %d\n", streams)) {
			return fmt.Errorf("the far zone lacks some standbys:\n%s", text)
		}
		return nil
	})
}
