package workload

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"strconv"

	"github.com/wildgate/tagstore/dcb"
)

// EventType is the type of every event of a run, except in a scenario.
const EventType = "TicketsPurchased"

// The indexes of a purchase's query items. PromoItem is absent without a promo code.
const (
	ShowItem = iota
	CustomerItem
	PromoItem
	MaxItemCount
)

// Event data is JSON with fixed offsets. "seen" holds the Facts on which the
// decision rested, which lets the checker verify the condition from the log.
const (
	dataBytes  = 200
	idBytes    = 6
	factsBytes = 7
	tokenBytes = dataBytes / 2

	keyField     = `{"purchase":"`
	ticketsField = `","tickets":`
	factsField   = `,"seen":"`
	tokenField   = `","token":"`
	dataSuffix   = `","channel":"web-app"}`

	idOffset    = len(keyField) + RunIDLength
	factsOffset = idOffset + 2*idBytes + len(ticketsField) + 1 + len(factsField)
)

const showPrefix = "show:"

var eventTypes = []string{EventType}

// ErrCorruptEvent reports an event that names the run but that no operation
// of the run produces.
var ErrCorruptEvent = errors.New("type, tags, quantity or data differ from those of the operation")

// Draft holds an operation's key and tags. It is constant once initialized.
type Draft struct {
	Operation
	// Key is the idempotency key.
	Key string

	tokenSeed    splitMix
	tagCount     int
	tags         [MaxItemCount]string
	customerTags [2]string
}

// EventBuffer backs the event of one attempt.
type EventBuffer struct {
	events   [1]dcb.Event
	quantity int64
	data     [dataBytes]byte
}

func (p *Plan) appendTag(buffer []byte, prefix string, number uint32) []byte {
	buffer = append(append(append(buffer, prefix...), p.RunID...), '-')
	return strconv.AppendUint(buffer, uint64(number), 10)
}

// InitDraft fills draft for operation. All names are slices of one string.
func (p *Plan) InitDraft(draft *Draft, operation Operation) {
	const uniquePrefix = "unique:"
	var id [idBytes]byte
	binary.BigEndian.PutUint16(id[:], operation.Worker)
	binary.BigEndian.PutUint32(id[2:], operation.Sequence)
	buffer := append(append(make([]byte, 0, 128), uniquePrefix...), p.RunID...)
	buffer = hex.AppendEncode(buffer, id[:])
	keyEnd := len(buffer)
	ends := make([]int, 0, MaxItemCount)
	if operation.Kind != KindUnique {
		buffer = p.appendTag(buffer, showPrefix, operation.Show)
		ends = append(ends, len(buffer))
	}
	if operation.Kind.IsPurchase() {
		buffer = p.appendTag(buffer, "customer:", operation.Customer)
		ends = append(ends, len(buffer))
	}
	if operation.Promo != 0 {
		buffer = p.appendTag(buffer, "promo:", uint32(operation.Promo))
		ends = append(ends, len(buffer))
	}
	names := string(buffer)
	draft.Operation, draft.Key = operation, names[len(uniquePrefix):keyEnd]
	draft.tokenSeed = ^p.seedOperation(operation.Worker, operation.Sequence)
	draft.tags[0], draft.tagCount = names[:keyEnd], max(len(ends), 1)
	start := keyEnd
	for i, end := range ends {
		draft.tags[i], start = names[start:end], end
	}
	draft.customerTags = [...]string{draft.tags[CustomerItem], draft.tags[ShowItem]}
}

// GetItemTags returns the tags of a query item, the most selective one first.
func (d *Draft) GetItemTags(item int) []string {
	if item == CustomerItem {
		return d.customerTags[:]
	}
	return d.tags[item : item+1 : item+1]
}

// BuildQuery returns the operation's query, which refers to the draft and to items.
func (d *Draft) BuildQuery(items *[MaxItemCount]dcb.QueryItem) dcb.Query {
	for i := range d.tagCount {
		items[i] = dcb.QueryItem{Types: eventTypes, Tags: d.GetItemTags(i)}
	}
	return dcb.Query{Items: items[:d.tagCount]}
}

// BuildEvents returns the single event that the operation appends after
// seeing facts. It refers to the draft and to buffer.
func (d *Draft) BuildEvents(buffer *EventBuffer, facts Facts) []dcb.Event {
	buffer.quantity = int64(d.Tickets)
	buffer.events[0] = dcb.Event{
		Type: EventType, Tags: d.getEventTags(facts), Quantity: &buffer.quantity,
		Data: d.appendData(buffer.data[:0], facts),
	}
	return buffer.events[:]
}

