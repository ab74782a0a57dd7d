package wire

import (
	"testing"

	"fernhollow.example/baton/internal/base/blocks"
	"fernhollow.example/baton/model"
)

func TestBlocksPassAReservationByAThirdAtMost(t *testing.T) {
	for _, bytes := range []int{256, 2048, 48 << 10} {
		for _, positions := range []int{1, 20, 130, 1000} {
			array, taken := blocks.NewPool(bytes).NewArray(), 0
			for array.Len() < positions {
				block, records := array.Space(1 << 20)
				array.Commit(records)
				taken += len(block)
			}
			spec := model.Spec{Stages: 2, StateBytes: bytes, ActivationBytes: bytes}
			if got := Reservation(spec, 0, positions); got*4/3 < int64(2*taken) {
				t.Errorf("%d positions of %d bytes count as %d, and their state and log take %d", positions, bytes, got, 2*taken)
			}
		}
	}
}
