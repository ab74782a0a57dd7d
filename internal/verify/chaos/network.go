package chaos

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"fernhollow.example/baton/internal/verify/load"
	"fernhollow.example/baton/transport"
	"fernhollow.example/baton/transport/faulty"
)

// spreadTime is how long every node may take to notice new rules.
const spreadTime = 100 * time.Millisecond

func rulesFile(dir string) string { return filepath.Join(dir, "network.json") }

// Cuttable wraps a node's data plane so that it obeys the cuts of the run whose folder is dir.
// Links are named by process id.
func Cuttable(ctx context.Context, dir string, inner transport.Transport) (transport.Transport, error) {
	t := faulty.New(inner, strconv.Itoa(os.Getpid()))
	return t, t.Follow(ctx, rulesFile(dir))
}

// cut isolates a stage from the whole data plane. It still reaches the directory, and keeps its lease.
func (s *strike) cut(ctx context.Context) error {
	return s.sever(ctx, s.links(faulty.Anyone)...)
}

// cutOneWay makes a stage either mute or deaf.
func (s *strike) cutOneWay(ctx context.Context) error {
	return s.sever(ctx, s.links(faulty.Anyone)[s.random.IntN(2)])
}

// cutFromPeers leaves a stage looking healthy to every gateway, while no other stage can reach it.
func (s *strike) cutFromPeers(ctx context.Context) error {
	var links []faulty.Link
	for _, peer := range s.before.Endpoints {
		links = append(links, s.links(strconv.Itoa(peer.PID))...)
	}
	return s.sever(ctx, links...)
}

// links returns both directions between the victim and a peer.
func (s *strike) links(peer string) []faulty.Link {
	victim := strconv.Itoa(s.victims[0].PID)
	return []faulty.Link{{From: victim, To: peer}, {From: peer, To: victim}}
}

func (s *strike) sever(ctx context.Context, links ...faulty.Link) error {
	s.note(s.victims[0], true)
	defer s.undone()
	if err := (faulty.Rules{Cuts: links}).Save(rulesFile(s.dir)); err != nil {
		return err
	}
	load.Sleep(ctx, holdTime)
	defer load.Sleep(ctx, spreadTime)
	return faulty.Rules{}.Save(rulesFile(s.dir))
}
