package etcd_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"fernhollow.example/baton/directory"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/etcd/internal/dial"
	"fernhollow.example/baton/directory/etcd/internal/testbed"
	"fernhollow.example/baton/key"
)

// helloRecorder is a connection that keeps what is written to it, and has nothing to read.
type helloRecorder struct {
	net.Conn
	hello bytes.Buffer
}

func (r *helloRecorder) Write(data []byte) (int, error) { return r.hello.Write(data) }
func (r *helloRecorder) Read([]byte) (int, error)       { return 0, io.EOF }

func TestStrangersTakeNoDescriptorThatAMemberNeeds(t *testing.T) {
	t.Parallel()
	hello := func(config *tls.Config) []byte {
		recorder := &helloRecorder{}
		_ = tls.Client(recorder, config).HandshakeContext(t.Context()) // nobody answers
		return recorder.hello.Bytes()
	}
	clusterKey := key.Generate()
	for name, opening := range map[string][]byte{
		"silent": nil, "with a hello": hello(&tls.Config{InsecureSkipVerify: true}),
		"with a node's hello": hello(dial.WithPass(clusterKey.TLS(), dial.GRPC)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const descriptors = 256
			keyFile := filepath.Join(t.TempDir(), "key")
			members, err := testbed.New(1, t.TempDir(), keyFile, t.Output())
			b := bed{t, members}
			b.must(err)
			b.must(clusterKey.Save(keyFile))
			t.Cleanup(members.Kill)
			members[0].Descriptors = descriptors
			b.must(members.Start())
			held := b.holders(1)

			for _, address := range []string{members[0].ClientAddress, members[0].PeerAddress} {
				for range descriptors + 20 {
					conn, err := net.Dial("tcp", address)
					b.must(err)
					defer conn.Close()
					_, _ = conn.Write(opening) // it may have had to make way already
				}
			}
			began := time.Now()
			b.expectHeld([]directory.Lease{held[0], b.claim(b.open(etcd.Config{}), "newcomer")})
			t.Logf("a newcomer had its name after %v", time.Since(began))
		})
	}
}
