package tuning

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"time"
)

func TestStagesCountEachOtherInTheCgroupThatLimitsThem(t *testing.T) {
	root := t.TempDir()
	err := os.CopyFS(root, fstest.MapFS{"all/memory.max": {Data: []byte("1000\n")}, "all/one/memory.max": {Data: []byte("max\n")}})
	if err != nil {
		t.Fatal(err)
	}
	file := limitFile(root, "1:cpu:/\n0::/all/one\n", 1000)
	if file != filepath.Join(root, "all/memory.max") {
		t.Fatalf("the limit is said to be in %q", file)
	}
	counts := make(chan int, 16)
	await := func(want int) {
		t.Helper()
		for deadline := time.After(time.Minute); ; {
			select {
			case count := <-counts:
				if count == want {
					return
				}
			case <-deadline:
				t.Fatalf("the first stage never counted %d", want)
			}
		}
	}
	shareByLocks(t.Context(), file, func(members int) { counts <- members })
	others, leave := context.WithCancel(t.Context())
	defer leave()
	for range 4 {
		shareByLocks(others, file, func(int) {})
	}
	await(5)
	leave()
	await(1)
}
