package node

import (
	"testing"

	"fernhollow.example/baton/directory"
)

func TestOnlyALeaseThatRanOutIsRememberedUntilItsAddressIsListedAgain(t *testing.T) {
	at := func(address string) directory.Record { return directory.Record{Name: address, Address: address} }
	l, mark := lapses{}, &directory.Mark{}
	l.note([]directory.Change{
		{Record: at("paused"), Gone: true, Mark: mark}, {Record: at("paused"), Gone: true},
		{Record: at("drained"), Gone: true},
		{Record: at("restarted"), Gone: true, Mark: mark}, {Record: at("restarted")},
	}, 0)
	if l.expire(lapseMemory); len(l) != 1 || l["paused"].Name == "" {
		t.Errorf("it remembers %v", l)
	}
	if l.expire(lapseMemory + 1); len(l) > 0 {
		t.Errorf("after an hour, it remembers %v", l)
	}
}

func TestAHolderThatAWipeHasForgottenIsRememberedUntilItIsBack(t *testing.T) {
	paused, back := directory.Record{Name: "paused", Address: "a:1"}, directory.Record{Name: "back", Address: "b:1"}
	l := lapses{}
	l.note([]directory.Change{{Record: paused, Gone: true, Forgotten: true}, {Record: back, Gone: true, Forgotten: true}, {Record: back}}, 0)
	if len(l) != 1 || l[paused.Address].Name != paused.Name {
		t.Errorf("it remembers %v", l)
	}
}
