package main

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// load is requests that are sent together.
type load struct {
	streams       int
	prompt, reply int // tokens
	task          task
}

// task is what a reply does with its prompt.
type task int

const (
	continues task = iota // greedily, which makes a small model repeat itself before long
	quotes                // it copies the prompt, which drafts gain most by
	edits                 // it is asked to, in a chat
	invents               // at a temperature of 1, so that drafts are seldom right
)

// race is a load, and the least that baton's speed must be as a multiple of llama.cpp's.
type race struct {
	name string
	load
	stages int     // the peer is llama-server alone for 1, and otherwise has as many RPC workers
	shares bool    // baton runs as `up` does with no flag, and the peer on all the cores
	goal   float64 // or 0 for none
}

var races = []race{
	{name: "server, 1 stream", load: load{1, 32, 128, continues}, stages: 1, goal: 0.9},
	{name: "server, 32 streams", load: load{32, 16, 32, continues}, stages: 1, goal: 0.9},
	{name: "server, a prompt of 2,000", load: load{1, 2000, 1, continues}, stages: 1, goal: 0.8},
	{name: "RPC, 4 stages, 32 streams", load: load{32, 16, 32, continues}, stages: 4, goal: 2},
	{name: "RPC, 2 stages, 1 stream that quotes", load: load{1, 150, 96, quotes}, stages: 2, goal: 2},
	{name: "RPC, 2 stages, 1 stream that edits", load: load{1, 120, 96, edits}, stages: 2},
	{name: "defaults, 1 stream", load: load{1, 32, 128, continues}, stages: 1, shares: true},
	{name: "defaults, 32 streams", load: load{32, 16, 32, continues}, stages: 1, shares: true},
}

var noDrafts = []string{"--drafts", "0"}

type starter func() (*system, error)

func (b *bench) race(ctx context.Context, r race) (result, error) {
	var shape []string
	if !r.shares {
		shape = b.shape(r.stages, 1)
	}
	starters := []starter{
		func() (*system, error) { return b.startBaton(ctx, shape...) },
		func() (*system, error) { return b.startLlama(ctx, r) },
		func() (*system, error) { return b.startBaton(ctx, slices.Concat(shape, noDrafts)...) },
		func() (*system, error) { return b.startLlama(ctx, r, "--spec-type", "ngram-simple") },
	}
	if r.reply == 1 { // there is nothing to guess
		starters = starters[:2]
	}
	speeds, err := b.takeTurns(ctx, r.load, b.Runs, starters, nil)
	if err != nil {
		return result{}, err
	}
	ratio := median(speeds[0]) / median(speeds[1])
	text := fmt.Sprintf("%s / %s = %.2f", spread(speeds[0]), spread(speeds[1]), ratio)
	if len(speeds) > 2 {
		plain := median(speeds[2]) / median(speeds[1])
		text += fmt.Sprintf("; no drafts %s = %.2f; the peer speculating %s", spread(speeds[2]), plain, spread(speeds[3]))
		if r.task == continues { // a reply that has fallen into a loop must not meet the goal for it
			ratio = min(ratio, plain)
		}
	}
	if r.goal > 0 {
		text += fmt.Sprint("; goal ", r.goal)
	}
	return result{text, ratio >= r.goal}, nil
}

// takeTurns gives each system the same new prompts in each run, and returns their tokens a second.
// It fails unless all of baton's give the same bytes. It calls atEnd, if set, before it stops them.
func (b *bench) takeTurns(ctx context.Context, l load, runs int, starters []starter, atEnd func([]*system) error) (speeds [][]float64, err error) {
	warmUp, err := b.prompts.next(load{min(l.streams, 4), min(l.prompt, 100), 8, continues})
	if err != nil {
		return nil, err
	}
	systems, speeds := make([]*system, len(starters)), make([][]float64, len(starters))
	for i, start := range starters {
		if systems[i], err = start(); err != nil {
			return nil, err
		}
		defer systems[i].stop()
		if _, err := systems[i].askAll(ctx, warmUp, nil); err != nil {
			return nil, fmt.Errorf("%s: %w", systems[i].name, err)
		}
	}
	tokens := l.streams * l.reply
	if l.reply == 1 {
		tokens = l.prompt
	}
	for run := range runs {
		requests, err := b.prompts.next(l)
		if err != nil {
			return nil, err
		}
		var want []answer
		for turn := range systems {
			i, began := (run+turn)%len(systems), time.Now()
			s := systems[i]
			answers, err := s.askAll(ctx, requests, nil)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", s.name, err)
			}
			speeds[i] = append(speeds[i], float64(tokens)/time.Since(began).Seconds())
			fmt.Printf("%-13s %7.1f tokens/s, longest pause %.2f s, %d refusals\n", s.name, speeds[i][run], worstPause(answers).Seconds(), refusals(answers))
			switch {
			case s.baton == "":
			case want != nil && !sameText(answers, want):
				return nil, errOtherBytes
			default:
				want = answers
			}
		}
	}
	if atEnd != nil {
		err = atEnd(systems)
	}
	return speeds, err
}
