// Package external is a model whose engine and tokenizer run in another process, in any language.
// It speaks the protocol of docs/engine-protocol.md over a Unix socket.
package external

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"fernhollow.example/baton/internal/sys/spool"
	"fernhollow.example/baton/model"
)

// startTimeout is how long an engine may take to start and describe itself. Loading a stage comes
// later, and has no limit.
const startTimeout = 2 * time.Minute

// Config says how to reach an engine.
type Config struct {
	// Engine is a shell command that starts the engine, or "unix:PATH" for one that listens there.
	// An engine that baton starts never outlives baton. Its output goes to baton's standard error,
	// or is dropped while that is not being read.
	Engine string
	// Stages is the depth of the pipeline, which the engine cuts its model into.
	Stages int
}

// Model is a [model.Model], a [model.Tokenizer], a [model.FallibleTokenizer], a [model.QueuedTokenizer]
// and a [model.Interpreter]. It and its engines are safe for concurrent use, though their calls take
// turns. Only long prompts and parsers are served apart.
type Model struct {
	*shared

	// Whose calls these are. See [Model.For].
	ctx   context.Context
	asker model.Asker
	class class
}

// shared is what is the same for all of a model's callers.
type shared struct {
	config    Config
	described description
	spec      model.Spec
	texts     vocabulary

	lifetime context.Context // ends at Close
	end      context.CancelFunc

	main    process
	long    process // tokenizes long prompts, and starts with the first
	parsing process // parses replies, and starts with the first

	suspects suspects

	loading sync.Mutex
	engines map[int]*engine // guarded by loading
}

// Open starts or dials an engine, and asks for its spec and vocabulary. It loads no stage. ctx
// bounds only that.
func Open(ctx context.Context, config Config) (*Model, error) {
	if config.Stages < 1 || config.Stages > model.MaxStages {
		return nil, fmt.Errorf("stages is %d, want 1 to %d", config.Stages, model.MaxStages)
	}
	m := &Model{shared: &shared{config: config, engines: map[int]*engine{}}, ctx: context.Background(), class: patient}
	m.suspects.byDigest = map[[sha256.Size]byte]suspect{}
	m.main.pause, m.parsing.pause = restartPause, parsingPause
	var err error
	if m.main.conn, m.described, err = connect(ctx, config); err != nil {
		return nil, err
	}
	m.spec = m.described.spec(config.Stages)
	m.lifetime, m.end = context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, func() { m.Close() })()
	if m.texts, err = askTexts(m.main.conn, m.spec.Vocabulary); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// connect returns a connection whose engine has described itself.
func connect(ctx context.Context, config Config) (*conn, description, error) {
	c, err := reach(ctx, config.Engine)
	if err != nil {
		return nil, description{}, fmt.Errorf("%w: %w", model.ErrEngineLost, err)
	}
	defer context.AfterFunc(ctx, func() { c.close(context.Cause(ctx)) })()
	described, err := describe(c, config.Stages)
	if err != nil {
		c.close(err)
		spool.Stderr.Flush() // the engine has probably said why, and the caller may exit
		return nil, description{}, err
	}
	return c, described, nil
}

func reach(ctx context.Context, engine string) (*conn, error) {
	path, listens := strings.CutPrefix(engine, "unix:")
	if !listens {
		return start(engine)
	}
	socket, err := new(net.Dialer).DialContext(ctx, "unix", path)
	if err != nil {
		return nil, err
	}
	return newConn(socket.(*net.UnixConn), nil), nil
}

func describe(c *conn, stages int) (description, error) {
	var described description
	err := c.do(call{
		kind: askDescribe, timeout: startTimeout,
		write: appendJSON(greeting{Protocol: protocolVersion, Stages: stages}),
		read: func(body []byte) error {
			decoder := json.NewDecoder(bytes.NewReader(body))
			decoder.DisallowUnknownFields() // a misspelt claim must not pass for an absent one
			if err := decoder.Decode(&described); err != nil {
				return fmt.Errorf("is no description: %w", err)
			}
			return nil
		},
	})
	if err != nil {
		return description{}, err
	}
	spec := described.spec(stages)
	if err := spec.Validate(); err != nil {
		return description{}, err
	}
	if spec.Settings == "" {
		return description{}, errNoSettings
	}
	return described, nil
}

// errNoSettings refuses an engine that baton could not tell from one with other weights.
var errNoSettings = errors.New(`the engine does not identify its weights: set "settings" in its spec to something that changes with them, such as their digest`)

func appendJSON(value any) func(dst []byte) []byte {
	text, _ := json.Marshal(value) // plain fields cannot fail
	return func(dst []byte) []byte { return append(dst, text...) }
}

// Spec implements [model.Model].
func (m *Model) Spec() model.Spec { return m.spec.Clone() }

// Load implements [model.Model]. Weights are large, so each stage is loaded only once.
func (m *Model) Load(stage int) (model.Engine, error) {
	if stage < 0 || stage >= m.spec.Stages {
		return nil, fmt.Errorf("stage is %d, want 0 to %d", stage, m.spec.Stages-1)
	}
	m.loading.Lock()
	defer m.loading.Unlock()
	c := m.main.current()
	if loaded := m.engines[stage]; loaded != nil && loaded.conn == c {
		return loaded, nil
	}
	loaded, err := load(c, stage, m.described)
	if err != nil {
		return nil, err
	}
	m.engines[stage] = loaded
	return loaded, nil
}

// Peer starts or dials the engine once more. Package modeltest moves states to it, since an engine
// could take back from itself what no other could read.
func (m *Model) Peer() (model.Model, func() error, error) {
	peer, err := Open(m.lifetime, m.config)
	if err != nil {
		return nil, nil, err
	}
	return peer, peer.Close, nil
}

// Unreported returns the engine's first failure in a call that can return none, such as closing a
// state. Serving goes on after one, but package modeltest does not pass it.
func (m *Model) Unreported() error {
	for _, c := range []*conn{m.main.current(), m.parsing.current()} {
		if c != nil && c.unreported.Load() != nil {
			return *c.unreported.Load()
		}
	}
	return nil
}

var errClosed = errors.New("it was closed")

// Close hangs up, and ends an engine that baton started. Spec and AppendText go on working.
func (m *Model) Close() error {
	m.end()
	m.main.close()
	m.long.close()
	m.parsing.close()
	spool.Stderr.Flush()
	return nil
}
