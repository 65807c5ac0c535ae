package raftlog

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// rosterFileName is one frame with a protocol.Roster. It is independent of the other files.
const rosterFileName = "roster"

// LoadRoster returns what StoreRoster has stored, or the zero value if the file is missing or damaged.
func (l *Log) LoadRoster() (roster protocol.Roster, err error) {
	data, err := l.directory.readFile(rosterFileName)
	l.hasRosterFile = len(data) > 0
	if err == nil && isSingleFrame(data) {
		err = decodeFrame(data, &roster)
	}
	return roster, err
}

// StoreRoster blocks until roster is durable.
func (l *Log) StoreRoster(roster *protocol.Roster) error {
	if err := l.directory.writeFrame(rosterFileName, roster); err != nil {
		return err
	}
	l.hasRosterFile, l.scrub.isRosterDamaged = true, false
	return nil
}

// HasDamagedRoster reports whether the scrub has found the roster file damaged or missing. StoreRoster repairs that.
func (l *Log) HasDamagedRoster() bool { return l.scrub.isRosterDamaged }
