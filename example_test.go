package baton_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"fernhollow.example/baton"
	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/directory/memory"
	"fernhollow.example/baton/model/fake"
)

// Two replicas of a four-stage model serve a request, and a stage crashes in the middle of it.
// In a real cluster each stage is a process, and the directory is etcd.
func Example() {
	ctx := context.Background()
	node := baton.Node{Directory: memory.New(0)}
	m, err := fake.New(fake.Defaults())
	if err != nil {
		panic(err)
	}

	stages := map[string]*baton.Stage{}
	for replica := range 2 {
		for index := range m.Spec().Stages {
			stage, err := baton.StartStage(ctx, baton.StageConfig{Node: node, Model: m, Replica: replica, Stage: index})
			if err != nil {
				panic(err)
			}
			defer stage.Close()
			stages[stage.Name()] = stage
		}
	}
	gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{Node: node, Model: m})
	if err != nil {
		panic(err)
	}
	defer gateway.Close()

	stream, err := gateway.Generate(ctx, baton.Request{Prompt: m.Encode("Hello, world"), MaxTokens: 8})
	if err != nil {
		panic(err)
	}
	victim := stages[stream.Route()[2]]
	var text []byte
	for token, err := range stream.Tokens() {
		if err != nil {
			panic(err)
		}
		if text == nil {
			victim.Close()
		}
		text = m.AppendText(text, token)
	}
	fmt.Printf("%q\n", text)
	// Output: " rokok vakab bajuk jutas nugaf batot sipuf rigum"
}

// A request that could not finish is refused at once.
func ExampleGateway_Generate_refusal() {
	ctx := context.Background()
	m, err := fake.New(fake.Defaults())
	if err != nil {
		panic(err)
	}
	gateway, err := baton.StartGateway(ctx, baton.GatewayConfig{Node: baton.Node{Directory: memory.New(0)}, Model: m})
	if err != nil {
		panic(err)
	}
	defer gateway.Close()

	_, err = gateway.Generate(ctx, baton.Request{Prompt: m.Encode("Anyone there?"), MaxTokens: 8})
	fmt.Println(errors.Is(err, baton.ErrNoLiveStage))
	// Output: true
}

// The main function of a process that runs stage 2, beside `baton directory`. SIGTERM drains it.
func ExampleRunStage() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	m, err := fake.New(fake.Defaults())
	if err != nil {
		panic(err)
	}
	directory, err := etcd.Open(etcd.Config{Endpoints: []string{"127.0.0.1:2379"}})
	if err != nil {
		panic(err)
	}
	defer directory.Close()

	err = baton.RunStage(ctx, baton.StageConfig{Node: baton.Node{Directory: directory}, Model: m, Stage: 2, Replica: baton.AnyFree})
	if err != nil {
		panic(err)
	}
}
