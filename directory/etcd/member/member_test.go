package member_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/relay"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/directory/internal/conformance"
	"fernhollow.example/baton/key"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func configs(t *testing.T, size int, security *tls.Config) (all []member.Config, endpoints []string) {
	t.Helper()
	peers := map[string]string{}
	for i := range size {
		cfg := member.Config{
			Name: fmt.Sprint("directory/", i), DataDir: t.TempDir(), Peers: peers, TLS: security,
			ClientAddress: must(testbed.FreeAddress()), PeerAddress: must(testbed.FreeAddress()),
			Logger: slog.New(slog.DiscardHandler),
		}
		peers[cfg.Name] = cfg.PeerAddress
		all, endpoints = append(all, cfg), append(endpoints, cfg.ClientAddress)
	}
	return all, endpoints
}

func start(t *testing.T, cfg member.Config) *member.Member {
	t.Helper()
	running := must(member.Start(t.Context(), cfg))
	t.Cleanup(func() {
		if err := running.Close(); err != nil {
			t.Error(err)
		}
	})
	return running
}

func open(t *testing.T, endpoints []string, security *tls.Config) *etcd.Directory {
	t.Helper()
	dir := must(etcd.Open(etcd.Config{Endpoints: endpoints, TLS: security}))
	t.Cleanup(func() { dir.Close() })
	return dir
}

func awaitServing(t *testing.T, dir *etcd.Directory, want int) {
	t.Helper()
	conformance.Eventually(t, "all members serve", func() bool {
		members, _ := dir.Members(t.Context())
		serving := 0
		for _, one := range members {
			if one.Serving {
				serving++
			}
		}
		return serving == want
	})
}

func TestAMemberSaysWhenItStarted(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	before := time.Now()
	start(t, members[0])
	dir := open(t, endpoints, nil)
	conformance.Eventually(t, "it says so", func() bool {
		all, _ := dir.Members(t.Context())
		return len(all) == 1 && !all[0].Started.Before(before)
	})
}

func TestWithAKeyOnlyTheClusterGetsIn(t *testing.T) {
	t.Parallel()
	ours := key.Generate().TLS()
	members, endpoints := configs(t, 3, ours)
	for _, cfg := range members {
		start(t, cfg)
	}
	dir := open(t, endpoints[:1], ours) // it finds the other two by itself
	awaitServing(t, dir, 3)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	select {
	case <-held.Renewed():
	case <-time.After(conformance.Patience):
		t.Fatal("no renewal")
	}

	knock := func(security *tls.Config) map[string]error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, listErr := open(t, endpoints, security).List(ctx, "")
		client := relay.NewClient(func() string { return endpoints[0] }, security)
		defer client.Close()
		_, renewErr := client.Renew(relay.Renewal{Key: "k", Created: 1})
		return map[string]error{"gRPC": listErr, "relay": renewErr, "peer": askPeer(members[0].PeerAddress, security)}
	}
	// On a busy machine one try may meet an election, or wait behind renewals.
	conformance.Eventually(t, "the key opens every port", func() bool {
		got := knock(ours)
		t.Log("with the key:", got)
		return errors.Join(slices.Collect(maps.Values(got))...) == nil
	})

	// These strangers trust the members, so that it is the members who must refuse.
	theirs := key.Generate().TLS()
	theirs.VerifyConnection = nil
	for name, security := range map[string]*tls.Config{"no TLS": nil, "another key": theirs, "no certificate": {InsecureSkipVerify: true}} {
		for port, err := range knock(security) {
			if err == nil {
				t.Errorf("with %s, the %s port let a stranger in", name, port)
			}
		}
	}
}

func askPeer(address string, security *tls.Config) error {
	scheme := "https://"
	if security == nil {
		scheme = "http://"
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: security, DisableKeepAlives: true}}
	response, err := client.Get(scheme + address + "/members")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return nil
}

// The lowest name starts just after another has begun to found, and is too early to see it lead.
func TestTwoFoundersEndInOneDirectory(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	founding := make(chan struct{}, 1)
	members[1].Logger = slog.New(slog.NewTextHandler(onFounding(founding), nil))
	start(t, members[2])
	start(t, members[1])
	<-founding
	start(t, members[0])

	held := conformance.Claim(t, open(t, endpoints, nil), directory.Record{Name: "a"})
	for _, endpoint := range endpoints {
		conformance.Watch(t, open(t, []string{endpoint}, nil), "").Await(held)
	}
}

// onFounding is a log that signals when its member founds a directory.
type onFounding chan struct{}

func (signal onFounding) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "founding") && len(signal) == 0 {
		signal <- struct{}{}
	}
	return len(line), nil
}

func TestFiveMembersStartAndTakeBackTwo(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 5, nil)
	var running []*member.Member
	for _, cfg := range members {
		running = append(running, start(t, cfg))
	}
	dir := open(t, endpoints, nil)
	awaitServing(t, dir, 5)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	if err := errors.Join(running[0].Close(), running[1].Close()); err != nil {
		t.Fatal(err)
	}
	start(t, members[0])
	start(t, members[1])
	awaitServing(t, dir, 5)
	conformance.Watch(t, open(t, endpoints[:1], nil), "").Await(held)
}

