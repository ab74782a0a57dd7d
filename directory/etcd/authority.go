package etcd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"sync/atomic"

	"google.golang.org/grpc/credentials"

	"fernhollow.example/baton/directory/etcd/internal/dial"
)

// security returns the TLS settings for a new connection, or nil for none.
type security func() *tls.Config

// newSecurity follows a file of authorities, if one is named. While that cannot be read, its last contents count.
func newSecurity(config *tls.Config, caFile string) (security, error) {
	if caFile == "" {
		return func() *tls.Config { return config }, nil
	}
	if config == nil {
		config = plainTLS()
	}
	var latest atomic.Pointer[tls.Config]
	read := func() error {
		text, err := os.ReadFile(caFile)
		if err != nil {
			return fmt.Errorf("read etcd's authority: %w", err)
		}
		next := config.Clone()
		if next.RootCAs = x509.NewCertPool(); !next.RootCAs.AppendCertsFromPEM(text) {
			return fmt.Errorf("read etcd's authority: %s has no certificate in PEM form", caFile)
		}
		latest.Store(next)
		return nil
	}
	return func() *tls.Config {
		_ = read() // it may be half written
		return latest.Load()
	}, read()
}

func plainTLS() *tls.Config { return &tls.Config{MinVersion: tls.VersionTLS12} }

// freshTLS makes each of gRPC's handshakes with the present settings.
type freshTLS struct {
	credentials.TransportCredentials
	settings security
}

func (s security) credentials() credentials.TransportCredentials {
	return credentials.NewTLS(dial.WithPass(s()))
}

func (f freshTLS) ClientHandshake(ctx context.Context, host string, conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return f.settings.credentials().ClientHandshake(ctx, host, conn)
}

func (f freshTLS) Clone() credentials.TransportCredentials { return f }
