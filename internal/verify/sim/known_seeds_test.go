package sim

var knownSeeds = map[uint64]string{}
