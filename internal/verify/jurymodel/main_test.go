package main

import (
	"fmt"
	"testing"
)

// Each size in which a rule is left out must be sound with all rules, or its violation shows nothing.
func TestTheDesignKeepsItsPromises(t *testing.T) {
	t.Parallel()
	done := map[string]bool{}
	for _, removal := range removals {
		if size := fmt.Sprintf("%+v", removal.in); !done[size] {
			done[size] = true
			if err := checkAll(removal.in); err != nil {
				t.Errorf("%s: %v", size, err)
			}
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	t.Parallel()
	if err := removeEach(); err != nil {
		t.Error(err)
	}
}
