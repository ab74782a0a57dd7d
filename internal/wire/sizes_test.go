package wire

import (
	"encoding/json"
	"runtime"
	"strconv"
	"strings"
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

func TestFieldsAreChargedWhatTheyDecodeTo(t *testing.T) {
	many := func(open, item, end string) model.Fields {
		items := make([]string, 10_000)
		for i := range items {
			items[i] = strings.ReplaceAll(item, "N", strconv.Itoa(i))
		}
		return model.Fields(`{"field":` + open + strings.Join(items, ",") + end + "}")
	}
	for _, fields := range []model.Fields{
		many("{", `"N":1.5`, "}"), many("{", `"pN":{"type":"string","enum":["low","high"]}`, "}"),
		many("[", "{}", "]"), many("[", `{"a":1}`, "]"), many("[", "[]", "]"), many("[", "1", "]"), many(`"`, "text", `"`),
	} {
		before := heapBytes()
		var decoded any
		if err := json.Unmarshal([]byte(fields), &decoded); err != nil {
			t.Fatal(err)
		}
		if taken := heapBytes() - before; DecodedBytes(fields) < taken {
			t.Errorf("%.40s is charged %d bytes, and takes %d", fields, DecodedBytes(fields), taken)
		}
		runtime.KeepAlive(decoded)
	}
}

func heapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