func (d *Draft) getEventTags(facts Facts) []string {
	if d.UsesPromo(facts) {
		return d.tags[:]
	}
	return slices.Clip(d.tags[:min(d.tagCount, PromoItem)])
}

func (d *Draft) appendData(data []byte, facts Facts) []byte {
	token := d.generateToken()
	return appendData(data, d.Key, d.Tickets, facts, token[:])
}

// generateToken returns the random half of the event's data.
func (d *Draft) generateToken() (token [tokenBytes]byte) {
	const entropyBytes = tokenBytes * 3 / 4
	var entropy [entropyBytes + 8]byte
	random := d.tokenSeed
	for i := 0; i < entropyBytes; i += 8 {
		binary.LittleEndian.PutUint64(entropy[i:], random.drawBits())
	}
	base64.RawURLEncoding.Encode(token[:], entropy[:entropyBytes])
	return token
}

func appendData[Token string | []byte](data []byte, key string, tickets uint8, facts Facts, token Token) []byte {
	var seen [factsBytes]byte
	binary.BigEndian.PutUint32(seen[:], facts.SeatsSold)
	binary.BigEndian.PutUint16(seen[4:], facts.PromoUses)
	seen[6] = facts.CustomerTickets
	data = append(append(data, keyField...), key...)
	data = append(append(data, ticketsField...), '0'+tickets)
	data = hex.AppendEncode(append(data, factsField...), seen[:])
	data = append(append(data, tokenField...), token...)
	return append(data, dataSuffix...)
}

// ParseEvent returns the operation that appended event and the facts that it
// saw, after comparing every byte with what that operation produces. It
// returns the zero Operation for an event that does not belong to the run.
func (p *Plan) ParseEvent(event *dcb.Event) (Operation, Facts, error) {
	data := event.Data
	if len(data) < idOffset || string(data[len(keyField):idOffset]) != p.RunID {
		return Operation{}, Facts{}, nil
	}
	if len(data) != dataBytes {
		return Operation{}, Facts{}, ErrCorruptEvent
	}
	var id [idBytes]byte
	var seen [factsBytes]byte
	_, idErr := hex.Decode(id[:], data[idOffset:][:2*idBytes])
	_, factsErr := hex.Decode(seen[:], data[factsOffset:][:2*factsBytes])
	worker := binary.BigEndian.Uint16(id[:])
	if idErr != nil || factsErr != nil || int(worker) >= len(p.Sources) {
		return Operation{}, Facts{}, ErrCorruptEvent
	}
	facts := Facts{SeatsSold: binary.BigEndian.Uint32(seen[:]), PromoUses: binary.BigEndian.Uint16(seen[4:]), CustomerTickets: seen[6]}
	operation := p.GetOperation(worker, binary.BigEndian.Uint32(id[2:]))
	if !p.producesEvent(operation, facts, event) {
		return Operation{}, Facts{}, ErrCorruptEvent
	}
	return operation, facts, nil
}

func (p *Plan) producesEvent(operation Operation, facts Facts, event *dcb.Event) bool {
	var expected dcb.Event
	if p.Scenario != nil {
		expected = p.BuildCommandEvent(p.NewCommand(operation), facts)
	} else {
		var draft Draft
		p.InitDraft(&draft, operation)
		expected = draft.BuildEvents(new(EventBuffer), facts)[0]
	}
	return event.Type == expected.Type && len(event.Tags) == len(expected.Tags) && dcb.QueryItem{Tags: expected.Tags}.Matches(event) &&
		event.GetQuantity() == expected.GetQuantity() && bytes.Equal(event.Data, expected.Data)
}

// GetIncrement returns what a matching event adds to the total of a query item.
func GetIncrement(item int, event *dcb.Event) uint32 {
	if item == PromoItem {
		return 1
	}
	return uint32(event.GetQuantity())
}

// NewFacts converts the totals of the query items, given in query order.
func NewFacts(totals [MaxItemCount]uint32) Facts {
	return Facts{SeatsSold: totals[ShowItem], CustomerTickets: uint8(totals[CustomerItem]), PromoUses: uint16(totals[PromoItem])}
}
