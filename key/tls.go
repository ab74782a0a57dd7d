package key

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"math/big"
	"strings"
	"time"
)

// TLS returns a new configuration for mutual TLS 1.3 that serves as both client and server. It
// accepts exactly the peers that use one of [Key.All], whatever their host names and clocks. It has
// a certificate for each of those, and shows the first.
func (k *Key) TLS() *tls.Config {
	var certificates []tls.Certificate
	var accepted []ed25519.PublicKey
	for _, one := range k.All() {
		private := ed25519.NewKeyFromSeed(one.Derive("baton tls identity"))
		public, _ := private.Public().(ed25519.PublicKey)
		certificates, accepted = append(certificates, selfSigned(private)), append(accepted, public)
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           certificates,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		InsecureSkipVerify:     true, // VerifyConnection pins the public key in place of chains and names.
		VerifyConnection: func(state tls.ConnectionState) error {
			for _, public := range accepted {
				if len(state.PeerCertificates) > 0 && public.Equal(state.PeerCertificates[0].PublicKey) {
					return nil
				}
			}
			return errors.New("the peer has a different cluster key: " + Advice)
		},
	}
}

// Explain adds the likely cause to the text of an error from a peer that refused [Key.TLS], since
// TLS carries only a code. It leaves any other text as it is.
func Explain(text string) string {
	if !strings.Contains(text, "remote error: tls: bad certificate") {
		return text
	}
	return "it refused this process's certificate, as it would for a different cluster key: " + Advice
}

// selfSigned returns the same bytes in every process, since Ed25519 signatures use no randomness.
// The certificate is its own authority, for libraries that take only files of trusted roots.
func selfSigned(private ed25519.PrivateKey) tls.Certificate {
	template := &x509.Certificate{
		SerialNumber:          big.NewInt(1),
		Subject:               pkix.Name{CommonName: "baton"},
		DNSNames:              []string{"baton"},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "never"
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		IsCA:                  true,
		BasicConstraintsValid: true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		panic("key: the fixed certificate template is invalid: " + err.Error())
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}
}
