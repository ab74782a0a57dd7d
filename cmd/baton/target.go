package main

import (
	"log/slog"

	"fernhollow.example/baton/directory/etcd"
	"fernhollow.example/baton/internal/cluster"
)

// localFlags find a cluster that `up` is running.
type localFlags struct {
	Dir string `default:".baton" help:"The --dir of the cluster's \"baton up\"."`
}

func (f *localFlags) cluster() cluster.Remote { return cluster.Remote{Dir: f.Dir} }

// targetFlags find any cluster: through --directory if that is given, and otherwise through --dir.
type targetFlags struct {
	localFlags
	directoryFlags `group:"directory"`
	keyFlag        `group:"directory"`
}

func (f *targetFlags) isLocal() bool { return len(f.Directory) == 0 }

// connect opens the directory for a command whose only output is its answer.
func (f *targetFlags) connect() (*etcd.Directory, error) {
	return f.open(f.keyFlag, 0, slog.New(slog.DiscardHandler))
}
