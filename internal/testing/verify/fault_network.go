package verify

import (
	"context"
	"errors"
	"time"
)

const combinedRoundCount = 6

func (i *injector) healLinksAfter(ctx context.Context, duration time.Duration) error {
	defer i.cluster.HealLinks()
	return errors.Join(i.watchOutage(ctx, nil, duration), ctx.Err())
}

func (i *injector) cutLinks(senders, receivers []int) {
	for _, from := range senders {
		for _, to := range receivers {
			i.cluster.CutLink(from, to)
		}
	}
}

func (i *injector) separateNodes(first, second []int) {
	i.cutLinks(first, second)
	i.cutLinks(second, first)
}

func (i *injector) isolateNode(ctx context.Context, node int, duration time.Duration) error {
	i.cluster.IsolateNode(node)
	defer i.cluster.HealLinks()
	return i.holdOutage(ctx, node, duration)
}

// splitNetwork forms two sides of random sizes, or cuts every link.
func (i *injector) splitNetwork(ctx context.Context, node int, duration time.Duration) error {
	nodes := append(i.shuffleOthers(node), node)
	if size := i.random.IntN(len(nodes)); size == 0 {
		i.cutLinks(nodes, nodes)
	} else {
		i.separateNodes(nodes[:size], nodes[size:])
	}
	return i.healLinksAfter(ctx, duration)
}

// cutOnePair separates two nodes that both still reach all others.
func (i *injector) cutOnePair(ctx context.Context, node int, duration time.Duration) error {
	i.separateNodes([]int{node}, i.shuffleOthers(node)[:1])
	return i.healLinksAfter(ctx, duration)
}

// cutOneDirection discards either all that node sends or all that it receives.
func (i *injector) cutOneDirection(ctx context.Context, node int, duration time.Duration) error {
	senders, receivers := []int{node}, i.shuffleOthers(node)
	if i.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	i.cutLinks(senders, receivers)
	defer i.cluster.HealLinks()
	return i.holdOutage(ctx, node, duration)
}

// combineFaults overlaps random cuts, crashes and pauses without waiting for recovery.
func (i *injector) combineFaults(ctx context.Context, node int, _ time.Duration) error {
	for range combinedRoundCount {
		for _, sender := range i.members {
			i.cutLinks([]int{sender}, i.shuffleOthers(sender)[:i.random.IntN(2)])
		}
		others := i.shuffleOthers(node)
		err := i.cluster.PauseNode(node)
		if i.random.IntN(2) == 0 {
			err = errors.Join(err, i.cluster.RestartNode(others[0]))
		}
		i.sleepUpTo(ctx, maxStepInterval)
		err = errors.Join(err, i.cluster.ResumeNode(node))
		i.sleepUpTo(ctx, maxStepInterval)
		i.cluster.HealLinks()
		if err != nil {
			return err
		}
		node = others[i.random.IntN(len(others))]
	}
	return nil
}
