package deploy

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

const apiKey = "5f1c09e2d7a41be6307c"

// site is the three machines of docs/guides/deploy.md, on loopback addresses of their own. No systemd
// runs here: each unit's command line is started with the environment file.
type site struct {
	t        *testing.T
	folder   string
	network  string // stands for "10.0.0."
	token    string
	client   *http.Client
	settings []string // added to the environment file
	gateways []*os.Process
	units    [3]map[string]*os.Process // by machine and name
}

func newSite(t *testing.T, settings ...string) *site {
	s := &site{t: t, folder: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(256)), settings: settings}
	s.client = http.DefaultClient
	s.units = [3]map[string]*os.Process{{}, {}, {}}
	key := filepath.Join(s.folder, "key")
	must(exec.Command(program, "keygen", key).Output())
	s.token = strings.TrimSpace(string(must(exec.Command(program, "token", "--key", key).Output())))
	check(os.WriteFile(filepath.Join(s.folder, "api-keys"), []byte(apiKey+"\n"), 0o600))
	return s
}

// file returns a shipped file, with this site's addresses and folders.
func (s *site) file(name string) string {
	text := string(must(os.ReadFile(filepath.Join(shipped, name))))
	return strings.NewReplacer("10.0.0.", s.network, "/etc/baton", s.folder, "bind :443", "bind "+s.balancer()).Replace(text)
}

func (s *site) balancer() string { return s.network + "100:8000" }

func (s *site) address(machine, port int) string {
	return fmt.Sprintf("%s%d:%d", s.network, machine, port)
}

// start is "systemctl start" on a machine, from 1 to 3.
func (s *site) start(machine int, unit string) *os.Process {
	_, instance, _ := strings.Cut(unit, "@")
	line := strings.TrimPrefix(s.unitSetting(unit, "ExecStart"), "/usr/local/bin/baton ")
	line = strings.NewReplacer(
		"%i", instance, "${ADDRESS}", fmt.Sprint(s.network, machine), "/var/lib", filepath.Join(s.folder, strconv.Itoa(machine)),
	).Replace(line)
	command := exec.Command(program, strings.Fields(line)...)
	command.Env = s.environment(machine)
	s.units[machine-1][unit] = s.run(command)
	return s.units[machine-1][unit]
}

func (s *site) environment(machine int) []string {
	shared := regexp.MustCompile(`(?m)^\w+=.*$`).FindAllString(s.file("baton.env"), -1)
	return append(append(shared, fmt.Sprint("BATON_HOST=machine", machine)), s.settings...)
}

// unitSetting joins the values of a setting's lines.
func (s *site) unitSetting(unit, setting string) string {
	if name, _, isTemplate := strings.Cut(unit, "@"); isTemplate {
		unit = name + "@"
	}
	var values []string
	for line := range strings.Lines(s.file("systemd/" + unit + ".service")) {
		if value, found := strings.CutPrefix(strings.TrimSpace(line), setting+"="); found {
			values = append(values, value)
		}
	}
	return strings.Join(values, " ")
}

// run starts a process that ends with the test, and shows its output if the test fails.
func (s *site) run(command *exec.Cmd) *os.Process {
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	check(command.Start())
	s.t.Cleanup(func() {
		_ = command.Process.Kill() // it may have ended
		_ = command.Wait()
		if s.t.Failed() {
			s.t.Logf("%v:\n%s", command.Args, output.String())
		}
	})
	return command.Process
}

// startAll starts every unit and the load balancer, and waits until they all serve.
func (s *site) startAll() *site {
	for machine := 1; machine <= 3; machine++ {
		s.start(machine, fmt.Sprint("baton-directory@", machine-1))
		for stage := range 4 {
			s.start(machine, fmt.Sprint("baton-stage@", stage))
		}
		s.gateways = append(s.gateways, s.start(machine, "baton-gateway"))
	}
	confirm := exec.Command(program, "free-names", "--first-start")
	confirm.Env = s.environment(1)
	must(confirm.Output())
	for _, targets := range s.scrapeTargets() {
		for _, target := range targets {
			s.awaitStatus(target, "/readyz", http.StatusOK)
		}
	}
	for machine := 1; machine <= 3; machine++ {
		s.awaitStatus(s.address(machine, 8080), "/ready", http.StatusOK)
	}
	s.makeCertificate()
	config := filepath.Join(s.folder, "haproxy.cfg")
	check(os.WriteFile(config, []byte(s.file("haproxy.cfg")), 0o600))
	s.run(exec.Command("haproxy", "-f", config))
	s.awaitStatus(s.balancer(), "/v1/models", http.StatusUnauthorized)
	return s
}

// makeCertificate gives the load balancer a certificate, and has the client trust it alone.
func (s *site) makeCertificate() {
	host, _, _ := strings.Cut(s.balancer(), ":")
	bundle := must(exec.Command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN=baton", "-addext", "subjectAltName=IP:"+host, "-keyout", "-").Output())
	check(os.WriteFile(filepath.Join(s.folder, "site.pem"), bundle, 0o600))
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(bundle)
	s.client = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}}}
}

func (s *site) url(address, path string) string {
	if address == s.balancer() {
		return "https://" + address + path
	}
	return "http://" + address + path
}

// get returns the status 0 if there is no answer.
func (s *site) get(address, path, token string) (int, string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	defer cancel()
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, s.url(address, path), nil))
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := s.client.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (s *site) awaitStatus(address, path string, want int) {
	s.t.Helper()
	await(s.t, fmt.Sprint(address, path, " gives ", want), func() bool {
		status, _ := s.get(address, path, "")
		return status == want
	})
}

// complete sends a request through the load balancer. The fields come after the prompt, as the SDKs send them.
func (s *site) complete(ctx context.Context, prompt, fields string) (*http.Response, error) {
	body := fmt.Sprintf(`{"model": "fake", "prompt": %q, %s}`, prompt, fields)
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, s.url(s.balancer(), "/v1/completions"), strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+apiKey)
	return s.client.Do(request)
}

// generations returns how many all gateways run.
func (s *site) generations() (total int) {
	for machine := 1; machine <= 3; machine++ {
		total += s.generationsAt(machine)
	}
	return total
}

func (s *site) generationsAt(machine int) int {
	_, metrics := s.get(s.address(machine, 8080), "/metrics", s.token)
	return must(strconv.Atoi(regexp.MustCompile(`(?m)^baton_gateway_generations (\d+)$`).FindStringSubmatch(metrics)[1]))
}

func (s *site) freezeGateways() {
	for _, gateway := range s.gateways {
		check(gateway.Signal(syscall.SIGSTOP))
	}
}
