package external_test

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"

	"fernhollow.example/baton/model"
	"fernhollow.example/baton/model/tiny"
)

// TestMain makes the test binary an engine when it is started as one, so these tests need only Go.
func TestMain(m *testing.M) {
	descriptor, err := strconv.Atoi(os.Getenv("BATON_ENGINE_FD"))
	if err != nil {
		m.Run()
		return
	}
	newPeer().serve(os.NewFile(uintptr(descriptor), "baton"))
}

// peer is the engine's side of the protocol, for the tiny model. It shares no code with the bridge.
type peer struct {
	model   *tiny.Model
	engines map[uint32]model.Engine
	states  map[uint64]model.State
	// tamper may replace the frame that answers a request.
	tamper func(request byte, body, reply []byte) []byte
}

func newPeer() *peer {
	return &peer{engines: map[uint32]model.Engine{}, states: map[uint64]model.State{}}
}

var littleEndian = binary.LittleEndian

func frame(kind byte, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return slices.Concat([]byte{kind}, u32(len(body)), body)
}

func u32[T int | uint32](numbers ...T) (data []byte) {
	for _, n := range numbers {
		data = littleEndian.AppendUint32(data, uint32(n))
	}
	return data
}

func (p *peer) serve(socket io.ReadWriteCloser) {
	defer socket.Close()
	reader := bufio.NewReader(socket)
	for {
		var header [5]byte
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return
		}
		body := make([]byte, littleEndian.Uint32(header[1:]))
		if _, err := io.ReadFull(reader, body); err != nil {
			return
		}
		reply := p.answer(header[0], body)
		if p.tamper != nil {
			reply = p.tamper(header[0], body, reply)
		}
		if reply == nil {
			return
		}
		_, _ = socket.Write(reply) // the next read fails too
	}
}

func (p *peer) answer(kind byte, body []byte) []byte {
	switch kind {
	case 'D':
		return p.describe(body)
	case 'V':
		var texts []byte
		for token := range model.Token(p.model.Spec().Vocabulary) {
			text := p.model.AppendText(nil, token)
			texts = slices.Concat(texts, u32(len(text)), text)
		}
		return frame('d', texts)
	case 'T':
		return frame('d', u32(p.model.Encode(string(body))...))
	case 'M':
		var messages []model.Message
		must(0, json.Unmarshal(body, &messages))
		return frame('d', u32(p.model.EncodeChat(messages)...))
	case 'L':
		stage := littleEndian.Uint32(body)
		p.engines[stage] = must(p.model.Load(int(stage)))
		return frame('d', u32(5, 100))
	case 'N':
		var asked struct {
			State             uint64
			Stage             uint32
			Temperature, TopP float64
			TopK              uint32
			Seed              uint64
		}
		must(binary.Decode(body, littleEndian, &asked))
		sampling := model.Sampling{Temperature: asked.Temperature, TopP: asked.TopP, TopK: int(asked.TopK), Seed: asked.Seed}
		p.states[asked.State] = p.engines[asked.Stage].NewState(sampling)
	case 'R':
		return p.run(body)
	case 'E':
		from, count := int(littleEndian.Uint32(body[8:])), int(littleEndian.Uint32(body[12:]))
		data := make([]byte, count*p.model.Spec().StateBytes)
		p.states[littleEndian.Uint64(body)].Export(data, from, count)
		return frame('d', data)
	case 'I':
		if err := p.states[littleEndian.Uint64(body)].Import(body[12:], int(littleEndian.Uint32(body[8:]))); err != nil {
			return frame('e', []byte(err.Error()))
		}
	case 'C':
		p.states[littleEndian.Uint64(body)].Close()
		delete(p.states, littleEndian.Uint64(body))
	}
	return frame('d')
}

func (p *peer) describe(body []byte) []byte {
	var greeting struct{ Protocol, Stages int }
	must(0, json.Unmarshal(body, &greeting))
	var err error
	if p.model, err = tiny.New(greeting.Stages); err != nil {
		return frame('e', []byte(err.Error()))
	}
	spec := p.model.Spec()
	return frame('d', must(json.Marshal(map[string]any{
		"name": spec.Name, "settings": spec.Settings, "activation_bytes": spec.ActivationBytes, "state_bytes": spec.StateBytes,
		"max_positions": spec.MaxPositions, "vocabulary": spec.Vocabulary, "end_of_text": spec.EndOfText,
		"state_ignores_sampling": true,
	})))
}

func (p *peer) run(body []byte) []byte {
	spec, stage := p.model.Spec(), littleEndian.Uint32(body)
	headers := make([]struct {
		State                         uint64
		Position, Count, PromptLength uint32
	}, littleEndian.Uint32(body[4:]))
	inputs := body[8+must(binary.Decode(body[8:], littleEndian, headers)):]
	var batch []model.Step
	var outputs [][]byte
	for _, h := range headers {
		count := int(h.Count)
		in, out := inputs[:count*spec.InBytes(int(stage))], make([]byte, count*spec.OutBytes(int(stage)))
		batch = append(batch, model.Step{
			State: p.states[h.State], Position: int(h.Position), Count: count, PromptLength: int(h.PromptLength), In: in, Out: out,
		})
		inputs, outputs = inputs[len(in):], append(outputs, out)
	}
	err := p.engines[stage].Run(batch)
	if blame, ok := errors.AsType[*model.StepError](err); ok {
		return frame('s', slices.Concat(outputs...), u32(blame.Index), []byte(blame.Err.Error()))
	}
	if err != nil {
		return frame('e', []byte(err.Error()))
	}
	return frame('d', outputs...)
}

// listen serves a peer for each connection, and returns the engine's address.
func listen(t *testing.T, tamper func(request byte, body, reply []byte) []byte) string {
	t.Helper()
	t.Chdir(t.TempDir()) // a whole path may be too long for a socket
	listener := must(net.Listen("unix", "engine.sock"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			p := newPeer()
			p.tamper = tamper
			go p.serve(socket)
		}
	}()
	return "unix:engine.sock"
}

// ownCommand is a shell command that starts this binary.
func ownCommand() string { return fmt.Sprintf("'%s'", must(os.Executable())) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
