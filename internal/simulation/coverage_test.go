package simulation

var requiredCounters = map[uint64][]string{}
