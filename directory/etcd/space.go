package etcd

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// defaultQuota is etcd's own default. Before version 3.6, etcd does not say what its quota is.
	defaultQuota = 2 << 30
	// nearlyFull is the share of its quota from which a store is short of room.
	nearlyFull = 0.9
)

// ErrFull means that etcd has reached its quota, and takes no writes until room is made.
var ErrFull = errors.New("the directory is full (etcd's NOSPACE alarm), so it takes no writes")

func hasSpaceAlarm(status *pb.StatusResponse) bool {
	return slices.ContainsFunc(status.GetErrors(), func(text string) bool {
		return strings.Contains(text, pb.AlarmType_NOSPACE.String())
	})
}

// shareInUse is how much of a member's quota its keys and their history take. It is negative if there is no quota.
func shareInUse(status *pb.StatusResponse) float64 {
	return float64(status.GetDbSizeInUse()) / float64(cmp.Or(status.GetDbSizeQuota(), defaultQuota))
}

// isNearlyFull is false if etcd does not state its quota.
func isNearlyFull(status *pb.StatusResponse) bool {
	return status.DbSizeQuota > 0 && shareInUse(status) >= nearlyFull
}

// hasFreePages reports whether a member's file would shrink by a tenth at least.
func hasFreePages(status *pb.StatusResponse) bool {
	return float64(status.DbSizeInUse) < nearlyFull*float64(status.DbSize)
}
