package cli

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// pretendUp makes a folder look like that of a running `up`, whose only member is 127.0.0.1:2.
func pretendUp(t *testing.T, dir string) {
	t.Helper()
	for _, folder := range []string{"control", "directory"} {
		if err := os.MkdirAll(filepath.Join(dir, folder), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	if err := os.WriteFile(filepath.Join(dir, "directory", "ports.json"), []byte(`{"first":2,"members":1}`), 0o600); err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("unix", filepath.Join(dir, "control", "socket"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
}

func TestTheCommandLineChoosesTheCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("BATON_DIRECTORY", "127.0.0.1:1")
	t.Setenv("BATON_DIRECTORY_PREFIX", "production")
	for _, target := range []targetFlags{
		parse(t, "drain", "fake/r0/s0", "--dir", "trial").Drain.targetFlags,
		parse(t, "status", "--dir", ".baton").Status.targetFlags,
		parse(t, "trace", "17", "--dir=trial").Trace.targetFlags,
	} {
		if !target.isLocal() || target.Prefix != "" {
			t.Errorf("--dir gave %+v", target)
		}
	}
	if parse(t, "status").Status.isLocal() {
		t.Error("BATON_DIRECTORY alone was ignored")
	}
	t.Setenv("BATON_DIR", "trial")
	pretendUp(t, "trial")
	if parse(t, "status", "--directory", "127.0.0.1:1").Status.isLocal() {
		t.Error("--directory was ignored")
	}
}

func TestACommandThatCouldMeanTwoClustersIsRefused(t *testing.T) {
	t.Chdir(t.TempDir())
	refused := func(line string) {
		t.Helper()
		if code, _, stderr := runLine(t, line); code != exitUsage || !strings.Contains(stderr, "--dir or --directory") {
			t.Errorf("%s: exit code %d, %q", line, code, stderr)
		}
	}
	refused("drain fake/r0/s0 --dir trial --directory 127.0.0.1:1")
	t.Setenv("BATON_DIRECTORY", "127.0.0.1:1")
	pretendUp(t, ".baton")
	refused("drain fake/r0/s0")

	t.Setenv("BATON_DIRECTORY", "localhost:2") // the same cluster
	parse(t, "drain", "fake/r0/s0")
}

func TestAFolderMayBeginWithATilde(t *testing.T) {
	for _, dir := range []string{parse(t, "up", "--dir=~/x").Up.Dir, parse(t, "status", "--dir=~/x").Status.Dir} {
		if !filepath.IsAbs(dir) || strings.Contains(dir, "~") {
			t.Errorf("the folder is %s", dir)
		}
	}
}
