package etcd_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"fernhollow.example/baton/directory/etcd"
)

func TestEachConnectionTrustsTheAuthoritiesThatTheFileHasNow(t *testing.T) {
	t.Parallel()
	b, trusted := bed{T: t}, filepath.Join(t.TempDir(), "trusted.crt")
	certify := func() transport.TLSInfo {
		files, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1)
		b.must(err)
		return files
	}
	trust := func(files transport.TLSInfo) {
		certificate, err := os.ReadFile(files.CertFile)
		b.must(err)
		b.must(os.WriteFile(trusted, certificate, 0o600))
	}
	expectRefusal := func(dir *etcd.Directory, cause string) {
		t.Helper()
		if _, err := dir.List(t.Context(), ""); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
	old, next := certify(), certify()
	_, endpoints := ownEtcd(t, func(cfg *embed.Config) { cfg.ClientTLSInfo, cfg.ListenClientUrls[0].Scheme = next, "https" })

	trust(old)
	dir := b.open(etcd.Config{Endpoints: endpoints, CAFile: trusted})
	expectRefusal(dir, "unknown authority")
	trust(next)
	b.claim(dir, "a")
	expectRefusal(b.open(etcd.Config{Endpoints: []string{strings.Replace(endpoints[0], "127.0.0.1", "localhost", 1)}, CAFile: trusted}), "x509")

	unconnected := b.open(etcd.Config{Endpoints: endpoints, CAFile: trusted})
	b.must(os.WriteFile(trusted, nil, 0o600)) // as while it is being written
	b.claim(unconnected, "b")
	if _, err := etcd.Open(etcd.Config{Endpoints: endpoints, CAFile: trusted}); err == nil || !strings.Contains(err.Error(), "has no certificate") {
		t.Errorf("with an empty file, got %v", err)
	}
}
