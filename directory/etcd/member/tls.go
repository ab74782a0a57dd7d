package member

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/transport"
)

// writePeerTLS sets up the connections that Raft dials, for which etcd reads its credentials only
// from files. They are private to this user, and are removed when the member stops.
func writePeerTLS(config *tls.Config, folder string) (transport.TLSInfo, error) {
	own := config.Certificates[0]
	if len(own.Certificate) == 0 {
		return transport.TLSInfo{}, errors.New("the directory's certificate is empty")
	}
	leaf, leafErr := x509.ParseCertificate(own.Certificate[0])
	private, keyErr := x509.MarshalPKCS8PrivateKey(own.PrivateKey)
	if err := errors.Join(leafErr, keyErr); err != nil {
		return transport.TLSInfo{}, fmt.Errorf("the directory's certificate: %w", err)
	}
	info := transport.TLSInfo{
		CertFile:      filepath.Join(folder, "certificate.pem"),
		KeyFile:       filepath.Join(folder, "key.pem"),
		TrustedCAFile: filepath.Join(folder, "authority.pem"),
		MinVersion:    config.MinVersion,
	}
	if len(leaf.DNSNames) > 0 {
		info.ServerName = leaf.DNSNames[0]
	}
	var authorities [][]byte
	for _, chain := range config.Certificates {
		authorities = append(authorities, chain.Certificate[max(len(chain.Certificate)-1, 0):]...)
	}
	if err := errors.Join(
		os.MkdirAll(folder, 0o700),
		writePEM(info.CertFile, "CERTIFICATE", own.Certificate...),
		writePEM(info.KeyFile, "PRIVATE KEY", private),
		writePEM(info.TrustedCAFile, "CERTIFICATE", authorities...),
	); err != nil {
		return transport.TLSInfo{}, fmt.Errorf("%w: %w", errDisk, err)
	}
	return info, nil
}

func writePEM(path, kind string, blocks ...[]byte) error {
	var text []byte
	for _, block := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: block})...)
	}
	return os.WriteFile(path, text, 0o600)
}
