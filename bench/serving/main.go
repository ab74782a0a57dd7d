// Command serving compares baton with NVIDIA Dynamo and Ray Serve, under one client and the same faults.
// Run it with `make bench-serving`. docs/comparison.md has the method.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "serving:", err)
		os.Exit(1)
	}
}

func run() error {
	if order := os.Getenv(trialVariable); order != "" {
		var t trial
		if err := json.Unmarshal([]byte(order), &t); err != nil {
			return err
		}
		found, err := t.perform()
		if err != nil {
			return err
		}
		return json.NewEncoder(os.Stdout).Encode(found)
	}

	var whichSetups, whichScenes regexp.Regexp
	flag.TextVar(&whichSetups, "setups", regexp.MustCompile(""), "run only the setups that match this `pattern`, such as dynamo")
	flag.TextVar(&whichScenes, "scenes", regexp.MustCompile(""), "run only the scenes that match this `pattern`, such as worker")
	runs := flag.Int("runs", 3, "runs of each scene")
	keep := flag.Bool("keep", false, "keep every trial's logs, and not only those of trials that could not run")
	flag.Parse()

	var trials []trial
	for sceneIndex, scene := range scenes {
		for setupIndex, setup := range setups {
			if whichScenes.MatchString(scene.name) && whichSetups.MatchString(setup.name) {
				for range *runs {
					trials = append(trials, trial{Scene: sceneIndex, Setup: setupIndex})
				}
			}
		}
	}
	if len(trials) == 0 {
		return errors.New("-setups, -scenes and -runs leave nothing to run")
	}
	results, err := runAll(trials, *keep)
	fmt.Print(table(results))
	return err
}
