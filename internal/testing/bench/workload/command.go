package workload

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// Command is an operation of a scenario, as an ordinary application would describe it.
type Command struct {
	// ID is also the idempotency key.
	ID string
	// Kind identifies the writer.
	Kind Kind
	// Tags has one element per item of the writer.
	Tags         []string
	TicketCount  int64
	PaymentToken string
	RequestedAt  time.Time `json:",omitzero"`
}

// ItemKey identifies one tag of an Item.
type ItemKey struct {
	Prefix string
	Number uint32
}

// GetWriter returns the writer of a scenario's operations of that kind.
func (p *Plan) GetWriter(kind Kind) *Writer { return &p.Writers[kind-KindFirstWriter] }

// drawWriter completes an operation of a scenario.
func (p *Plan) drawWriter(operation Operation) Operation {
	random := p.seedOperation(operation.Worker, operation.Sequence)
	operation.Tickets += uint8(random.drawBelow(maxPurchaseTickets))
	if operation.Kind != KindFirstWriter {
		return operation
	}
	fraction := random.drawFraction()
	for index := range len(p.Scenario.Mix) - 1 {
		if fraction -= p.Writers[index].Share; fraction < 0 {
			break
		}
		operation.Kind++
	}
	return operation
}

// DrawItems appends to keys the tag of each item of the operation's writer.
func (p *Plan) DrawItems(keys []ItemKey, operation Operation) []ItemKey {
	random := splitMix(mixBits(uint64(p.seedOperation(operation.Worker, operation.Sequence))))
	for items := p.GetWriter(operation.Kind).Items; len(items) > 0; {
		first, count := items[0], uint32(1)
		for int(count) < len(items) && items[count].Prefix == first.Prefix {
			count++
		}
		// The numbers are distinct, because count strides fit into the population.
		start, stride := random.drawBelow(first.Population), 1+random.drawBelow(first.Population/count)
		for i := range count {
			keys = append(keys, ItemKey{first.Prefix, (start + i*stride) % first.Population})
		}
		items = items[count:]
	}
	return keys
}

// NewCommand returns the command for an operation of a scenario.
func (p *Plan) NewCommand(operation Operation) Command {
	var draft Draft
	p.InitDraft(&draft, Operation{Worker: operation.Worker, Sequence: operation.Sequence, Kind: KindUnique})
	token := draft.generateToken()
	keys := p.DrawItems(make([]ItemKey, 0, MaxItemCount), operation)
	tags := make([]string, len(keys))
	for i, key := range keys {
		tags[i] = p.formatTag(key)
	}
	return Command{ID: draft.Key, Kind: operation.Kind, Tags: tags, TicketCount: int64(operation.Tickets), PaymentToken: string(token[:])}
}

func (p *Plan) formatTag(key ItemKey) string {
	if key.Prefix == "" {
		return ""
	}
	return string(p.appendTag(make([]byte, 0, 64), key.Prefix, key.Number))
}

// GetCommandTags returns the tags of the command's query item with the given index.
func (p *Plan) GetCommandTags(command Command, index int) []string {
	switch item := &p.GetWriter(command.Kind).Items[index]; {
	case item.Prefix == "":
		return nil
	case item.IsNarrow:
		return []string{command.Tags[index], command.Tags[0]}
	default:
		return command.Tags[index : index+1 : index+1]
	}
}

// GetHistoryEvent returns the event that is stored HistoryCount times before the run.
func (p *Plan) GetHistoryEvent() dcb.Event {
	return dcb.Event{Type: p.ScenarioEventType, Tags: []string{p.formatTag(ItemKey{Prefix: hotShow.Prefix})}, Data: []byte("{}")}
}

// GetInitialTotal returns the total of each of the item's tags when the run starts.
func (p *Plan) GetInitialTotal(item Item) int64 {
	if item.Prefix == hotShow.Prefix || item.Prefix == "" {
		return int64(p.HistoryCount)
	}
	return 0
}

// GetItemCapacity returns the highest total that the item's readers allow.
func (p *Plan) GetItemCapacity(item Item) int64 {
	switch {
	case item.Capacity > 0:
		return item.Capacity
	case item.Capacity == seatCapacity && p.Seats > 0:
		return p.GetInitialTotal(item) + int64(p.Seats)
	default:
		return math.MaxInt64
	}
}

// DigestTotals returns the Facts of a scenario's decision: a hash of the totals of its query items.
func DigestTotals(totals []int64) Facts {
	var digest uint64
	for _, total := range totals {
		digest = mixBits(digest + uint64(total) + 1)
	}
	return Facts{SeatsSold: uint32(digest)}
}

// DecideCommand returns the command's event, or none if it would exceed a capacity.
func (p *Plan) DecideCommand(command Command, totals []int64) []dcb.Event {
	for i, item := range p.GetWriter(command.Kind).GetQueryItems() {
		if totals[i]+command.TicketCount > p.GetItemCapacity(item) {
			return nil
		}
	}
	return []dcb.Event{p.BuildCommandEvent(command, DigestTotals(totals))}
}

// BuildCommandEvent returns the event that the command appends after seeing facts.
func (p *Plan) BuildCommandEvent(command Command, facts Facts) dcb.Event {
	tags := make([]string, 0, min(len(command.Tags), dcb.MaxEventTags))
	for i, item := range p.GetWriter(command.Kind).Items {
		if item.Prefix != "" && !item.IsReadOnly {
			tags = append(tags, command.Tags[i])
		}
	}
	data := appendData(make([]byte, 0, dataBytes), command.ID, uint8(command.TicketCount), facts, command.PaymentToken)
	return dcb.Event{Type: p.ScenarioEventType, Tags: slices.Clip(tags), Quantity: new(command.TicketCount), Data: data}
}
