package chaos

import (
	"math/rand/v2"
	"slices"

	"fernhollow.example/baton/internal/operate/status"
)

// These choose a fault's victims in a cluster where every process serves.

func nobody(status.Report, *rand.Rand) []status.Process { return nil }

// busiestStages draws a stage of the pipeline, and picks the n holders of it with most to lose.
func busiestStages(n int) func(status.Report, *rand.Rand) []status.Process {
	return func(cluster status.Report, r *rand.Rand) []status.Process {
		stage := r.IntN(depth(cluster))
		peers := stagesWhere(cluster, func(p status.Process) bool { return p.Stage == stage })
		slices.SortStableFunc(peers, func(a, b status.Process) int { return b.Live - a.Live })
		return peers[:n]
	}
}

func wholeReplica(cluster status.Report, r *rand.Rand) []status.Process {
	replica := busiestStages(1)(cluster, r)[0].Replica
	return stagesWhere(cluster, func(p status.Process) bool { return p.Replica == replica })
}

func neighbours(cluster status.Report, r *rand.Rand) []status.Process {
	first := r.IntN(depth(cluster) - 1)
	return slices.DeleteFunc(wholeReplica(cluster, r), func(p status.Process) bool { return p.Stage != first && p.Stage != first+1 })
}

func anyGateway(cluster status.Report, r *rand.Rand) []status.Process {
	return []status.Process{cluster.Gateways[r.IntN(len(cluster.Gateways))]}
}

// directoryMember picks the leader two times in three, since its loss is the harder case.
func directoryMember(cluster status.Report, r *rand.Rand) []status.Process {
	leader := r.IntN(3) > 0
	i := slices.IndexFunc(cluster.Directories, func(p status.Process) bool { return p.Leader == leader })
	return []status.Process{cluster.Directories[max(i, 0)]}
}

func stagesWhere(cluster status.Report, wanted func(status.Process) bool) []status.Process {
	return slices.DeleteFunc(slices.Clone(cluster.Endpoints), func(p status.Process) bool { return !wanted(p) })
}

func depth(cluster status.Report) (stages int) {
	for _, p := range cluster.Endpoints {
		stages = max(stages, p.Stage+1)
	}
	return stages
}
