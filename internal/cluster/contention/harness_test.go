package contention

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

var (
	hasher = protocol.Hasher{PartitionCount: 1}
	sold   = []protocol.Fingerprint{hasher.HashType("Sold")}
)

// harness is the Host of a table. Each writer has its own lease, whose number is also its chain and claim ID.
type harness struct {
	*Table
	*require.Assertions
	now                           time.Duration
	committedHead, decidedHead    uint64
	responsiveLease, expiredLease protocol.LeaseID
	settledAttempt                protocol.AttemptID
	notices                       []string
}

func newHarness(t testing.TB) *harness {
	h := &harness{Assertions: require.New(t), now: time.Hour, committedHead: 100, decidedHead: 100}
	h.Table = NewTable(h)
	return h
}

func (h *harness) Now() time.Duration                              { return h.now }
func (h *harness) Probe(string)                                    {}
func (h *harness) GetHeads() (uint64, uint64)                      { return h.committedHead, h.decidedHead }
func (h *harness) BoundLatestPosition(protocol.Fingerprint) uint64 { return 50 }
func (h *harness) IsResponsive(lease protocol.LeaseID) bool        { return lease == h.responsiveLease }
func (h *harness) HasLease(lease protocol.LeaseID) bool            { return lease != h.expiredLease }

func (h *harness) IsSettled(attempt protocol.AttemptID) bool { return attempt == h.settledAttempt }

func (h *harness) Notify(lease protocol.LeaseID, n protocol.LockNotice) {
	text := map[protocol.LockNoticeKind]string{
		protocol.NoticeGranted:        fmt.Sprintf("granted, unchanged in (%d, %d]", n.ChangedAt, n.Position),
		protocol.NoticeHandedOff:      "handed off",
		protocol.NoticeHandoffDecided: fmt.Sprintf("handoff decided at %d", n.NotePosition),
		protocol.NoticeYield:          "yield",
		protocol.NoticeRetryGranted:   "retry",
		protocol.NoticeRetryQueued:    "queued",
		protocol.NoticeResubmit:       "resubmit",
	}[n.Kind]
	if n.Note != nil {
		text += fmt.Sprintf(", note %s at %d", n.Note, n.NotePosition)
	}
	if n.IsContended {
		text += ", contended"
	}
	h.notices = append(h.notices, fmt.Sprintf("%d: %s", lease, text))
}

// expectNotices compares the notices since its previous call.
func (h *harness) expectNotices(expected ...string) {
	h.Equal(expected, h.notices)
	h.notices = nil
}

func (h *harness) advanceTime(duration time.Duration) {
	h.now += duration
	h.Advance()
}

func (h *harness) commitAll() {
	h.committedHead = h.decidedHead
	h.Advance()
}

type requestOption func(*protocol.LockOperation)

func withHandoff(o *protocol.LockOperation)     { o.AcceptsHandoff = true }
func withOtherToken(o *protocol.LockOperation)  { o.Writer.Token = 1 }
func withOtherFormat(o *protocol.LockOperation) { o.NoteFormat = 2 }
func withSet(o *protocol.LockOperation)         { o.IsInSet = true }
func withAllTypes(o *protocol.LockOperation)    { o.Item.Types = nil }

func (h *harness) acquireLock(chain uint64, tag string, options ...requestOption) {
	operation := protocol.LockOperation{
		Kind: protocol.LockAcquire, ID: chain, Name: hasher.HashTag(tag), Item: protocol.Item{Types: sold}, Writer: protocol.Writer{Chain: chain}, NoteFormat: 1,
	}
	for _, option := range options {
		option(&operation)
	}
	h.applyOperation(protocol.LeaseID(chain), &operation)
}

// releaseLock leaves a note about the state after last, or at the committed head if last is nil.
func (h *harness) releaseLock(chain uint64, tag, note string, last *attempt) {
	operation := protocol.LockOperation{Kind: protocol.LockRelease, ID: chain, Name: hasher.HashTag(tag), Note: []byte(note), Position: h.committedHead}
	if last != nil {
		operation.Sequence, last.EndsHold = last.Sequence, true
	}
	h.applyOperation(protocol.LeaseID(chain), &operation)
}

func (h *harness) acquireForRetry(lease protocol.LeaseID, tags ...string) {
	h.applyOperation(lease, &protocol.LockOperation{Kind: protocol.LockAcquireForRetry, Item: protocol.Item{Tags: hashTags(tags)}})
}

func hashTags(tags []string) (hashed []protocol.Fingerprint) {
	for _, tag := range tags {
		hashed = append(hashed, hasher.HashTag(tag))
	}
	return hashed
}

type attempt struct {
	protocol.CommitRequest
	lease protocol.LeaseID
}

func newAppend(lease protocol.LeaseID, tags ...string) *attempt {
	return &attempt{protocol.CommitRequest{Sequence: 1, Events: []protocol.EventSummary{{Type: sold[0], Tags: hashTags(tags)}}}, lease}
}

func newMember(chain uint64, tags ...string) *attempt {
	a := newAppend(protocol.LeaseID(chain), tags...)
	a.Writer.Chain = chain
	return a
}

func newConditionalAppend(lease protocol.LeaseID, tag string) *attempt {
	a := newAppend(lease, tag)
	a.Guards = []protocol.Guard{{Item: protocol.Item{Tags: a.Events[0].Tags}}}
	return a
}

// submitAttempt reports whether a, which passes all checks, commits.
func (h *harness) submitAttempt(a *attempt) bool {
	if h.MustWait(a.lease, &a.CommitRequest) {
		h.RecordVerdict(a.lease, &a.CommitRequest, &protocol.Verdict{Code: protocol.VerdictWait})
		a.WaitCount++
		return false
	}
	h.decidedHead++
	h.RecordVerdict(a.lease, &a.CommitRequest, &protocol.Verdict{Position: h.decidedHead})
	return true
}

func (h *harness) refuseAttempt(a *attempt) {
	h.RecordVerdict(a.lease, &a.CommitRequest, &protocol.Verdict{Code: protocol.VerdictGuardFailed})
}

// holdLock gives the free lock of tag to chain.
func (h *harness) holdLock(chain uint64, tag string) {
	h.acquireLock(chain, tag)
	h.Len(h.notices, 1)
	h.notices = nil
}
