package dial

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
)

// The protocols that a client offers in a TLS hello, beside its pass.
const (
	// GRPC is the only one that a member speaks, so every hello must have it.
	GRPC = "h2"
	// Urgent marks the connections on which leases depend.
	Urgent = "baton-urgent"
	// Observer marks those of an operator who looks at the directory.
	Observer = "baton-observer"
)

// Passes returns a word for each private key of a configuration. A client shows one in its hello, so
// that a member with the same key can tell it from a stranger before it has spent anything on either.
// A pass proves nothing: it only shortens the wait.
func Passes(config *tls.Config) (passes []string) {
	for _, certificate := range config.Certificates {
		if private, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey); err == nil {
			mac := hmac.New(sha256.New, private)
			mac.Write([]byte("baton pass"))
			passes = append(passes, fmt.Sprintf("baton-%x", mac.Sum(nil)[:16]))
		}
	}
	return passes
}

// WithPass returns a copy of a client's configuration that shows its passes, and offers more protocols.
func WithPass(config *tls.Config, protocols ...string) *tls.Config {
	if config == nil {
		return nil
	}
	config = config.Clone()
	config.NextProtos = slices.Concat(config.NextProtos, Passes(config), protocols)
	return config
}