func TestAMemberMovesByARestartOfEachInTurn(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 3, nil)
	var running []*member.Member
	for _, cfg := range members {
		running = append(running, start(t, cfg))
	}
	dir := open(t, endpoints, nil)
	awaitServing(t, dir, 3)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})

	members[0].PeerAddress, members[0].DataDir = must(testbed.FreeAddress()), t.TempDir()
	peers := maps.Clone(members[0].Peers)
	peers[members[0].Name] = members[0].PeerAddress
	for i, cfg := range members {
		if err := running[i].Close(); err != nil {
			t.Fatal(err)
		}
		cfg.Peers = peers
		if start(t, cfg); i == 0 {
			must(0, member.Move.Give(cfg.DataDir))
		}
		awaitServing(t, dir, 3)
	}
	conformance.Watch(t, dir, "").Await(held)
}

func TestAnOrderNeedsAMembersFolder(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	if err := member.Reset.Give(folder); err == nil || !strings.Contains(err.Error(), "no directory member has run in") || len(must(os.ReadDir(folder))) > 0 {
		t.Errorf("got %v", err)
	}
	must(0, os.Mkdir(filepath.Join(folder, "lock"), 0o700)) // as /var and /run have
	if err := member.Reset.Give(folder); err == nil {
		t.Error("a folder named lock passed for a member's lock file")
	}
}

func TestASeatThatWasLostUnderTheLastReleaseStaysLost(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	cfg, seat := members[0], must(testbed.FreeAddress())
	must(0, os.WriteFile(filepath.Join(cfg.DataDir, "lost-seat.json"), fmt.Appendf(nil, `{"at": %q, "to": %q}`, cfg.PeerAddress, seat), 0o600))
	running := start(t, cfg)
	conformance.Eventually(t, "the member says why it stays out", func() bool { return strings.Contains(fmt.Sprint(running.Ready()), seat) })
	must(0, member.Reset.Give(cfg.DataDir))
	awaitServing(t, open(t, endpoints, nil), 1)
}

func TestASeatThatWasLostAtAnotherAddressKeepsNobodyOut(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	note := fmt.Appendf(nil, `{"at": %q, "to": %q}`, must(testbed.FreeAddress()), must(testbed.FreeAddress()))
	must(0, os.WriteFile(filepath.Join(members[0].DataDir, "lost-seat.json"), note, 0o600))
	start(t, members[0])
	awaitServing(t, open(t, endpoints, nil), 1)
}

func TestGarbageDisturbsNothing(t *testing.T) {
	t.Parallel()
	members, endpoints := configs(t, 1, nil)
	start(t, members[0])
	dir := open(t, endpoints, nil)
	held := conformance.Claim(t, dir, directory.Record{Name: "a"})
	noise := strings.Repeat("\xff", 100) + "\r\n\r\n"
	for _, address := range []string{members[0].ClientAddress, members[0].PeerAddress} {
		for _, garbage := range []string{noise, "b" + noise, relay.Greeting + noise} {
			conn := must(net.Dial("tcp", address))
			_ = conn.SetDeadline(time.Now().Add(conformance.Patience))
			must(io.WriteString(conn, garbage))
			if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s kept a connection that sent %q", address, garbage)
			}
			conn.Close()
		}
	}
	conformance.Watch(t, dir, "").Await(held)
}

func TestStartNamesWhatIsWrong(t *testing.T) {
	t.Parallel()
	running, _ := configs(t, 1, nil)
	start(t, running[0])
	mark := func(text string) func(*member.Config) {
		return func(c *member.Config) {
			if err := os.WriteFile(filepath.Join(c.DataDir, "voter.json"), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	for cause, spoil := range map[string]func(*member.Config){
		"must include this member":  func(c *member.Config) { c.Name = "other" },
		"not of the form host:port": func(c *member.Config) { c.Peers["other"] = "nowhere" },
		"the same peer address":     func(c *member.Config) { c.Peers["other"] = c.PeerAddress },
		"client port":               func(c *member.Config) { c.ClientAddress = running[0].ClientAddress },
		"peer port":                 func(c *member.Config) { c.PeerAddress = running[0].PeerAddress },
		"in use by another process": func(c *member.Config) { c.DataDir = running[0].DataDir },
		"must require one":          func(c *member.Config) { c.TLS = &tls.Config{} },
		"has version 2":             mark(`{"version": 2}`),
		`belongs to the member "x"`: mark(`{"version": 1, "name": "x"}`),
	} {
		cfgs, _ := configs(t, 1, nil)
		spoil(&cfgs[0])
		if _, err := member.Start(t.Context(), cfgs[0]); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
}

func TestAMemberKeepsItsOwnListOfPeers(t *testing.T) {
	t.Parallel()
	all, endpoints := configs(t, 1, nil)
	start(t, all[0])
	all[0].Peers["another"] = must(testbed.FreeAddress()) // a member with this list would wait for it
	awaitServing(t, open(t, endpoints, nil), 1)
}
