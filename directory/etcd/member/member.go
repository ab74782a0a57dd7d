// Package member runs one member of the directory inside this process.
package member

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net/url"
	"strings"

	"go.etcd.io/etcd/server/v3/embed"

	"fernhollow.example/baton/directory/etcd"
)

// Config describes one member.
type Config struct {
	Name, DataDir, ClientAddress, PeerAddress string
	// Peers maps the name of every member, this one included, to its peer address.
	Peers  map[string]string
	TLS    *tls.Config
	Logger *slog.Logger
}

// Member is a running member.
type Member struct {
	etcd *embed.Etcd
	dir  *etcd.Directory
}

// Start returns once the member listens. It does not wait for a quorum.
func Start(_ context.Context, cfg Config) (*Member, error) {
	if cfg.TLS != nil {
		return nil, errors.New("TLS is not supported yet")
	}
	c := embed.NewConfig()
	c.Name, c.Dir, c.TickMs, c.ElectionMs, c.LogLevel = cfg.Name, cfg.DataDir, 30, 300, "error"
	c.ListenClientUrls = []url.URL{{Scheme: "http", Host: cfg.ClientAddress}}
	c.AdvertiseClientUrls = c.ListenClientUrls
	c.ListenPeerUrls = []url.URL{{Scheme: "http", Host: cfg.PeerAddress}}
	c.AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: cfg.Peers[cfg.Name]}}
	var peers []string
	for name, address := range cfg.Peers {
		peers = append(peers, name+"=http://"+address)
	}
	c.InitialCluster = strings.Join(peers, ",")
	dir, err := etcd.Open(etcd.Config{Endpoints: []string{cfg.ClientAddress}, Logger: cfg.Logger})
	if err != nil {
		return nil, err
	}
	e, err := embed.StartEtcd(c)
	if err != nil {
		return nil, err
	}
	go dir.RunReaper(context.Background())
	return &Member{e, dir}, nil
}

// Wait returns when the member has stopped: nil after Close.
func (m *Member) Wait() error {
	<-m.etcd.Server.StopNotify()
	return nil
}

// Close hands over leadership and stops the member.
func (m *Member) Close() error {
	err := m.dir.Close()
	m.etcd.Server.Stop()
	m.etcd.Close()
	return err
}
