package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"fernhollow.example/baton/directory/etcd/member"
	"fernhollow.example/baton/internal/operate/metrics"
	"fernhollow.example/baton/internal/operate/operator"
	"fernhollow.example/baton/internal/sys/release"
	"fernhollow.example/baton/internal/sys/tuning"
)

type directoryCommand struct {
	Name       string   `default:"directory/0" help:"This member's name in --peers."`
	DataDir    string   `default:"baton-directory" type:"path" help:"Where this member keeps its data. Each lease renewal waits for this disk, so give it a fast one. A member that loses it catches up from the others."`
	Listen     string   `default:"127.0.0.1:2379" help:"Where nodes reach this member. Beyond loopback it needs --key."`
	PeerListen string   `default:"127.0.0.1:2380" help:"Where the other members reach this one."`
	Peers      []string `placeholder:"NAME=HOST:PORT" help:"Every member's name and --peer-listen. Three members survive the loss of one, and five of two. Without it, this member is alone. To change the members, restart each in turn with the new list, and then stop those that it leaves out. A member takes a new address only after \"baton member move\"."`
	NewCluster bool     `help:"Your word that this is the cluster's first start. Give it to all members, and never again. Members that start empty without it may have replaced others, so stages and gateways serve as guests until \"baton free-names --first-start\"."`
	Metrics    string   `placeholder:"HOST:PORT" help:"Serve Prometheus metrics, profiles, /livez and /readyz here. Profiles need the operator's token, and beyond loopback so do metrics."`

	tokenFlag
	commonFlags

	peers map[string]string // addresses by name
}

func (c *directoryCommand) Validate() error {
	c.peers = map[string]string{}
	for _, peer := range c.Peers {
		name, address, named := strings.Cut(peer, "=")
		name, address = strings.TrimSpace(name), strings.TrimSpace(address) // lists are often written with a space after each comma
		if !named {
			return fmt.Errorf("--peers has %q, want NAME=HOST:PORT", peer)
		}
		if first, seen := c.peers[name]; seen && first != address {
			return fmt.Errorf("--peers lists %q twice, at %s and at %s: give each member its own name", name, first, address)
		}
		c.peers[name] = address
	}
	if _, listed := c.peers[c.Name]; !listed && len(c.peers) > 0 {
		return fmt.Errorf("--peers does not list this member, whose --name is %q", c.Name)
	}
	if c.Metrics != "" {
		if err := checkAddress("metrics", c.Metrics); err != nil {
			return err
		}
	}
	return cmp.Or(checkAddress("listen", c.Listen), checkAddress("peer-listen", c.PeerListen))
}

func (c *directoryCommand) Run(ctx context.Context) error {
	tuning.Member.Apply()
	// A member calls only other members, and also those that --peers leaves out.
	if err := errors.Join(os.Setenv("NO_PROXY", "*"), os.Setenv("no_proxy", "*")); err != nil {
		return err
	}
	c.publishVitals()
	if err := cmp.Or(checkExposure("listen", c.Listen, "key", c.Key), checkExposure("peer-listen", c.PeerListen, "key", c.Key)); err != nil {
		return err
	}
	config := member.Config{
		Name: c.Name, DataDir: c.DataDir, ClientAddress: c.Listen, PeerAddress: c.PeerListen, Peers: c.peers,
		NewCluster: c.NewCluster, Logger: c.startLogging(),
	}
	var err error
	if config.TLS, err = c.keyTLS(); err != nil {
		return err
	}
	access, err := c.loadTokens(c.keyFlag)
	if err != nil {
		return err
	}
	port, err := openMetricsPort(c.Metrics, access, config.Logger)
	if err != nil {
		return err
	}
	defer port.close()

	joining, cancel := starting(ctx)
	defer cancel()
	running, err := member.Start(joining, config)
	if err != nil {
		return unlessStopped(joining, err)
	}
	port.show(metrics.Member(func() metrics.MemberStats { return metrics.MemberStats(running.Stats()) }, release.Version()),
		operator.Probes{Ready: running.Ready})
	return serve(ctx, func() { running.Close() }, running.Wait)
}
