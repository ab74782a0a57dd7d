package scenes

import "time"

// The longest come first, so that a run ends as soon as it can.
var scenes = []struct {
	name   string
	script func(*scene)
}{
	{"heavy", heavyContexts},
	{"outages", outages},
	{"gateways", gatewayLosses},
	{"cuts", cuts},
	{"long", longContext},
	{"losses", losses},
	{"resets", resets},
	{"mayhem", mayhem},
	{"unlucky", unlucky},
	{"smooth", smooth},
	{"crowded", crowded},
	{"disks", disks},
	{"full", fullMemory},
	{"up", up},
	{"upgrade", upgrade},
	{"balanced", balanced},
	{"rolling", rolling},
	{"keys", keyChanges},
	{"restless", restless},
}

func sceneNames() (names []string) {
	for _, s := range scenes {
		names = append(names, s.name)
	}
	return names
}

const (
	briefly   = 500 * time.Millisecond
	pastLease = 3 * time.Second
	tooLong   = 6 * time.Second // to wait out, under the 5 s promise
)

// open starts the usual cluster under the usual load.
func (s *scene) open(replicas int) {
	s.prepare(6000, 20000)
	s.deploy(s.baton, replicas)
	s.load(32)
}

func one(n *node) []*node { return []*node{n} }
