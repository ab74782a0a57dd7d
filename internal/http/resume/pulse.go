package resume

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"fernhollow.example/baton/internal/http/mux"
)

// rivalGap is how often a URL whose pulse is not ready is asked for another. It is one of a load balancer's health checks.
const rivalGap = 500 * time.Millisecond

// pulse is one answer to GET /pulse.
type pulse struct {
	reply  *http.Response
	lines  *bufio.Scanner
	hangUp context.CancelFunc
	beat   beat // the latest
}

// next reads a beat, and reports whether there was one.
func (p *pulse) next() bool {
	p.beat = beat{}
	return p.reply.StatusCode == http.StatusOK && p.lines.Scan() && json.Unmarshal(p.lines.Bytes(), &p.beat) == nil
}

func (p *pulse) close() {
	p.hangUp()
	p.reply.Body.Close()
}

func (g *gateway) dialPulse(ctx context.Context, hangUp context.CancelFunc) (*pulse, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, g.base+"/pulse", nil)
	if err != nil {
		return nil, err
	}
	reply, err := g.carrier.sockets.Do(request) //nolint:bodyclose // the pulse has it
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(reply.Body)
	lines.Buffer(nil, maxBeatBytes)
	return &pulse{reply: reply, lines: lines, hangUp: hangUp}, nil
}

// listen follows a gateway's pulse until ctx ends.
func (w *watch) listen(ctx context.Context, g *gateway) {
	defer g.carrier.sockets.CloseIdleConnections()
	for ctx.Err() == nil {
		status, err := w.readPulse(ctx, g)
		switch {
		case ctx.Err() != nil:
		case err != nil:
			w.learn(g, down, beat{}, err)
			sleep(ctx, redialGap, nil)
		case status >= http.StatusInternalServerError:
			w.learn(g, pulseless, beat{}, nil)
			sleep(ctx, redialGap, nil)
		default:
			w.learn(g, pulseless, beat{Ready: true, Serving: true}, nil)
			sleep(ctx, pollGap, nil)
		}
	}
}

// readPulse returns why the pulse broke, or the status of an answer that is not a pulse.
func (w *watch) readPulse(ctx context.Context, g *gateway) (status int, err error) {
	ctx, hangUp := context.WithCancelCause(ctx)
	defer hangUp(nil)
	w.mu.Lock()
	g.hangUpPulse, g.dialledAt = hangUp, w.clock
	w.mu.Unlock()
	p, err := g.dialPulse(context.WithCancel(ctx))
	if err != nil {
		return 0, err
	}
	defer func() { p.close() }()
	w.noteSender(g, p.reply.Header)
	defer g.carrier.noteOffer("")
	unready, rivals := make(chan struct{}), make(chan *pulse)
	go g.seekRivals(ctx, unready, rivals)
	beats := 0
	for ; p.next(); beats++ {
		if !p.beat.Ready && !p.beat.Serving { // one that is only full needs no more connections
			select {
			case unready <- struct{}{}:
			case rival := <-rivals:
				p.close()
				p = rival
				w.noteSender(g, p.reply.Header)
			default:
			}
		}
		w.learn(g, beating, p.beat, nil)
	}
	if beats == 0 && ctx.Err() == nil {
		return p.reply.StatusCode, nil
	}
	return 0, cmp.Or(p.lines.Err(), io.EOF)
}

func (w *watch) noteSender(g *gateway, header http.Header) {
	g.carrier.noteOffer(header.Get(mux.AddressHeader))
	w.mu.Lock()
	defer w.mu.Unlock()
	if g.process != header.Get(processHeader) {
		g.record = nil
	}
	g.process, g.protocol = header.Get(processHeader), header.Get(protocolHeader)
}

// seekRivals looks for a ready pulse at the URL while its present one is not, since a load balancer may have other
// gateways. The present one is heard meanwhile, so that a slow dial does not pass for a freeze.
func (g *gateway) seekRivals(ctx context.Context, unready <-chan struct{}, rivals chan<- *pulse) {
	for ; ; sleep(ctx, rivalGap, nil) {
		select {
		case <-ctx.Done():
			return
		case <-unready:
		}
		if rival := g.dialReadyPulse(ctx); rival != nil {
			select {
			case rivals <- rival:
			case <-time.After(2 * tick): // the present one has recovered or ended
				rival.close()
			case <-ctx.Done():
				rival.close()
			}
		}
	}
}

func (g *gateway) dialReadyPulse(ctx context.Context) *pulse {
	ctx, hangUp := context.WithCancel(ctx)
	late := time.AfterFunc(pulseTimeout, hangUp)
	defer late.Stop()
	p, err := g.dialPulse(ctx, hangUp)
	if err != nil {
		hangUp()
		return nil
	}
	if !p.next() || !p.beat.Ready || !late.Stop() {
		p.close()
		return nil
	}
	return p
}
