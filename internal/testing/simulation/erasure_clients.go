package simulation

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/history"
	"github.com/wildgate/tagstore/internal/testing/residue"
)

// This file appends personal data and erases it, as the API does. The history checks all of those events but their content.

const (
	meanPersonInterval = 150 * time.Millisecond
	maxErasureDelay    = 2 * time.Second
	// erasableEventCount events of a person have its tag. One more, in the same append, must stay.
	erasableEventCount = 2
)

// person has one append, whose events are told apart by their first tags.
type person struct {
	tag     string
	request *dcb.AppendRequest
	// position is 0 unless a read has found the append.
	position uint64
	// hasTombstones is set once any were submitted. erasedAt is 0 until an erasure has succeeded.
	hasTombstones bool
	erasedAt      time.Duration
	// isResent is set if the erased data was sent again, which only a later erasure removes.
	isResent bool
}

func (p *person) getQuery() dcb.Query {
	return dcb.Query{Items: []dcb.QueryItem{{Tags: []string{p.tag}}}}
}

func (p *person) listErasableSecrets() []string {
	events := p.request.Events
	return []string{string(events[0].Data), events[1].Metadata["address"], string(p.request.Receipt.Result)}
}

func (p *person) getKeptSecret() string { return string(p.request.Events[erasableEventCount].Data) }

func (c *cluster) startErasures() {
	c.clients.persons = map[string]*person{}
	c.clients.logChecks = append(c.clients.logChecks, c.checkPersonsInLog)
	var arrive func()
	arrive = func() {
		if c.clients.isRunning {
			c.useLane(c.submitPerson)
			c.scheduleAction(c.addJitter(meanPersonInterval), arrive)
		}
	}
	arrive()
}

// submitPerson uses the contended tags, so that conditions, counts and reads depend on erased events. Some appends are refused.
func (c *cluster) submitPerson(lane *gatewayLane) {
	key, sharedTag := c.clients.generator.GenerateKey(), "contended:"+strconv.Itoa(c.random.IntN(contendedTagCount))
	drawSecret := func() []byte { return []byte(residue.DrawSecret(c.random)) }
	p := &person{tag: "person:" + key}
	p.request = &dcb.AppendRequest{IdempotencyKey: key, Receipt: dcb.Receipt{Result: drawSecret()}, Events: []dcb.Event{
		{Type: history.ErasableType, Tags: []string{"account:" + key, sharedTag, p.tag}, Data: drawSecret(), Quantity: new(c.random.Int64N(9))},
		{Type: history.ErasableType, Tags: []string{"address:" + key, p.tag}, Metadata: map[string]string{"address": string(drawSecret())}},
		{Type: history.ErasableType, Tags: []string{"article:" + key, sharedTag}, Data: drawSecret()},
	}}
	if c.drawOneIn(4) {
		p.request.Condition = buildCondition(sharedTag, c.clients.head)
	}
	for _, event := range p.request.Events {
		c.clients.persons[event.Tags[0]] = p
	}
	answer := c.submitAppend(lane, p.request)
	if !c.drawOneIn(4) {
		c.scheduleErasureStep(func(lane *gatewayLane) { c.submitErasure(lane, p, answer) })
	}
}

func (c *cluster) scheduleErasureStep(submit func(*gatewayLane)) {
	c.scheduleAction(c.drawDuration(time.Millisecond, maxErasureDelay), func() { c.useLane(submit) })
}

