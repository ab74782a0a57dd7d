package main

import (
	"fmt"
	"path/filepath"
	"referee/oracle"
	"referee/testbed"
	"strconv"
)

const batonProgram = "bin/baton"

// fakeModel has one stage, like the peers' workers, and does next to no work.
var fakeModel = oracle.Model{Stages: 1, Work: 1, StateBytes: 32, ActivationBytes: 32}

func baton(tuned bool) setup {
	return setup{
		name:  setupName("baton", tuned),
		start: func(c *cluster) error { return startBaton(c, tuned) },
		drain: terminateWorker,
		expected: func(prompt string, n int) string {
			return oracle.Spell(fakeModel.Generate(oracle.Tokenize(prompt), n))
		},
		worker: "baton stage",
		store:  "baton directory",
		front:  []string{"baton gateway", "baton proxy"},
	}
}

func startBaton(c *cluster, tuned bool) error {
	env := []string{
		"BATON_DIRECTORY=127.0.0.1:2379",
		"BATON_STEP_DELAY=" + tokenDelay.String(),
		"BATON_STAGES=" + strconv.Itoa(fakeModel.Stages),
		"BATON_WORK=" + strconv.Itoa(fakeModel.Work),
		"BATON_STATE_BYTES=" + strconv.Itoa(fakeModel.StateBytes),
		"BATON_ACTIVATION_BYTES=" + strconv.Itoa(fakeModel.ActivationBytes),
	}
	if tuned {
		env = append(env, "BATON_LEASE=15s") // no longer, since a new directory waits one lease before it grants a name
	}
	c.launch("directory", c.cores.back, nil, batonProgram, "directory", "--new-cluster", "--data-dir", filepath.Join(c.dir, "directory"))
	var probes []string
	for i := range workers {
		name, metrics := fmt.Sprint("stage", i), fmt.Sprint("127.0.0.1:", 9000+i)
		c.launch(name, c.cores.back, env, batonProgram, "stage", "--stage=0", "--host", name, "--metrics", metrics)
		probes = append(probes, "http://"+metrics+"/readyz")
	}
	for _, port := range c.ports {
		name := "gateway" + port
		c.launch(name, c.cores.front, env, batonProgram, "gateway", "--host", name, "--http=127.0.0.1:"+port)
		probes = append(probes, "http://127.0.0.1:"+port+"/ready")
	}
	for _, probe := range probes {
		if err := c.await(func() error { _, _, err := testbed.Get(probe, ""); return err }); err != nil {
			return err
		}
	}
	if tuned {
		c.launch("proxy", c.cores.front, nil, append([]string{batonProgram, "proxy", "--http=127.0.0.1:8100"}, c.urls()...)...)
		c.ports = []string{"8100"}
	}
	return nil
}
