package openai

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/internal/wire"
)

const (
	pulseInterval = 50 * time.Millisecond
	// A round trip on a link meets the gateway's own wait up to linkWaits times.
	linkWaits = 4
	// processHeader tells a proxy which of its addresses lead to the same gateway.
	processHeader = "Baton-Process"
	// protocolHeader tells it which gateways can take over each other's state.
	protocolHeader = "Baton-Protocol"
)

// pulses serves GET /pulse, by which a proxy learns quickly that a gateway has stopped.
// Every line rests on a fresh reading under the gateway's lock, so a wedged gateway falls silent.
type pulses struct {
	read     func() baton.Pulse
	cell     func() (name string, borrows bool)
	lag      func() time.Duration
	model    string // the members that say what the gateway serves
	process  string
	arrivals *arrivals
	stopping chan struct{}
	stop     func()

	mu     sync.Mutex
	line   []byte
	readAt time.Time
}

func newPulses(gateway *baton.Gateway, read func() baton.Pulse, arrivals *arrivals) *pulses {
	p := &pulses{read: read, cell: gateway.Cell, process: rand.Text(), arrivals: arrivals, stopping: make(chan struct{})}
	p.model = fmt.Sprintf(`"model":%s,"version":"%s"`, quote(gateway.Spec().Name), gateway.ModelVersion())
	p.stop = sync.OnceFunc(func() { close(p.stopping) })
	return p
}

func (s *Server) readPulse() baton.Pulse {
	pulse := s.gateway.Pulse()
	pulse.Ready = pulse.Ready && !s.writers.throttle.ration.crowded.Load()
	if s.checkTokenizer() != nil {
		pulse.Ready, pulse.Serving = false, false
	}
	return pulse
}

// lag is how long a token waits on its way in from the stages, or out to its client.
func (s *Server) lag() time.Duration {
	return ownLag(time.Duration(s.writers.otherWait.Load()), s.gateway.LinkWait())
}

// ownLag counts the links' wait only as far as the gateway's own wait, for the CPU or the network, could explain it.
// Links wait for a slow stage too, and streams that left this gateway for that would only take their stage with them.
func ownLag(own, links time.Duration) time.Duration { return max(own, min(links, linkWaits*own)) }

// serve calls answered after the first line.
func (p *pulses) serve(w http.ResponseWriter, r *http.Request, answered func()) error {
	if err := requireMethod(w, r, http.MethodGet); err != nil {
		return err
	}
	setStreamHeaders(w, "application/x-ndjson")
	w.Header().Set(processHeader, p.process)
	w.Header().Set(protocolHeader, strconv.Itoa(wire.Protocol))
	ticker := time.NewTicker(pulseInterval)
	defer ticker.Stop()
	for first := true; r.Method != http.MethodHead; first = false {
		if _, err := w.Write(p.latest()); err != nil || http.NewResponseController(w).Flush() != nil {
			break
		}
		if first {
			answered()
		}
		select {
		case <-ticker.C:
		case <-r.Context().Done():
			return nil
		case <-p.stopping:
			return nil
		}
	}
	return nil
}

// latest returns the line to send. Listeners share readings, so that the gateway's lock is taken
// no more often for many than for two.
func (p *pulses) latest() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.readAt) > pulseInterval/2 {
		pulse := p.read()
		p.line = fmt.Appendf(nil, `{"ready":%t,"serving":%t,"draining":%t,"live":%d,%s`,
			pulse.Ready, pulse.Serving, pulse.Draining, pulse.Live, p.model)
		if waited := p.arrivals.longestWait() / time.Second; waited > 0 {
			marks, part, parts := p.arrivals.marks()
			list, _ := json.Marshal(marks) // numbers cannot fail
			p.line = fmt.Appendf(p.line, `,"waited":%d,"waiting":%s,"part":%d,"parts":%d`, waited, list, part, parts)
		}
		if lag := p.lag().Milliseconds(); lag > 0 {
			p.line = fmt.Appendf(p.line, `,"lag":%d`, lag)
		}
		if cell, borrows := p.cell(); cell != "" {
			p.line = fmt.Appendf(p.line, `,"cell":%q,"borrows":%t`, cell, borrows)
		}
		if pulse.Share.Serial > 0 {
			p.line = fmt.Appendf(p.line, `,"share_serial":%d`, pulse.Share.Serial)
		}
		if pulse.Share.Set {
			p.line = fmt.Appendf(p.line, `,"share":%g`, pulse.Share.Percent)
		}
		if pulse.Share.Ranges != "" {
			p.line = fmt.Appendf(p.line, `,"share_ranges":%s`, pulse.Share.Ranges)
		}
		p.line = fmt.Appendf(p.line, `,"time":%d}`+"\n", time.Now().Unix())
		p.readAt = time.Now()
	}
	return p.line
}
