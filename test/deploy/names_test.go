package deploy

import (
	"testing"

	apps "k8s.io/api/apps/v1"
)

// Nodes know members by name, and proxies know gateways so. CoreDNS often caches a name for 30 s.
func TestRolloutsOutlastCachedNames(t *testing.T) {
	waits := map[string]int32{}
	for _, object := range readManifests(t).objects {
		switch object := object.(type) {
		case *apps.Deployment:
			waits[object.Name] = object.Spec.MinReadySeconds
		case *apps.StatefulSet:
			waits[object.Name] = object.Spec.MinReadySeconds
		}
	}
	for _, name := range []string{"baton-directory", "baton-fake-gateway", "baton-llama-gateway"} {
		if waits[name] <= 30 {
			t.Errorf("a rollout of %s waits %d s for each pod", name, waits[name])
		}
	}
}
