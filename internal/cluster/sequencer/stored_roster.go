package sequencer

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Recovery relies on a reporter of an old roster having logged the next change. A former voter
// breaks that: it was absent during its removal, or has been emptied since, and no leader repairs
// its log. So a node outside the roster stores the newest one that it knows, and is ready only then.

const rosterRetryInterval = 500 * time.Millisecond

// rosterFile stores the roster of a node outside it.
type rosterFile struct {
	*localNode
	stored protocol.Roster
	// err is the result of the latest write.
	err       error
	nextWrite deadline
}

func (f *rosterFile) mustStoreRoster() bool {
	return hasFormed(&f.roster) && !f.isInRoster() && (f.roster.RecoveryCount != f.stored.RecoveryCount || !slices.EqualFunc(f.roster.Voters, f.stored.Voters, isSameMember))
}

// isSameMember ignores IsLatestPromotion, which the file does not have.
func isSameMember(a, b protocol.Voter) bool {
	a.IsLatestPromotion = b.IsLatestPromotion
	return a == b
}

// storeRosterIfDue blocks the loop, which has no other work on such a node. A voter writes only to repair
// the file, with the stored value: that is the zero value if the file was damaged at the start.
func (f *rosterFile) storeRosterIfDue() {
	roster := &f.stored
	mustStore := f.mustStoreRoster()
	if mustStore {
		roster = &f.roster
	}
	if !mustStore && !f.log.HasDamagedRoster() || f.err != nil && !f.nextWrite.renewIfDue(f.env.Now(), rosterRetryInterval) {
		return
	}
	switch f.err = f.log.StoreRoster(roster); {
	case f.err == nil:
		f.stored = *roster
	case !durablefs.IsOutOfSpace(f.err) && !durablefs.IsOutOfResources(f.err):
		f.env.Fail(fmt.Errorf("store the roster in %s: %w", f.config.Directory, f.err))
	}
}
