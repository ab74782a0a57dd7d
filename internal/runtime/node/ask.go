package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/runtime/clock"
	"fernhollow.example/baton/transport"
)

// frameQuestion starts a connection that carries one question and its answer, each in JSON.
// No frame of package link starts with it.
const frameQuestion = '?'

// Question is an operator's request to one process. The transport has checked who may ask.
type Question struct {
	// Instance is whom the question is for. Any other process refuses it.
	Instance uint64 `json:"instance"`
	Topic    string `json:"topic"`
	Argument string `json:"argument,omitempty"`
}

// TopicDrain asks a process to drain.
const TopicDrain = "drain"

type answer struct {
	Error string `json:"error,omitempty"`
	Body  []byte `json:"body,omitempty"`
}

// Ask puts a question to the holder that a record describes. The asker needs no name.
func Ask(ctx context.Context, via transport.Transport, holder directory.Record, topic, argument string) ([]byte, error) {
	body, err := ask(ctx, via, holder.Address, Question{Instance: holder.Instance, Topic: topic, Argument: argument})
	if err != nil {
		return nil, fmt.Errorf("ask %s at %s: %w", holder.Name, holder.Address, errors.Join(err, ctx.Err()))
	}
	return body, nil
}

func ask(ctx context.Context, via transport.Transport, address string, question Question) ([]byte, error) {
	wire, err := via.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = wire.Close() }()
	defer context.AfterFunc(ctx, func() { _ = wire.Close() })()
	encoded, _ := json.Marshal(question) // plain fields cannot fail
	if err := wire.Send(append([]byte{frameQuestion}, encoded...)); err != nil {
		return nil, err
	}
	frame, err := wire.Receive()
	if err != nil {
		return nil, err
	}
	var reply answer
	if err := json.Unmarshal(frame, &reply); err != nil {
		return nil, err
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	return reply.Body, nil
}

// addressed reports whether a question is for this node. One who has asked it to drain may ask again
// after it has become a new instance, to learn whether it has left.
func (n *Node) addressed(question Question) (addressed bool) {
	n.Inspect(func(clock.Time) {
		present, drain := question.Instance == n.links.Instance(), question.Topic == TopicDrain
		if present && drain {
			n.drainedAs[question.Instance] = true
		}
		addressed = present || drain && n.drainedAs[question.Instance]
	})
	return addressed
}

func (n *Node) answer(wire transport.Conn, frame []byte) {
	var question Question
	var reply answer
	err := json.Unmarshal(frame, &question)
	switch {
	case err != nil:
	case !n.addressed(question):
		err = errors.New("another process is at this address")
	case n.config.Answer == nil:
		err = errors.New("this process takes no questions")
	default:
		reply.Body, err = n.config.Answer(question)
	}
	if err != nil {
		reply.Error = err.Error()
	}
	encoded, _ := json.Marshal(reply) // plain fields cannot fail
	if wire.Send(encoded) == nil {
		_, _ = wire.Receive() // the asker hangs up first, so that the answer is not cut off
	}
}
