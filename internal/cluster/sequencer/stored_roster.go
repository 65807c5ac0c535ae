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

// storedRoster is the state of the roster file.
type storedRoster struct {
	roster protocol.Roster
	// err is the result of the latest write.
	err       error
	nextWrite deadline
}

func (s *Sequencer) mustStoreRoster() bool {
	stored := &s.stored.roster
	return hasFormed(&s.roster) && !s.isInRoster() && (s.roster.RecoveryCount != stored.RecoveryCount || !slices.Equal(s.roster.Voters, stored.Voters))
}

// storeRosterIfDue blocks the loop, which has no other work on such a node. A voter writes only to repair
// the file, with the stored value: that is the zero value if the file was damaged at the start.
func (s *Sequencer) storeRosterIfDue() {
	stored, roster := &s.stored, &s.stored.roster
	mustStore := s.mustStoreRoster()
	if mustStore {
		roster = &s.roster
	}
	if !mustStore && !s.log.HasDamagedRoster() || stored.err != nil && !stored.nextWrite.renewIfDue(s.env.Now(), rosterRetryInterval) {
		return
	}
	switch stored.err = s.log.StoreRoster(roster); {
	case stored.err == nil:
		stored.roster = *roster
	case !durablefs.IsOutOfSpace(stored.err) && !durablefs.IsOutOfResources(stored.err):
		s.env.Fail(fmt.Errorf("store the roster in %s: %w", s.config.Directory, stored.err))
	}
}
