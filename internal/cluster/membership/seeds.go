package membership

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file paces the requests of nodes without a map to their seeds. Thousands
// of nodes may start at once with the same few seeds.

const (
	// While no seed answers, the interval between polls grows by
	// seedBackoffFactor from minDiscoveryInterval to maxSeedPollInterval.
	seedBackoffFactor   = 3
	maxSeedPollInterval = 8 * time.Second
	// minSeedDuration is how long a node stays with one seed. Each further seed costs two connections.
	minSeedDuration = 500 * time.Millisecond
	// A seed schedules the next polls of its clients seedPollSpacing apart, up to maxRetryDelay ahead.
	seedPollSpacing = 5 * time.Millisecond
	maxRetryDelay   = 15 * time.Second
)

type seedPolls struct {
	// seedIndex selects the seed of the next poll. It starts at random, and advances at nextSeedAt.
	seedIndex                   int
	dueAt, interval, nextSeedAt time.Duration
	// reservedUntil is the latest poll that this node has scheduled as a seed.
	reservedUntil time.Duration
}

func (a *Agent) pollSeedIfDue() {
	polls, now := &a.seedPolls, a.env.Now()
	if a.clusterMap != nil || a.awaitingSequencer || now < polls.dueAt {
		return
	}
	polls.interval = min(max(seedBackoffFactor*polls.interval, minDiscoveryInterval), maxSeedPollInterval)
	polls.dueAt = now + a.addJitter(polls.interval)
	if len(a.config.Seeds) == 0 {
		return
	}
	if now >= polls.nextSeedAt {
		polls.seedIndex, polls.nextSeedAt = (polls.seedIndex+1)%len(a.config.Seeds), now+minSeedDuration
	}
	a.sendDiscover(a.config.Seeds[polls.seedIndex%len(a.config.Seeds)], false)
}

// addJitter returns a random duration between half of interval and interval.
func (a *Agent) addJitter(interval time.Duration) time.Duration {
	return interval - time.Duration(a.env.Random().Int64N(int64(interval/2)+1))
}

// delaySeedPolls lets a seed that answers set the pace, instead of the backoff.
func (a *Agent) delaySeedPolls(reply *protocol.DiscoverReply) {
	polls := &a.seedPolls
	polls.interval = min(polls.interval, maxDiscoveryInterval/seedBackoffFactor)
	polls.dueAt = max(polls.dueAt, a.env.Now()+a.addJitter(time.Duration(reply.RetryDelayMilliseconds)*time.Millisecond))
}

// reserveSeedPoll returns the delay before this node has capacity for another poll.
func (a *Agent) reserveSeedPoll() time.Duration {
	now := a.env.Now()
	delay := min(max(a.seedPolls.reservedUntil-now, 0)+seedPollSpacing, maxRetryDelay)
	a.seedPolls.reservedUntil = now + delay
	return delay
}
