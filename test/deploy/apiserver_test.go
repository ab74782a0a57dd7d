package deploy

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// apiServer is a real kube-apiserver on loopback. It has no nodes, so no pod runs.
type apiServer struct{ folder, config string }

func startAPIServer(t *testing.T) apiServer {
	s := newSite(t)
	write := func(name, text string) string {
		path := filepath.Join(s.folder, name)
		check(os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	clients, peers := "http://"+s.address(1, 2379), "http://"+s.address(1, 2380)
	etcd := exec.Command("etcd", "--data-dir", filepath.Join(s.folder, "etcd"), "--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	etcd.Env = []string{} // no proxy
	s.run(etcd)

	key := pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)))})
	keyFile, host := write("accounts.key", string(key)), s.network+"1"
	server := exec.Command("kube-apiserver", "--etcd-servers", clients, "--cert-dir", s.folder,
		"--bind-address", host, "--advertise-address", host, "--secure-port=6443", "--endpoint-reconciler-type=none",
		"--token-auth-file", write("tokens.csv", s.token+",admin,admin,system:masters\n"), "--authorization-mode=RBAC",
		"--service-account-issuer=test", "--service-account-key-file", keyFile, "--service-account-signing-key-file", keyFile,
		"--service-cluster-ip-range=10.96.0.0/24")
	server.Env = []string{}
	s.run(server)

	api := apiServer{s.folder, write("kubeconfig", fmt.Sprintf(`{
		"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://%s:6443", "certificate-authority": "apiserver.crt"}}],
		"users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, host, s.token))}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(500 * time.Millisecond) {
		output, err := api.kubectl("", "get", "service", "kubernetes") // the last thing that it sets up
		if err == nil {
			return api
		}
		if time.Now().After(deadline) {
			t.Fatalf("the API server did not start: %v: %s", err, output)
		}
	}
}

func (a apiServer) kubectl(input string, args ...string) (string, error) {
	command := exec.Command("kubectl", append([]string{"--kubeconfig", a.config, "--warnings-as-errors"}, args...)...)
	command.Env, command.Stdin = []string{"HOME=" + a.folder}, strings.NewReader(input)
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestARealAPIServerTakesTheManifestsAndRefusesMistakes(t *testing.T) {
	api := startAPIServer(t)
	manifests := must(render("-f", exampleValues, "--set", "monitoring.enabled=false")) + sidecar() // it lacks the Prometheus Operator's types
	output, err := api.kubectl(manifests, "apply", "--validate=strict", "-f", "-")
	if want := len(must(decode(manifests))); err != nil || strings.Count(output, " created\n") != want {
		t.Fatalf("want %d objects created, got %v: %s", want, err, output)
	}

	// Only the first of these is a matter of types.
	for _, mistake := range []struct{ right, wrong, complaint string }{
		{"startupProbe", "startupprobe", "unknown field"},
		{"{name: store, emptyDir", "{name: scratch, emptyDir", `Not found: "store"`},
		{`"limits":{"memory":"6Gi"}`, `"limits":{"memory":"1Gi"}`, "less than or equal to memory limit"},
		{"status.podIP", "status.ip", "field label not supported"},
		{"maxSkew: 1", "maxSkew: 0", "must be greater than zero"},
		{"maxReplicas: 40", "maxReplicas: 2", "maxReplicas"},
	} {
		text := strings.Replace(manifests, mistake.right, mistake.wrong, 1)
		output, err := api.kubectl(text, "apply", "--validate=strict", "--dry-run=server", "-f", "-")
		if err == nil || !strings.Contains(output, mistake.complaint) {
			t.Errorf("%q gives %v: %s", mistake.wrong, err, output)
		}
	}
}

// No pod runs, so an install that waits fails. Helm then takes the next try for an upgrade.
func TestOnlyARetriedInstallConfirmsAFirstStartAsAnUpgrade(t *testing.T) {
	api := startAPIServer(t)
	helm := func(args ...string) (string, error) {
		command := exec.Command("helm", append(args, "--kubeconfig", api.config)...)
		command.Env = []string{"HOME=" + api.folder}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for try, step := range []struct {
		flag            string
		fails, confirms bool
	}{{"--wait", true, false}, {"--wait", true, true}, {"--no-hooks", false, true}, {"--wait", true, false}, {"--no-hooks", false, false}} {
		output, err := helm("upgrade", "--install", "baton", chart, "--set", "models.fake.stages=1", "--timeout=1s", step.flag)
		if (err != nil) != step.fails {
			t.Fatalf("try %d gives %v: %s", try, err, output)
		}
		if hooks := must(helm("get", "hooks", "baton")); strings.Contains(hooks, "hook: post-upgrade") != step.confirms {
			t.Errorf("try %d has the hooks %s", try, hooks)
		}
	}
}
