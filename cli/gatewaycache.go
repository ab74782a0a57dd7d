package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"fernhollow.example/baton/internal/operate/status"
)

// gatewayCache is a file with the gateways' addresses as `status` last saw them, since in an outage
// the directory cannot say where they are. It is only a hint, so its errors are ignored.
type gatewayCache string

func localGatewayCache(dir string) gatewayCache { return gatewayCache(filepath.Join(dir, "gateways")) }

func (f *targetFlags) gatewayCache() gatewayCache {
	if f.isLocal() {
		return localGatewayCache(f.Dir)
	}
	dir, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	cluster := sha256.Sum256(fmt.Append(nil, slices.Sorted(slices.Values(f.Directory)), f.Prefix))
	return gatewayCache(filepath.Join(dir, "baton", fmt.Sprintf("gateways-%x", cluster[:8])))
}

func (c gatewayCache) load() []string {
	text, _ := os.ReadFile(string(c))
	return strings.Fields(string(text))
}

func (c gatewayCache) save(report status.Report) {
	var addresses []string
	for _, gateway := range report.Gateways {
		if gateway.Address != "" {
			addresses = append(addresses, gateway.Address)
		}
	}
	if len(addresses) > 0 && !slices.Equal(addresses, c.load()) {
		_ = os.MkdirAll(filepath.Dir(string(c)), 0o700)
		_ = os.WriteFile(string(c), []byte(strings.Join(addresses, "\n")), 0o600)
	}
}
