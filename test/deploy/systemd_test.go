package deploy

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

func TestSystemdAcceptsTheUnits(t *testing.T) {
	verify := func(edit *strings.Replacer) string {
		folder := t.TempDir()
		for _, file := range must(filepath.Glob(filepath.Join(shipped, "systemd/*"))) {
			text := strings.ReplaceAll(edit.Replace(string(must(os.ReadFile(file)))), "/usr/local/bin/baton", program)
			check(os.WriteFile(filepath.Join(folder, filepath.Base(file)), []byte(text), 0o644))
		}
		command := exec.Command("systemd-analyze", "verify", "--man=no", "baton-gateway.service", "baton-stage@0.service", "baton-directory@0.service")
		command.Dir, command.Env = folder, append(os.Environ(), "SYSTEMD_UNIT_PATH="+folder+":")
		output, err := command.CombinedOutput()
		if err != nil || strings.Contains(string(output), "baton-") { // it may also speak of this machine's own units
			return fmt.Sprintf("%v: %s", err, output)
		}
		return ""
	}
	if complaint := verify(strings.NewReplacer()); complaint != "" {
		t.Error(complaint)
	}
	if verify(strings.NewReplacer("Before=", "Befor=")) == "" {
		t.Error("a misspelt setting passed")
	}
}

// startsAfter reports whether the units' files order one after another.
func (s *site) startsAfter(unit, other string) bool {
	lists := func(unit, setting, other string) bool {
		return slices.Contains(strings.Fields(s.unitSetting(unit, setting)), other+".service")
	}
	return lists(unit, "After", other) || lists(other, "Before", unit)
}

func TestAMachineStopsItsGatewayFirstAndItsMemberLast(t *testing.T) {
	s := newSite(t)
	for member := range 5 {
		order := []string{"baton-gateway", "baton-stage@2", fmt.Sprint("baton-directory@", member)}
		if !s.startsAfter(order[0], order[1]) || !s.startsAfter(order[1], order[2]) || !s.startsAfter(order[0], order[2]) {
			t.Errorf("nothing makes the order %v", order)
		}
	}
}

// shutDown stops a machine's units as systemd does: each as soon as those that start after it have ended.
func (s *site) shutDown(machine int) {
	units, ended := s.units[machine-1], map[string]chan struct{}{}
	for unit := range units {
		ended[unit] = make(chan struct{})
	}
	var stopping sync.WaitGroup
	for unit, process := range units {
		stopping.Go(func() {
			defer close(ended[unit])
			for other := range units {
				if s.startsAfter(other, unit) {
					<-ended[other]
				}
			}
			if line := s.unitSetting(unit, "ExecStop"); line != "" {
				command := exec.Command("sh", "-c", strings.NewReplacer("$$", "$", "/usr/local/bin/baton", program).Replace(line))
				command.Env = append(s.environment(machine), fmt.Sprint("MAINPID=", process.Pid))
				check(command.Run())
			}
			check(process.Signal(syscall.SIGTERM))
			must(process.Wait())
		})
	}
	stopping.Wait()
}

// Only the third machine has a stream, so the other two are ready to go long before it ends.
func TestStoppingAllMachinesLetsAStreamFinish(t *testing.T) {
	s := newSite(t, "BATON_STEP_DELAY=10ms").startAll()
	body := strings.NewReader(`{"model": "fake", "prompt": "hello", "max_tokens": 300, "stream": true}`)
	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+s.address(3, 8080)+"/v1/completions", body))
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := http.DefaultClient.Do(request)
	check(err)
	defer response.Body.Close()
	stream := bufio.NewReader(response.Body)
	must(stream.ReadString('\n'))

	var machines sync.WaitGroup
	for machine := 1; machine <= 3; machine++ {
		machines.Go(func() { s.shutDown(machine) })
	}
	rest, err := io.ReadAll(stream)
	machines.Wait()
	if text := string(rest); err != nil || !strings.Contains(text, `"finish_reason":"length"`) {
		t.Errorf("the stream ended with %v, after %s", err, text[max(len(text)-400, 0):])
	}
}

func TestTheGatewaysUnitMayWriteWhatTheGuidesNeed(t *testing.T) {
	s := newSite(t)
	guide := must(os.ReadFile(filepath.Join(shipped, "../docs/guides/usage.md")))
	usage := string(regexp.MustCompile(`--usage /var/lib/(\S+)`).FindSubmatch(guide)[1])
	if !slices.Contains(strings.Fields(s.unitSetting("baton-gateway", "StateDirectory")), usage) {
		t.Errorf("/var/lib/%s is read-only", usage)
	}
	if s.unitSetting("baton-gateway", "PrivateTmp") != "yes" && !strings.Contains(s.unitSetting("baton-gateway", "ReadWritePaths"), "/var/tmp") {
		t.Error("an engine has no temporary folder")
	}
}
