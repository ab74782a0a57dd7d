package gguf

import (
	"fmt"
	"strings"

	"fernhollow.example/baton/gguf/internal/native"
)

// cut returns each stage's first layer, and then the number of layers. A token's cost is the weights
// that it reads, so the last stage gives up layers for the head.
func cut(shape *native.Shape, stages int) ([]int, error) {
	layers := shape.Layers
	if stages < 1 || stages > len(layers) {
		return nil, fmt.Errorf("--stages is %d, want 1 to the model's %d layers", stages, len(layers))
	}
	left := shape.HeadCost
	for _, layer := range layers {
		left += layer.Cost
	}
	cuts := make([]int, stages+1)
	cuts[stages] = len(layers)
	for stage, cost := stages-1, shape.HeadCost; stage > 0; stage, cost = stage-1, 0 {
		// It takes one layer, and each further one that brings it nearer to an equal share.
		first, share := cuts[stage+1]-1, left/int64(stage+1)
		for cost += layers[first].Cost; first > stage && cost+layers[first-1].Cost/2 < share; first-- {
			cost += layers[first-1].Cost
		}
		cuts[stage], left = first, left-cost
	}
	return cuts, nil
}

// spell gives each stage's number of layers, as in 17+13.
func spell(cuts []int) string {
	counts := make([]string, len(cuts)-1)
	for stage := range counts {
		counts[stage] = fmt.Sprint(cuts[stage+1] - cuts[stage])
	}
	return strings.Join(counts, "+")
}
