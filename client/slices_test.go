package client_test

import "testing"

func TestAppendingToAStreamsTokensChangesNone(t *testing.T) {
	stream := generate(t.Context(), t, newClient(t, healthy))
	for stream.Next() {
		if seen, last := stream.Seen(), stream.Tokens(); cap(seen) > len(seen) || cap(last) > len(last) {
			t.Fatal("an append would write where the stream keeps its next token")
		}
	}
	if len(stream.Seen()) == 0 {
		t.Fatal(stream.Err())
	}
}
