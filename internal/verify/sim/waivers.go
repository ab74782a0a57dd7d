package sim

import "fernhollow.example/baton/internal/verify/audit"

// brokenRules are those that known issues break in a few random runs of every 10,000. Scripts and real processes are held to them.
const brokenRules = audit.HealedFaults | audit.ReachedHolders

// unmodelledRules cannot apply here. A simulated client keeps its completion's id with no ticket, so its new request looks like a retry.
const unmodelledRules = audit.FreshStarts
