package main

import (
	"fmt"
	"path/filepath"
	"referee/testbed"
	"strings"
)

const dynamoPython = "bin/.serving/dynamo/bin/python"

func dynamo(tuned bool) setup {
	return setup{
		name:   setupName("dynamo", tuned),
		start:  func(c *cluster) error { return startDynamo(c, tuned) },
		drain:  terminateWorker,
		worker: "dynamo.mocker",
		store:  "bin/etcd",
		front:  []string{"dynamo.frontend"},
	}
}

func startDynamo(c *cluster, tuned bool) error {
	env := []string{
		"DYN_MIGRATION_LIMIT=3",
		// It is to look for no model hub, cloud, GPU or network card.
		"HF_HUB_OFFLINE=1", "HF_HUB_DISABLE_TELEMETRY=1", "DO_NOT_TRACK=1", "AWS_EC2_METADATA_DISABLED=true",
		"CUDA_VISIBLE_DEVICES=", "ETCD_ENDPOINTS=http://127.0.0.1:2379", "DYN_HTTP_HOST=127.0.0.1",
		"DYN_TCP_RPC_HOST=127.0.0.1", "DYN_TCP_RESPONSE_STREAM_HOST=127.0.0.1", "DYN_EVENT_PLANE_HOST=127.0.0.1",
		"DYN_EVENT_PLANE=zmq", // the front end's default, which needs no NATS
	}
	if tuned {
		env = append(env,
			"DYN_HTTP_BACKEND_STREAM_TIMEOUT_SECS=1", // the least; without it, no stream leaves a frozen worker
			"DYN_TCP_REQUEST_TIMEOUT=1",
			"ETCD_LEASE_TTL=600",
			"DYN_RUNTIME_INHIBITED_DURATION_SECS=600", // a failed worker is avoided until its lease ends
			"DYN_LOG=warn",
		)
	}
	model := filepath.Join(c.dir, "model")
	if _, err := testbed.Tool("", dynamoPython, "bench/serving/dynamo_model.py", model, fmt.Sprint(tokenDelay.Seconds())); err != nil {
		return err
	}
	c.launch("etcd", c.cores.back, nil, "bin/.serving/etcd/bin/etcd", "--data-dir", filepath.Join(c.dir, "etcd"))
	for i := range workers {
		// The engine has room for every stream, as the others' have.
		c.launch(fmt.Sprint("worker", i), c.cores.back, env, dynamoPython, "-m", "dynamo.mocker",
			"--model-path", model, "--model-name=fake", "--planner-profile-data", filepath.Join(model, "pace.npz"),
			"--kv-bytes-per-token=32", "--max-num-seqs=16384", "--max-num-batched-tokens=1000000", "--num-gpu-blocks-override=200000")
	}
	for _, port := range c.ports {
		c.launch("frontend"+port, c.cores.front, env, dynamoPython, "-m", "dynamo.frontend", "--http-port", port)
	}
	return c.await(func() error {
		for _, url := range c.urls() {
			health, _, err := testbed.Get(url+"/health", "")
			if err != nil {
				return err
			}
			if strings.Count(health, `"endpoint":"generate"`) < workers {
				return fmt.Errorf("some workers are missing: %s", health)
			}
		}
		return nil
	})
}
