// Jurymodel explores every state of a small model of leases that a jury extends. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

const maxStates = 400_000_000 // about 36 GiB

func main() {
	juries := flag.String("juries", "abc,bcd", "the holder's juries in turn: up to three lists of a to d, or - for an empty one")
	ride := flag.Uint("ride", 0, "ticks in the ride-out time, 3 to 9, or 0 for no limit")
	restarts := flag.String("restarts", "", "the jurors that may exit and get a successor")
	forgettings := flag.Uint("forgettings", 0, "wipes and restores, up to 2")
	remove := flag.Bool("remove", false, "leave each rule out in turn, and expect a violation")
	flag.Parse()
	c := config{ride: uint8(min(*ride, 9)), restarts: parseSet(*restarts), forgettings: uint8(min(*forgettings, 2))}
	for _, jury := range strings.SplitN(*juries, ",", maxTokens) {
		c.juries = append(c.juries, parseSet(jury))
	}
	fmt.Println("jurymodel", strings.Join(os.Args[1:], " "))
	run := func() error { return checkAll(c) }
	if *remove {
		run = removeEach
	}
	if err := run(); err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
}

func parseSet(letters string) (jurors set) {
	for j := range uint8(maxJurors) {
		if strings.ContainsRune(letters, rune('a'+j)) {
			jurors |= only(j)
		}
	}
	return jurors
}

func checkAll(c config) error {
	began := time.Now()
	found, err := explore(&c, kept, maxStates)
	if err != nil {
		return err
	}
	fmt.Printf("%d states, which is all of them, in %v\n", found.states, time.Since(began).Round(time.Second))
	for p := kept + 1; p < promises; p++ {
		if trace := found.traces[p]; trace != nil {
			fmt.Printf("%v is broken:\n", p)
			printTrace(trace)
			err = errors.New("a promise is broken")
		}
	}
	if err == nil {
		fmt.Println("no promise is broken")
	}
	return err
}

func removeEach() error {
	var errs []error
	for _, removal := range removals {
		c := removal.in
		c.without = removal.rule
		found, err := explore(&c, removal.breaks, maxStates)
		trace := found.traces[removal.breaks]
		if trace == nil {
			errs = append(errs, err, fmt.Errorf("no violation with %q", removal.instead))
			continue
		}
		fmt.Printf("\n%s -> %v, in %d moves\n", removal.instead, removal.breaks, len(trace))
		printTrace(trace)
	}
	return errors.Join(errs...)
}

func printTrace(trace []string) {
	for _, line := range trace {
		fmt.Println("    " + line)
	}
}
