package raftlog

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// rosterFileName is one frame with a protocol.Roster. It is independent of the other files.
const rosterFileName = "roster"

// LoadRoster returns what StoreRoster has stored, or the zero value if the file is missing or damaged.
func (l *Log) LoadRoster() (roster protocol.Roster, err error) {
	data, err := l.directory.readFile(rosterFileName)
	if err == nil && isSingleFrame(data) {
		err = decodeFrame(data, &roster)
	}
	return roster, err
}

// StoreRoster blocks until roster is durable.
func (l *Log) StoreRoster(roster *protocol.Roster) error {
	return l.directory.writeFrame(rosterFileName, roster)
}
