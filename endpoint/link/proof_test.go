package link

import (
	"testing"
	"time"
)

func TestAProofEndsLongBeforeALongLease(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	a.Renew(began+time.Hour, began)
	b.Renew(began+time.Hour, began)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	session.Send([]byte("slow"), nil)
	a.Flush(began)
	late := began + MaxProof
	for _, frame := range a.unsent {
		b.Received(b.conn, frame, late)
	}
	if a.unsent = nil; len(b.messages) > 0 {
		t.Fatal("a message was delivered on the strength of an old proof")
	}
	if exchange(a, b, late, nil); len(b.messages) != 1 {
		t.Error("a new proof did not deliver the message")
	}
}

func TestAProofDoesNotCountForTheNextName(t *testing.T) {
	a, b := newSide("a", 1), newSide("b", 2)
	session := a.Dial(b.self, false, began)
	exchange(a, b, began, nil)
	renamed := Identity{Name: "c"}
	b.SetName(renamed, began+time.Second, began)
	exchange(a, b, began, nil)
	if session.Peer().Identity != renamed || !session.Proven(began) || session.Proven(began+time.Second) {
		t.Errorf("the peer is %v, and its proof lasts %v", session.Peer(), session.provenUntil-began)
	}
}
