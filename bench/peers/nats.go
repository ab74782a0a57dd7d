package main

import (
	"log"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"
)

// natsBroker starts nats-server with default options and returns its URL.
func natsBroker() string {
	s := must(server.NewServer(&server.Options{Host: loopback, Port: server.RANDOM_PORT}))
	s.Start()
	if !s.ReadyForConnections(10 * time.Second) {
		log.Fatal("nats-server did not start")
	}
	return s.ClientURL()
}

// natsRelay subscribes to one hop's subject and publishes to the next one's.
func natsRelay(broker string, replica, stage int, handle handler) (send func(frame []byte)) {
	conn, next := must(nats.Connect(broker)), hopName(replica, (stage+1)%(stages+1))
	send = func(frame []byte) { check(conn.Publish(next, frame)) }
	must(conn.Subscribe(hopName(replica, stage), func(m *nats.Msg) {
		if out := handle(m.Data); out != nil {
			send(out)
		}
	}))
	check(conn.Flush())
	return send
}

func natsServe(s stageSpec) string {
	natsRelay(s.Next, s.Replica, s.Stage, s.handler())
	return s.Next
}

func natsDrive(d *driver) {
	broker := d.spawn("broker", stageSpec{Broker: true})
	for replica := range replicas {
		d.spawnReplica(replica, broker)
		d.start(replica, natsRelay(broker, replica, stages, d.turn))
	}
}