// submitErasure repeats itself after a failure, and while the append has no answer.
func (c *cluster) submitErasure(lane *gatewayLane, p *person, answer *outcome[dcb.AppendResult]) {
	repeat := func() { c.scheduleErasureStep(func(lane *gatewayLane) { c.submitErasure(lane, p, answer) }) }
	start := c.now
	submitCall(c, lane, lane.SubmitReads, &dcb.ReadRequest{Query: p.getQuery()}, func(page dcb.ReadPage, err error) {
		if !c.checkQueryError(err) || page.HasMore || len(page.Events) == 0 {
			if err != nil || page.HasMore || answer.err == errUnanswered { //nolint:errorlint // It is never wrapped.
				repeat()
			}
			return
		}
		c.checkPersonalData(start, page.Events)
		request := new(dcb.AppendRequest)
		for index := range page.Events {
			if event := &page.Events[index]; !event.Erased {
				request.Events = append(request.Events, dcb.NewTombstone(event))
			}
		}
		finish := func(_ dcb.AppendResult, err error) {
			if c.writeTrace("erasure of %s at position %d: %v", p.tag, p.position, err); err != nil {
				repeat()
				return
			}
			c.counters["erasure"]++
			p.erasedAt = c.now
			c.useLane(func(lane *gatewayLane) { c.submitErasureChecks(lane, p) })
		}
		if p.position = page.Events[0].Position; request.Events == nil {
			finish(dcb.AppendResult{}, nil)
			return
		}
		p.hasTombstones = true
		c.scheduleAction(0, func() { lane.SubmitAppends([]backend.AppendCall{{Request: request, Done: finish}}) })
	})
}

// submitErasureChecks reads the erased p in one of several ways, and repeats that later.
func (c *cluster) submitErasureChecks(lane *gatewayLane, p *person) {
	c.scheduleErasureStep(func(lane *gatewayLane) { c.submitErasureChecks(lane, p) })
	switch draw := c.random.IntN(16); {
	case draw == 0:
		p.isResent = true
		c.submitAppend(lane, p.request)
	case draw < 5:
		c.submitErasedKeyLookup(lane, p)
	default:
		byOtherTag := dcb.Query{Items: []dcb.QueryItem{{Tags: p.request.Events[c.random.IntN(erasableEventCount)].Tags[:1]}}}
		query := drawElement(c.random, p.getQuery(), byOtherTag, dcb.Query{})
		c.submitRead(lane, &dcb.ReadRequest{Query: query, After: p.position - 1, Before: p.position + uint64(len(p.request.Events))})
	}
}

func (c *cluster) submitErasedKeyLookup(lane *gatewayLane, p *person) {
	submitCall(c, lane, lane.SubmitKeyLookups, &dcb.KeyRequest{IdempotencyKey: p.request.IdempotencyKey}, func(status dcb.KeyStatus, err error) {
		if !c.checkQueryError(err) {
			return
		}
		c.counters["key.erased"]++
		if !status.Committed || status.FirstPosition != p.position || status.LastPosition != p.position+erasableEventCount || !status.Receipt.IsErased || !status.Receipt.IsZero() {
			c.reportViolation("the key of %s, which was erased at position %d, has the status %+v", p.tag, p.position, status)
		}
	})
}

// checkPersonalData takes the events of a read or a subscription that has begun at start.
func (c *cluster) checkPersonalData(start time.Duration, events []dcb.SequencedEvent) {
	for _, event := range events {
		if event.Type != history.ErasableType {
			continue
		}
		p := c.clients.persons[event.Tags[0]]
		original, isErasable := &p.request.Events[event.IndexInAppend], event.IndexInAppend < erasableEventCount
		switch {
		case event.Erased && (!isErasable || !p.hasTombstones || len(event.Data)+len(event.Metadata) > 0):
			c.reportViolation("%+v is erased without a tombstone, or still has data", event)
		case event.Erased:
			c.counters["erased event read"]++
		case isErasable && p.erasedAt != 0 && p.erasedAt < start:
			c.reportViolation("a read from %v returned %+v, which was erased at %v", start, event, p.erasedAt)
		case !bytes.Equal(event.Data, original.Data) || !maps.Equal(event.Metadata, original.Metadata):
			c.reportViolation("a read returned %+v, expected %+v", event, original)
		}
	}
}

// findStoredSecrets maps each secret on the device of a member to its file.
func (c *cluster) findStoredSecrets() map[string]string {
	paths := map[string]string{}
	for _, n := range c.listMembers() {
		n.disk.HasDurableFile(func(name string, stored []byte) bool {
			for _, secret := range residue.FindSecretsInFile(name, stored) {
				paths[secret] = fmt.Sprint(name, " of ", n.info.ID)
			}
			return false
		})
	}
	return paths
}

func (p *process) checkErasuresFinished() error {
	if p.replica != nil && p.replica.Status().PendingErasureCount > 0 {
		return fmt.Errorf("%s has pending erasures: %+v", p.node.info.ID, p.replica.Status())
	}
	return nil
}

