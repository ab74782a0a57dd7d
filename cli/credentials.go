package cli

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/key"
)

// keyFlag names the cluster's key.
type keyFlag struct {
	Key string `type:"path" placeholder:"FILE" help:"The cluster's key, from \"baton keygen\". Nodes and the directory then take only its holders. Without one, they listen only on loopback."`
}

// loadKey returns nil if there is no key.
func (f *keyFlag) loadKey() (*key.Key, error) {
	if f.Key == "" {
		return nil, nil
	}
	return key.Load(f.Key)
}

// keyTLS returns nil if there is no key.
func (f *keyFlag) keyTLS() (*tls.Config, error) {
	k, err := f.loadKey()
	if k == nil {
		return nil, err
	}
	return k.TLS(), nil
}

// directoryFlags say how to reach the directory.
type directoryFlags struct {
	Directory []string `placeholder:"HOST:PORT" help:"The directory's members, or those of your own etcd. List all of them, so that losing one costs nothing."`
	Prefix    string   `name:"directory-prefix" placeholder:"PREFIX" help:"Where this cluster keeps its keys. Clusters that share an etcd each need their own."`
	Plain     bool     `name:"etcd-plain" xor:"etcd-ca,etcd-cert" help:"Reach your own etcd without TLS, though there is a --key. Whoever can reach that etcd can then take names."`
	CA        string   `name:"etcd-ca" xor:"etcd-ca" type:"path" placeholder:"FILE" help:"The authority that signed your own etcd's certificate. It replaces --key for the directory."`
	Cert      string   `name:"etcd-cert" xor:"etcd-cert" and:"etcd-client" type:"path" placeholder:"FILE" help:"A client certificate, if your own etcd asks for one."`
	CertKey   string   `name:"etcd-cert-key" and:"etcd-client" type:"path" placeholder:"FILE" help:"The private key of --etcd-cert."`
}

// open returns a client of the directory. Only a process that holds or reaps names needs a lease.
func (f *directoryFlags) open(clusterKey keyFlag, lease time.Duration, logger *slog.Logger) (*etcd.Directory, error) {
	config := etcd.Config{Endpoints: f.Directory, Lease: lease, Prefix: f.Prefix, CAFile: f.CA, Logger: logger, Observer: lease == 0}
	var err error
	switch {
	case f.CA != "" || f.Cert != "":
		if config.TLS, err = (transport.TLSInfo{CertFile: f.Cert, KeyFile: f.CertKey}).ClientConfig(); err != nil {
			return nil, fmt.Errorf("read the TLS files for etcd: %w", err)
		}
	case !f.Plain:
		if config.TLS, err = clusterKey.keyTLS(); err != nil {
			return nil, err
		}
	}
	return etcd.Open(config)
}

// checkExposure refuses to listen beyond loopback when the flag for credentials is empty.
func checkExposure(flag, address, credentialsFlag, credentials string) error {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return fmt.Errorf("--%s: %w", flag, err)
	}
	if !resolved.IP.IsLoopback() && credentials == "" {
		return fmt.Errorf("--%s %s is open to other machines, so it needs --%s", flag, address, credentialsFlag)
	}
	return nil
}

// checkAddress rejects a flag that is not host:port.
func checkAddress(flag, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = net.LookupPort("tcp", port)
	}
	if err != nil {
		return fmt.Errorf("--%s is %q, want HOST:PORT such as 127.0.0.1:8080", flag, address)
	}
	return nil
}
