package openai

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/pprof"
	"sync"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/internal/http/mux"
	"fernhollow.example/baton/internal/http/resume"
	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/fake"
	network "fernhollow.example/baton/transport/memory"
)

// One gateway's part of a cell at full size.
const crowdStreams, crowdReplicas, crowdPrompt, crowdSeen = 1200, 40, 1150, 100

// BenchmarkACrowdOfResumes has a gateway's streams all resume at another, over shared connections, as from proxies.
// The stages and the clients share its cores. Give it -cpu 4, and read a profile with -tagfocus part=gateway.
func BenchmarkACrowdOfResumes(b *testing.B) {
	m, err := fake.New(fake.Config{Stages: 4, StateBytes: 32, ActivationBytes: 32, StepDelay: 20 * time.Millisecond})
	if err != nil {
		b.Fatal(err)
	}
	node := baton.Node{Directory: memory.New(0), Transport: network.New(), Logger: slog.New(slog.DiscardHandler)}
	for i := range crowdReplicas * 4 {
		stage, err := baton.StartStage(b.Context(), baton.StageConfig{Node: node, Model: m, Stage: i % 4, Replica: i / 4, Store: baton.StoreInMemory})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(stage.Close)
	}
	gateways := [2][]*mux.Session{serveShared(b, node, m), serveShared(b, node, m)}

	crowd := make([]*resumer, crowdStreams)
	var starting sync.WaitGroup
	for i := range crowd {
		crowd[i] = newResumer(m.Spec(), uint64(i))
		starting.Go(func() {
			crowd[i].ask(b, gateways[0][i%len(gateways[0])])
			crowd[i].read(b, crowdSeen)
		})
		time.Sleep(2 * time.Millisecond)
	}
	starting.Wait()

	var accepting, waiting time.Duration
	for turn := 1; b.Loop(); turn++ {
		var accepted, served sync.WaitGroup
		for _, r := range crowd {
			r.prepare()
		}
		began, sessions := time.Now(), gateways[turn%2]
		for i, r := range crowd {
			accepted.Add(1)
			served.Go(func() {
				old := r.stream
				defer old.Close()
				r.ask(b, sessions[i%len(sessions)])
				accepted.Done()
				r.read(b, 1)
			})
		}
		accepted.Wait()
		accepting += time.Since(began)
		served.Wait()
		waiting += time.Since(began)
		for _, r := range crowd { // or its next resume would count as a replay
			r.read(b, 3)
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(b.N*crowdStreams)/accepting.Seconds(), "resumes/s")
	b.ReportMetric(waiting.Seconds()*1000/float64(b.N), "ms-to-last-token")
}

// serveShared starts a gateway, and returns shared connections to it.
func serveShared(b *testing.B, node baton.Node, m *fake.Model) (sessions []*mux.Session) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	pprof.Do(b.Context(), pprof.Labels("part", "gateway"), func(ctx context.Context) {
		gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: m, Index: baton.AnyFree, CursorSecret: []byte("secret")})
		if err != nil {
			b.Fatal(err)
		}
		server := NewServer(Config{Gateway: gateway, Tokenizer: m, Logger: node.Logger})
		server.mayParse = func(*account) bool { return true }
		go func() { _ = server.Serve(listener) }() // a failure shows in the requests
		b.Cleanup(func() {
			gateway.Close()
			_ = server.Shutdown(ctx)
		})
	})
	for len(sessions) < 8 {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			b.Fatal(err)
		}
		if status, err := mux.Upgrade(b.Context(), conn, "http://"+listener.Addr().String(), ""); status != http.StatusSwitchingProtocols {
			b.Fatalf("the gateway shares no connection: %d, %v", status, err)
		}
		session := mux.Client(conn.(*net.TCPConn))
		b.Cleanup(session.Close)
		sessions = append(sessions, session)
	}
	return sessions
}

// resumer is a client that costs little.
type resumer struct {
	prompt, request, cursor []byte
	packed                  []byte // once the first gateway has given it
	seen                    []model.Token
	stream                  *mux.Stream
	lines                   *bufio.Reader
}

func newResumer(spec model.Spec, seed uint64) *resumer {
	random, prompt := rand.New(rand.NewPCG(seed, 1)), make([]model.Token, crowdPrompt)
	for i := range prompt {
		prompt[i] = model.Token(random.IntN(spec.Vocabulary))
	}
	r := &resumer{lines: bufio.NewReaderSize(nil, 2*writeBytes)}
	r.prompt = fmt.Appendf(nil, `"prompt":[%s]`, resume.AppendTokens(nil, prompt))
	r.prepare()
	return r
}

func (r *resumer) prepare() {
	if r.packed != nil {
		r.prompt = fmt.Appendf(nil, `%q:%q`, packedField, r.packed)
	}
	body := fmt.Appendf(nil, `{"model":"fake","stream":true,"resumable":true,"return_token_ids":true,"ignore_eos":true,"max_tokens":2000,%s,"seen_token_ids":[%s]}`,
		r.prompt, resume.AppendTokens(nil, r.seen))
	r.request = fmt.Appendf(r.request[:0], "POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n%s: keep\r\n%s: %s\r\nContent-Length: %d\r\n\r\n%s",
		promptHeader, cursorHeader, r.cursor, len(body), body)
}

// ask returns once a gateway has accepted the request.
func (r *resumer) ask(b *testing.B, session *mux.Session) {
	for {
		r.stream = session.Open()
		r.lines.Reset(r.stream)
		_, _ = r.stream.Write(r.request) // a failure shows in the read
		status, err := r.lines.ReadSlice('\n')
		if bytes.HasPrefix(status, []byte("HTTP/1.1 200")) {
			return
		}
		if r.cursor != nil || !bytes.HasPrefix(status, []byte("HTTP/1.1 429")) {
			b.Errorf("the gateway answered %q, %v", status, err)
			return
		}
		r.stream.Close()
		time.Sleep(time.Second)
	}
}

func (r *resumer) read(b *testing.B, tokens int) {
	for tokens > 0 {
		line, err := r.lines.ReadSlice('\n')
		if err != nil {
			b.Error(err)
			return
		}
		if cursor, found := bytes.CutPrefix(line, []byte("id: ")); found {
			r.cursor = append(r.cursor[:0], bytes.TrimSpace(cursor)...)
		} else if part, found := bytes.CutPrefix(line, []byte("prompt: ")); found {
			r.packed = append(r.packed, bytes.TrimSpace(part)...)
		} else if _, list, found := bytes.Cut(line, []byte(`"token_ids":[`)); found {
			token, _ := cutNumber(list[:bytes.IndexByte(list, ']')])
			r.seen, tokens = append(r.seen, model.Token(token)), tokens-1
		}
	}
}
