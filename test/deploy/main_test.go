// Package deploy tests the files in deploy/ as they are shipped. It needs Linux, haproxy, openssl, helm,
// promtool, systemd-analyze, and Kubernetes' kube-apiserver, kubectl and etcd.
// It is a module of its own, so that baton does not depend on Kubernetes' packages.
package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

const shipped = "../../deploy"

// program is the path of baton, built from this tree.
var program string

func TestMain(m *testing.M) {
	folder := must(os.MkdirTemp("", "baton-deploy"))
	defer os.RemoveAll(folder)
	program = filepath.Join(folder, "baton")
	if output, err := exec.Command("go", "build", "-C", "../..", "-o", program, "./cmd/baton").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	m.Run()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func await(t *testing.T, what string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting until", what)
		}
	}
}
