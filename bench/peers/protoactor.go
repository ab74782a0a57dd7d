package main

import (
	"log/slog"

	"github.com/asynkron/protoactor-go/actor"
	"github.com/asynkron/protoactor-go/remote"
)

func actorSystem() *actor.ActorSystem {
	system := actor.NewActorSystem(actor.WithLoggerFactory(func(*actor.ActorSystem) *slog.Logger {
		return slog.New(slog.DiscardHandler)
	}))
	remote.NewRemote(system, remote.Configure(loopback, 0)).Start()
	return system
}

// actorRelay spawns the named actor of one hop, which tells the next one.
func actorRelay(system *actor.ActorSystem, name string, next *actor.PID, handle handler) {
	must(system.Root.SpawnNamed(actor.PropsFromFunc(func(c actor.Context) {
		if m, ok := c.Message().(*message); ok {
			if m.Value = handle(m.GetValue()); m.Value != nil {
				c.Send(next, m)
			}
		}
	}), name))
}

func actorSender(system *actor.ActorSystem, to *actor.PID) func(frame []byte) {
	return func(frame []byte) { system.Root.Send(to, &message{Value: frame}) }
}

func actorServe(s stageSpec) string {
	system := actorSystem()
	next := actor.NewPID(s.Next, hopName(s.Replica, s.Stage+1))
	actorRelay(system, hopName(s.Replica, s.Stage), next, s.pacedHandler(actorSender(system, next), noFlush))
	return system.Address()
}

func actorDrive(d *driver) {
	system := actorSystem()
	for replica := range d.Replicas {
		first := actor.NewPID(d.spawnReplica(replica, system.Address()), hopName(replica, 0))
		actorRelay(system, hopName(replica, stages), first, d.turn)
		d.start(replica, actorSender(system, first))
	}
}
