// Package relay carries renewals to an embedded member, which commits many in one transaction.
//
// A relay holds no state and makes no promise of its own. Each renewal keeps its own guard, and is
// answered only after it has committed, so a relayed lease is exactly as strong as a direct one.
//
// The conversation uses the member's client port. The client sends [Greeting], and then one
// request at a time, each answered by one reply. Numbers are big-endian.
//
//	request: created int64, key length uint16, value length uint16, key, value
//	reply:   verdict byte, revision int64
package relay

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"fernhollow.example/baton/directory/etcd/internal/txn"
)

// Greeting opens a connection. A member tells it from gRPC by the first byte.
const Greeting = "baton relay 1\n"

const (
	offerHeader    = "baton-relay"
	version        = "1"
	checkHeader    = "baton-check"
	batchHeader    = "baton-batch"
	startedHeader  = "baton-started"
	observerHeader = "baton-observer"

	headerBytes  = 12
	maxBodyBytes = 512
	replyBytes   = 9
)

// The verdicts.
const (
	failed byte = iota // not known to have committed
	held
	gone
)

// Offer is the gRPC header by which a member says that it has a relay.
func Offer() metadata.MD { return metadata.Pairs(offerHeader, version) }

// Offered reports whether a gRPC reply came from a member with a relay of this version.
func Offered(header metadata.MD) bool { return slices.Contains(header.Get(offerHeader), version) }

// Started is the header by which a member's status says when its process began.
func Started(at time.Time) metadata.MD {
	return metadata.Pairs(startedHeader, at.Format(time.RFC3339Nano))
}

// StartOf returns that time, or zero for a server that does not say.
func StartOf(header metadata.MD) time.Time {
	at, _ := time.Parse(time.RFC3339Nano, strings.Join(header.Get(startedHeader), ""))
	return at
}

// AsCheck marks the gRPC calls made under a context as small, regular and of no use if late. A member
// does not queue them behind claims and listings.
func AsCheck(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, checkHeader, "1")
}

// IsCheck reports whether the call that a member is handling was marked by [AsCheck].
func IsCheck(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, checkHeader)) > 0
}

// InBatch lets a member commit the transactions made under a context together with others, at one revision.
// An error is then that of them all, so each must be small and valid, and must put a key.
func InBatch(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, batchHeader, "1")
}

// MayBatch reports whether the call that a member is handling was marked by [InBatch].
func MayBatch(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, batchHeader)) > 0
}

// AsObserver marks the gRPC calls made under a context as an operator's, which a member queues apart.
func AsObserver(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, observerHeader, "1")
}

// IsObserver reports whether the call that a member is handling was marked by [AsObserver].
func IsObserver(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, observerHeader)) > 0
}

// Renewal rewrites a heartbeat key, if that is still the one created at a given revision.
type Renewal struct {
	Key     string
	Created int64
	Value   []byte
}

// Reply is the outcome of a renewal that has committed.
type Reply struct {
	Held     bool
	Revision int64
	// Connection counts those of the client, from 1. The members have forgotten nothing between two replies over one.
	Connection int
}

// Txn returns the renewal as a transaction.
func (r Renewal) Txn() *pb.TxnRequest {
	return txn.If(txn.CreatedAt(r.Key, r.Created)).Then(txn.Put(r.Key, r.Value))
}

func (r Renewal) appendTo(frame []byte) []byte {
	frame = binary.BigEndian.AppendUint64(frame, uint64(r.Created))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(r.Key)))
	frame = binary.BigEndian.AppendUint16(frame, uint16(len(r.Value)))
	return append(append(frame, r.Key...), r.Value...)
}

func readRenewal(from io.Reader) (Renewal, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(from, header[:]); err != nil {
		return Renewal{}, err
	}
	created := int64(binary.BigEndian.Uint64(header[:]))
	keyBytes, valueBytes := int(binary.BigEndian.Uint16(header[8:])), int(binary.BigEndian.Uint16(header[10:]))
	if created <= 0 || keyBytes == 0 || keyBytes+valueBytes > maxBodyBytes {
		return Renewal{}, errors.New("malformed renewal")
	}
	body := make([]byte, keyBytes+valueBytes)
	_, err := io.ReadFull(from, body)
	return Renewal{Key: string(body[:keyBytes]), Created: created, Value: body[keyBytes:]}, err
}
