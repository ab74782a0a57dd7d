package baton_test

import (
	"fmt"
	"testing"
	"time"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/memory"
)

// A bill has one line for each id.
func TestATicketKeepsItsIDAtAGatewayThatStartsAfterAWipe(t *testing.T) {
	t.Parallel()
	before, after, client := newCluster(t, 1), newCluster(t, 1), &wipeable{}
	client.present.Store(before.node.Directory.(*memory.Directory))
	client.Directory, before.node.Directory = presentDirectory{before.node.Directory, client}, client
	old := before.startGateway(baton.GatewayConfig{})
	request := baton.Request{Prompt: prompt(1, 10), MaxTokens: 2, Resumable: true, Ticket: fmt.Sprint(time.Now().Unix(), "-a")}
	idAt := func(gateway *baton.Gateway) string {
		stream, err := gateway.Generate(t.Context(), request)
		if err != nil {
			return err.Error()
		}
		stream.Close()
		return stream.ID()
	}
	first := idAt(old)
	client.pause(func() { client.present.Store(after.node.Directory.(*memory.Directory)) })
	later := after.startGateway(baton.GatewayConfig{})
	eventually(t, 30*time.Second, "the later gateway gives the first id", func() bool { return idAt(later) == first })
}
