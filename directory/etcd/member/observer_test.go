package member_test

import (
	"testing"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/key"
)

func TestAnObserverDoesNotWaitBehindNodes(t *testing.T) {
	t.Parallel()
	secure := key.Generate().TLS()
	members, endpoints := configs(t, 1, secure)
	running, node := start(t, members[0]), open(t, endpoints, secure)
	conformance.Claim(t, node, directory.Record{Name: "a"})
	running.Crowd()
	if _, err := node.List(t.Context(), ""); err == nil {
		t.Fatal("there is no crowd")
	}

	observer := must(etcd.Open(etcd.Config{Endpoints: endpoints, TLS: secure, Observer: true}))
	defer observer.Close()
	if entries, err := observer.List(t.Context(), ""); err != nil || len(entries) != 1 {
		t.Errorf("List = %v, %v", entries, err)
	}
	awaitServing(t, observer, 1)
}
