package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestTraceNamesADamagedFileThatOnlyAGatewayCanRead(t *testing.T) {
	r := newRig(t, shape{gatewayFlags: calm})
	trace := []string{"trace", "order-17", "--directory", r.cluster.Endpoints()[0]}
	completeAs(t, r.cluster.URLs()[0], "order-17")
	var files []string
	eventually(t, func() error {
		succeeds(t, trace...)
		if files, _ = filepath.Glob(filepath.Join(r.dir, "history", "*.jsonl.gz")); len(files) != 1 {
			return fmt.Errorf("the history has %v", files)
		}
		return nil
	})
	r.run("drain", "gateway/0") // so that all of it is written
	must(t, os.WriteFile(files[0], []byte("this is not what was written"), 0o600))
	r.start("gateway/0")
	fails(t, files[0]+" is damaged", trace...)
}
