package main

import (
	"context"
	"runtime"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// message is what protoc would generate for a message with one bytes field.
type message = wrapperspb.BytesValue

// Large fixed windows spare gRPC its flow-control probing.
const grpcWindow = 16 << 20

// One long-lived stream per link carries all the generations.
var flow = grpc.StreamDesc{StreamName: "Flow", ClientStreams: true, ServerStreams: true}

func grpcOpen(address string) grpc.ClientStream {
	conn := must(grpc.NewClient("passthrough:///"+address, grpc.WithNoProxy(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(grpcWindow), grpc.WithStaticConnWindowSize(grpcWindow)))
	return must(conn.NewStream(context.Background(), &flow, "/Stage/Flow"))
}

func grpcSender(out grpc.ClientStream) func(frame []byte) {
	return func(frame []byte) { check(out.SendMsg(&message{Value: frame})) }
}

// grpcRelay serves one hop. It starts once it is given the stream to pass frames on to.
func grpcRelay(handle handler) (address string, next chan<- grpc.ClientStream) {
	successor, desc := make(chan grpc.ClientStream, 1), flow
	desc.Handler = func(_ any, in grpc.ServerStream) error {
		for out := <-successor; ; {
			m := new(message)
			check(in.RecvMsg(m))
			if m.Value = handle(m.GetValue()); m.Value != nil {
				check(out.SendMsg(m))
			}
		}
	}
	server := grpc.NewServer(grpc.NumStreamWorkers(uint32(runtime.GOMAXPROCS(0))),
		grpc.StaticStreamWindowSize(grpcWindow), grpc.StaticConnWindowSize(grpcWindow))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Stage", Streams: []grpc.StreamDesc{desc}}, nil)
	l := listen()
	go func() { check(server.Serve(l)) }()
	return l.Addr().String(), successor
}

func grpcServe(s stageSpec) string {
	out := grpcOpen(s.Next)
	address, next := grpcRelay(s.pacedHandler(grpcSender(out), noFlush))
	next <- out
	return address
}

func grpcDrive(d *driver) {
	for replica := range d.Replicas {
		address, next := grpcRelay(d.turn)
		out := grpcOpen(d.spawnReplica(replica, address))
		d.start(replica, grpcSender(out))
		next <- out
	}
}
