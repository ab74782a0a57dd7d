package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/internal/sys/clock"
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
	// Juror, if set, also addresses the process that has this id, which it keeps as a new instance.
	Juror    uint64 `json:"juror,omitempty"`
	Argument string `json:"argument,omitempty"`
	// Follow asks for a second answer, when the process leaves. See [AskToDrain].
	Follow bool `json:"follow,omitempty"`
}

// TopicDrain asks a process to drain.
const TopicDrain = "drain"

// TopicStatus asks whichever process is at an address for its view of the cluster.
const TopicStatus = "status"

// TopicLookup asks whichever gateway is at an address about a request.
const TopicLookup = "lookup"

// TopicTime asks whichever process is at an address where its time goes.
const TopicTime = "time"

// topicsForAnyone need not name the process that they are meant for.
var topicsForAnyone = []string{TopicStatus, TopicLookup, TopicTime, TopicInvitation}

type answer struct {
	Error string `json:"error,omitempty"`
	Body  []byte `json:"body,omitempty"`
}

// RefusalError is an error that the process at an address answered with. Any other leaves open whether it runs.
type RefusalError string

func (e RefusalError) Error() string { return string(e) }

// Ask puts a question to the holder that a record describes. The asker needs no name.
func Ask(ctx context.Context, via transport.Transport, holder directory.Record, topic, argument string) ([]byte, error) {
	return askHolder(ctx, via, holder, Question{Instance: holder.Instance, Topic: topic, Argument: argument})
}

// AskJuror is Ask, but also reaches a juror that has become a new instance since, as it may in an outage of the directory.
func AskJuror(ctx context.Context, via transport.Transport, holder directory.Record, topic, argument string) ([]byte, error) {
	return askHolder(ctx, via, holder, Question{Instance: holder.Instance, Juror: holder.Juror.ID, Topic: topic, Argument: argument})
}

func askHolder(ctx context.Context, via transport.Transport, holder directory.Record, question Question) ([]byte, error) {
	body, err := ask(ctx, via, holder.Address, question)
	if err != nil {
		return nil, askError(ctx, holder, err)
	}
	return body, nil
}

func askError(ctx context.Context, holder directory.Record, err error) error {
	return fmt.Errorf("ask %s at %s: %w", holder.Name, holder.Address, errors.Join(err, ctx.Err()))
}

func ask(ctx context.Context, via transport.Transport, address string, question Question) ([]byte, error) {
	wire, err := via.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = wire.Close() }()
	return put(ctx, wire, question)
}

func put(ctx context.Context, wire transport.Conn, question Question) ([]byte, error) {
	defer context.AfterFunc(ctx, func() { _ = wire.Close() })()
	encoded, _ := json.Marshal(question) // plain fields cannot fail
	if err := wire.Send(append([]byte{frameQuestion}, encoded...)); err != nil {
		return nil, err
	}
	reply, err := receiveAnswer(wire)
	if err != nil {
		return nil, err
	}
	if reply.Error != "" {
		return nil, RefusalError(reply.Error)
	}
	return reply.Body, nil
}

func receiveAnswer(wire transport.Conn) (reply answer, err error) {
	frame, err := wire.Receive()
	if err == nil {
		err = json.Unmarshal(frame, &reply)
	}
	return reply, err
}

func sendAnswer(wire transport.Conn, body []byte, err error) error {
	reply := answer{Body: body}
	if err != nil {
		reply.Error = err.Error()
	}
	encoded, _ := json.Marshal(reply) // plain fields cannot fail
	return wire.Send(encoded)
}

// addressed reports whether a question is for this node. One who has asked it to drain may ask again
// after it has become a new instance, to learn whether it has left.
func (n *Node) addressed(question Question) (addressed bool) {
	n.Inspect(func(clock.Time) {
		present, drain := question.Instance == n.links.Instance(), question.Topic == TopicDrain
		if present && drain {
			n.drainedAs[question.Instance] = true
		}
		isJuror := question.Juror != 0 && question.Juror == n.court.Juror().ID
		addressed = present || isJuror || drain && n.drainedAs[question.Instance]
	})
	return addressed
}

// answer calls detach for a connection that is to outlast the table's time limit, and the instance.
func (n *Node) answer(wire transport.Conn, frame []byte, detach func()) {
	var question Question
	var body []byte
	err := json.Unmarshal(frame, &question)
	if question.Follow {
		n.farewell.askers.RLock()
		defer n.farewell.askers.RUnlock()
	}
	switch {
	case err != nil:
	case !slices.Contains(topicsForAnyone, question.Topic) && !n.addressed(question):
		err = errors.New("another process is at this address")
	case question.Topic == topicTunnel:
		if err = n.serveTunnel(wire, detach); err == nil {
			return
		}
	case question.Topic == topicNewHome:
		err = n.followHome(question.Argument)
	case question.Topic == topicGuest:
		err = n.takeGuestNotice(question.Argument)
	case n.config.Answer == nil:
		err = errors.New("this process takes no questions")
	default:
		body, err = n.config.Answer(question)
	}
	if err == nil && question.Follow {
		detach()
		n.answerAtEnd(wire)
	} else if sendAnswer(wire, body, err) == nil {
		_, _ = wire.Receive() // the asker hangs up first, so that the answer is not cut off
	}
}