// auditErasures requires that all replicas have applied all commits. It searches the disks before a purge, so that the purge hides no failure.
func (c *cluster) auditErasures() {
	if c.clients.persons == nil {
		return
	}
	c.waitUntil(recoveryTimeout, func() error { return c.checkProcesses((*process).checkErasuresFinished) })
	paths := c.findStoredSecrets()
	for _, p := range c.listPersons() {
		if p.erasedAt != 0 && !p.isResent {
			c.requireAbsence(paths, p, p.listErasableSecrets())
		}
	}
	version := c.observer.latestMap.PurgeVersion
	c.waitUntil(recoveryTimeout, func() error {
		answer := &outcome[struct{}]{err: errUnanswered}
		drawElement(c.random, c.listLanes()...).Backend.(backend.Archive).SubmitPurges([]backend.PurgeCall{{Done: func(_ struct{}, err error) { answer.err = err }}})
		_, err := waitForAnswer(c, answer)
		return err
	})
	c.waitUntil(recoveryTimeout, func() error {
		return c.checkProcesses(func(p *process) error {
			if p.view == nil || p.view.Map.PurgeVersion == version {
				return fmt.Errorf("%s has not learned of the purge", p.node.info.ID)
			}
			return p.checkErasuresFinished()
		})
	})
}

func (c *cluster) listPersons() (persons []*person) {
	for _, tag := range slices.Sorted(maps.Keys(c.clients.persons)) {
		if p := c.clients.persons[tag]; tag == p.request.Events[0].Tags[0] {
			persons = append(persons, p)
		}
	}
	return persons
}

func (c *cluster) requireAbsence(paths map[string]string, p *person, secrets []string) {
	for index, secret := range secrets {
		if paths[secret] != "" {
			c.reportViolation("%s has secret %d of %s, whose position is %d", paths[secret], index, p.tag, p.position)
		}
	}
}

// checkPersonsInLog follows the purge, after which the disks have exactly the secrets of log.
func (c *cluster) checkPersonsInLog(log []dcb.SequencedEvent) error {
	paths := c.findStoredSecrets()
	for _, p := range c.listPersons() {
		index := slices.IndexFunc(log, func(event dcb.SequencedEvent) bool {
			return event.Type == history.ErasableType && c.clients.persons[event.Tags[0]] == p
		})
		switch {
		case index < 0:
			c.requireAbsence(paths, p, append(p.listErasableSecrets(), p.getKeptSecret()))
		case paths[p.getKeptSecret()] == "":
			return fmt.Errorf("the search of the disks misses the event of %s that is not erased", p.tag)
		case log[index].Erased:
			c.requireAbsence(paths, p, p.listErasableSecrets())
		}
	}
	return nil
}

// hasTombstones reports whether row has the events of a person for whom any were submitted.
func (c *cluster) hasTombstones(row *storedRow) bool {
	var header protocol.EventHeader
	return protocol.EncodedEvent(row.payloads[0]).DecodeHeader(&header) == nil && header.Type == history.ErasableType && c.clients.persons[header.Tags[0]].hasTombstones
}

// listErasedContents includes the mixtures, because a copy may merge the parts of peers of which only one has applied the tombstones.
func (a *attemptContent) listErasedContents() []attemptContent {
	keyRow, eventRow := a.keyRow.eraseReceipt(), a.eventRow.eraseEvents()
	return []attemptContent{
		{keyRow, eventRow.eraseReceipt(), a.eventPartitions}, {a.keyRow, eventRow, a.eventPartitions}, {keyRow, a.eventRow.eraseReceipt(), a.eventPartitions},
	}
}

// eraseReceipt and eraseEvents take an intact row of a person, so no step fails.
func (r *storedRow) eraseReceipt() *storedRow {
	erased := *r
	erased.header, _ = protocol.EraseRowReceipt(r.header)
	return &erased
}

func (r *storedRow) eraseEvents() *storedRow {
	erased := *r
	erased.payloads = slices.Clone(r.payloads)
	for index := range erasableEventCount {
		erased.payloads[index], _ = protocol.EraseEvent(r.payloads[index])
	}
	return &erased
}
