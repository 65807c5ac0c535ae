package gateway

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

// newAppendOperation translates a public request into a record and a commit
// request. It runs outside the state machine.
func (l lane) newAppendOperation(hasher protocol.Hasher, call backend.AppendCall) *appendOperation {
	request := call.Request
	a := &appendOperation{call: call, hasGeneratedKey: request.IdempotencyKey == ""}
	key := request.IdempotencyKey
	if a.hasGeneratedKey {
		key = l.gateway.keys.GenerateKey()
	}
	names := fingerprinter{hasher: hasher, buffer: a.inline.names[:0]}
	a.commit = protocol.CommitRequest{
		Key:           hasher.HashKey(key),
		FenceToken:    request.FenceToken,
		CallID:        request.CallID,
		CallScope:     request.CallScope,
		IsProvisional: request.IsProvisional,
		Writer:        protocol.Writer{Token: call.Caller.ID},
		Events:        summarizeEvents(a.inline.events[:0], &names, request.Events),
		Guards:        buildGuards(&names, request),
	}
	if a.skipsWrite = len(request.Events) == 0; a.skipsWrite {
		a.commit.IsFence = !a.hasGeneratedKey
	} else {
		a.encodeRecord(hasher, key)
	}
	if link := a.getChainLink(); link != nil {
		a.commit.Writer.Chain = link.ID
	}
	if !a.hasGeneratedKey {
		// The position may exceed the head that this gateway knows. The sequencer validates it.
		position, isGenerated := resend.ParseGeneratedKey(key, *l.gateway.clusterID.Load())
		a.commit.KeyChecked, a.commit.FencesRefusal = position, request.NeedsFence() || !isGenerated && a.getChainLink() == nil && !request.IsProvisional
	}
	a.commitBytes = commitEntryBytes * (1 + len(a.commit.Events) + len(a.commit.Guards))
	for index := range a.commit.Events {
		a.commitBytes += nameBytes * len(a.commit.Events[index].Tags)
	}
	for index := range a.commit.Guards {
		a.commitBytes += nameBytes * countNames(a.commit.Guards[index].Item)
	}
	// The cost is events times limits, which no state machine may spend.
	limits := a.commit.Guards[len(a.commit.Guards)-len(request.Limits):]
	if translate.SumOwnEvents(limits, a.commit.Events); request.IsProvisional {
		a.ownTotals = make([]protocol.Total, len(limits))
		for index := range limits {
			a.ownTotals[index] = limits[index].Base
		}
	}
	a.assignParticipants(hasher)
	a.deliveries, a.dependencies, a.dependents = a.inline.deliveries[:0], a.inline.dependencies[:0], a.inline.dependents[:0]
	return a
}

func (a *appendOperation) encodeRecord(hasher protocol.Hasher, key string) {
	request := a.call.Request
	a.stored.encoded = protocol.EncodeSplittableRecord(key, request.Events, request.Receipt)
	reader, err := a.stored.encoded.GetWhole().Open()
	if err != nil {
		panic("gateway: a record cannot be opened after its encoding")
	}
	a.commit.Digest = reader.ComputeDigest(hasher)
	a.stored.contentDigest = a.commit.Digest
	if slices.ContainsFunc(request.Events, func(event dcb.Event) bool { return len(event.Metadata) > 0 }) {
		a.stored.contentDigest = protocol.ComputeContentDigest(hasher, request.Events)
	}
}

func summarizeEvents(buffer []protocol.EventSummary, names *fingerprinter, events []dcb.Event) []protocol.EventSummary {
	summaries := slices.Grow(buffer, len(events))[:len(events)]
	for index := range events {
		event := &events[index]
		summaries[index] = protocol.EventSummary{
			Type:     names.hashNames(typeName, event.Type)[0],
			Tags:     names.hashNames(tagName, event.Tags...),
			Quantity: event.GetQuantity(),
		}
	}
	return summaries
}

// buildGuards returns one guard per condition item, then one per limit.
func buildGuards(names *fingerprinter, request *dcb.AppendRequest) []protocol.Guard {
	var items []dcb.QueryItem
	condition := request.Condition
	if condition != nil {
		items = translate.GetQueryItems(condition.FailIfEventsMatch)
	}
	guards := make([]protocol.Guard, 0, len(items)+len(request.Limits))
	for index, item := range items {
		guard := protocol.Guard{Item: names.hashItem(item), Checked: translate.GetItemAfter(condition.After, condition.ItemAfter, index)}
		if condition.Chain != nil && index < len(condition.Chain.SeenCounts) {
			guard.MaxCount = condition.Chain.SeenCounts[index]
		}
		guards = append(guards, guard)
	}
	for index := range request.Limits {
		guards = append(guards, protocol.Guard{Item: names.hashItem(request.Limits[index].Item)})
		translate.SetLimit(&guards[len(guards)-1], &request.Limits[index])
	}
	return guards
}

// assignParticipants computes the participants: first the partitions that store the record,
// then those that only guards refer to.
func (a *appendOperation) assignParticipants(hasher protocol.Hasher) {
	var words [protocol.MaxPartitionCount / 64]uint64
	partitions := a.inline.participants[:0]
	add := func(partition protocol.PartitionID) {
		if bit := uint64(1) << (partition % 64); words[partition/64]&bit == 0 {
			words[partition/64] |= bit
			partitions = append(partitions, partition)
		}
	}
	for _, event := range a.commit.Events {
		for _, tag := range event.Tags {
			add(hasher.GetPartition(tag))
		}
	}
	tagPartitionCount := len(partitions)
	add(hasher.GetPartition(a.commit.Key))
	a.stored.hasTagOnKeyPartition = len(partitions) == tagPartitionCount
	slices.Sort(partitions)
	a.commit.Partitions = slices.Clip(partitions)
	for index := range a.commit.Guards {
		tags := a.commit.Guards[index].Item.Tags
		if len(tags) > 0 {
			add(hasher.GetPartition(tags[0]))
			continue
		}
		for partition := range protocol.PartitionID(hasher.PartitionCount) {
			add(partition)
		}
	}
	a.participants = partitions
}
