package e2e

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"fernhollow.example/baton/directory/etcd"
)

// awaitJuries waits until every lease could outlast the directory. A process serves a moment before that.
func (o observer) awaitJuries() {
	o.t.Helper()
	report := o.status()
	conn, err := grpc.NewClient(report.Directories[0].Address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	must(o.t, err)
	defer conn.Close()
	for _, p := range slices.Concat(report.Endpoints, report.Gateways) {
		beat := etcd.DefaultPrefix + "beats/" + p.Name
		eventually(o.t, func() error {
			reply, err := pb.NewKVClient(conn).Range(o.t.Context(), &pb.RangeRequest{Key: []byte(beat + "#"), RangeEnd: []byte(beat + "$")})
			if err != nil {
				return err
			}
			if len(reply.GetKvs()) != 1 || countJurors(reply.GetKvs()[0].GetValue()) < len(report.Gateways) {
				return fmt.Errorf("the jury of %s lacks a gateway: %v", p.Name, reply.GetKvs())
			}
			if reply.GetKvs()[0].GetVersion() == 1 { // only a renewal shows that its holder has heard of the write
				return fmt.Errorf("%s has not renewed under its jury", p.Name)
			}
			return nil
		})
	}
}

func countJurors(heartbeat []byte) int {
	if fields := strings.Fields(string(heartbeat)); len(fields) == 4 {
		return 1 + strings.Count(fields[3], ",")
	}
	return 0
}
