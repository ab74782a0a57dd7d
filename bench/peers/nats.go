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

// natsHop is one hop's connection. It subscribes to the hop's subject and publishes to the next one's.
type natsHop struct {
	conn          *nats.Conn
	subject, next string
}

func natsConnect(broker string, replica, stage int) natsHop {
	return natsHop{must(nats.Connect(broker)), hopName(replica, stage), hopName(replica, (stage+1)%(stages+1))}
}

func (h natsHop) send(frame []byte) { check(h.conn.Publish(h.next, frame)) }

func (h natsHop) relay(handle handler) {
	must(h.conn.Subscribe(h.subject, func(m *nats.Msg) {
		if out := handle(m.Data); out != nil {
			h.send(out)
		}
	}))
	check(h.conn.Flush())
}

func natsServe(s stageSpec) string {
	hop := natsConnect(s.Next, s.Replica, s.Stage)
	hop.relay(s.pacedHandler(hop.send, noFlush))
	return s.Next
}

func natsDrive(d *driver) {
	broker := d.spawn("broker", stageSpec{Broker: true})
	for replica := range d.Replicas {
		d.spawnReplica(replica, broker)
		hop := natsConnect(broker, replica, stages)
		hop.relay(d.turn)
		d.start(replica, hop.send)
	}
}
