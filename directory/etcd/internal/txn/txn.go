// Package txn builds etcd transactions and reads their replies.
package txn

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Op is one operation of a transaction.
type Op = *pb.RequestOp

// Builder is a transaction that has only its guards.
type Builder []*pb.Compare

// If starts a transaction. With no guards, it always succeeds.
func If(guards ...*pb.Compare) Builder { return guards }

// Then finishes a transaction with what it does if all guards hold.
func (b Builder) Then(ops ...Op) *pb.TxnRequest { return &pb.TxnRequest{Compare: b, Success: ops} }

// Else sets what a transaction does if a guard fails.
func Else(request *pb.TxnRequest, ops ...Op) *pb.TxnRequest {
	request.Failure = ops
	return request
}

// CreatedAt holds if the key exists and was created at the revision.
func CreatedAt(key string, revision int64) *pb.Compare {
	return &pb.Compare{
		Key: []byte(key), Target: pb.Compare_CREATE,
		TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision},
	}
}

// WrittenAt holds if the key was last written at the revision. Zero stands for a missing key.
func WrittenAt(key string, revision int64) *pb.Compare {
	return &pb.Compare{
		Key: []byte(key), Target: pb.Compare_MOD,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

// Missing holds if the key does not exist.
func Missing(key string) *pb.Compare { return WrittenAt(key, 0) }

// Exists holds if the key does.
func Exists(key string) *pb.Compare {
	guard := Missing(key)
	guard.Result = pb.Compare_NOT_EQUAL
	return guard
}

// Equals holds if the key exists and has the value.
func Equals(key string, value []byte) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: value}}
}

// Put writes a key.
func Put(key string, value []byte) Op {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// Get reads a key.
func Get(key string) Op { return get(&pb.RangeRequest{Key: []byte(key)}) }

// GetAll reads the keys with a prefix, in order.
func GetAll(prefix string) Op { return GetOlder(prefix, 0) }

// GetKeys is GetAll without the values.
func GetKeys(prefix string) Op {
	return get(&pb.RangeRequest{Key: []byte(prefix), RangeEnd: End(prefix), KeysOnly: true})
}

// GetOlder reads the keys with a prefix that were last written at the revision or before.
func GetOlder(prefix string, revision int64) Op {
	return get(&pb.RangeRequest{Key: []byte(prefix), RangeEnd: End(prefix), MaxModRevision: revision})
}

// CountOutside counts the keys that lack a prefix, for [Counted].
func CountOutside(prefix string) []Op {
	edge := []byte{0} // the first key there can be, and as an end, no end
	return []Op{
		get(&pb.RangeRequest{Key: edge, RangeEnd: []byte(prefix), CountOnly: true}),
		get(&pb.RangeRequest{Key: End(prefix), RangeEnd: edge, CountOnly: true}),
	}
}

// Counted returns how many keys all of a transaction's reads found.
func Counted(response *pb.TxnResponse) (keys int64) {
	for _, one := range response.Responses {
		keys += one.GetResponseRange().GetCount()
	}
	return keys
}

func get(request *pb.RangeRequest) Op {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

// Delete removes a key.
func Delete(key string) Op { return remove(&pb.DeleteRangeRequest{Key: []byte(key)}) }

// DeleteAll removes the keys with a prefix.
func DeleteAll(prefix string) Op {
	return remove(&pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: End(prefix)})
}

func remove(request *pb.DeleteRangeRequest) Op {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// Nest makes a transaction one operation of another.
func Nest(request *pb.TxnRequest) Op {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// Writes returns the keys that either branch of a transaction writes. It reports false if the transaction
// tests or deletes a range of keys, or has another inside it.
func Writes(request *pb.TxnRequest) (keys []string, plain bool) {
	for _, op := range slices.Concat(request.Success, request.Failure) {
		switch put, remove := op.GetRequestPut(), op.GetRequestDeleteRange(); {
		case put != nil:
			keys = append(keys, string(put.Key))
		case remove != nil && len(remove.RangeEnd) == 0:
			keys = append(keys, string(remove.Key))
		case op.GetRequestRange() == nil:
			return nil, false
		}
	}
	return keys, !slices.ContainsFunc(request.Compare, func(guard *pb.Compare) bool { return len(guard.RangeEnd) > 0 })
}

// IsGlance reports whether a transaction only reads single keys.
func IsGlance(request *pb.TxnRequest) bool {
	isMore := func(op Op) bool { return op.GetRequestRange() == nil || len(op.GetRequestRange().RangeEnd) > 0 }
	return !slices.ContainsFunc(request.Success, isMore) && !slices.ContainsFunc(request.Failure, isMore)
}

// End returns the first key after all that have a prefix.
func End(prefix string) []byte {
	for end := []byte(prefix); len(end) > 0; end = end[:len(end)-1] {
		if end[len(end)-1]++; end[len(end)-1] != 0 {
			return end
		}
	}
	return []byte{0}
}

// All returns what the i-th operation read.
func All(response *pb.TxnResponse, i int) []*mvccpb.KeyValue {
	return response.Responses[i].GetResponseRange().GetKvs()
}

// One returns the key that the i-th operation read, or nil.
func One(response *pb.TxnResponse, i int) *mvccpb.KeyValue {
	if found := All(response, i); len(found) > 0 {
		return found[0]
	}
	return nil
}
