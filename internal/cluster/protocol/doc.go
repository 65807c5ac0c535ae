// Package protocol defines the messages between state machines and their
// versioned encoding.
//
// # Changing an encoding
//
// The cluster version is a number in the cluster map. It selects what nodes send and write. A binary runs at the versions in
// protocol.SupportedVersions, and reads the stored data of all earlier ones.
//
// Until the cluster version is N, nothing may leave a process, to a peer or a disk, that a binary with the maximum N-1 would
// read differently. That includes the result of applying a log entry.
//
// Keep the earlier encoding, and gate each kind of change like this:
//
//   - A field of a message, a sequencer entry or a snapshot: if c.GetVersion() >= N in its Code method. Below N it decodes as
//     zero.
//   - A kind of message: send it only if GetClusterVersion() of the sender's map is at least N. Its Code method calls
//     c.Require(c.GetVersion() >= N).
//   - The effect of a log entry: test the map to which the entry is applied. The leader proposes new content only once it has
//     applied the raise.
//   - A block, a chunk, an index file, a log file: the writer chooses the format's own version number from
//     view.Map.GetClusterVersion(), and the reader accepts both. A lane gates its blocks, since nodes log them as they are.
//   - A span, a page of the directory, a checkpoint: each starts with its version. Test c.GetVersion(), and write it with
//     EncodeAt: protocol.Encode always uses version 6.
//   - A backup: the writer tests the manifest's clusterVersion.
//   - A feature that all nodes must understand: refuse its calls below N, with an error that names raise-version.
//   - identity.json, the handshake, a frame's header: their layouts are fixed.
//
// # What enforces the rule
//
//   - The map holds the range of each node's latest registration. Registrations and raises are log entries: of a raise and a
//     concurrent rollback, exactly one takes effect.
//   - The handshake exchanges ranges and cluster versions, and each frame names its version: nobody decodes a frame outside its
//     range.
//   - A node creates the file cluster-version-N before it delivers a frame, applies an entry or publishes a view of version N:
//     an earlier binary never opens a directory with newer data.
//   - The golden files: a change without a gate fails a test with Golden in its name.
//   - TestRollingUpgrade builds a next release with go build -overlay: upgrades, rollbacks, raises and crashes fail no call.
//
// The golden files cover every kind of message, the sequencer's entries and snapshots, and each file of a storage node. A
// message with an interface or unexported fields needs JSON methods, as in protocol/golden_lists_test.go. The examples of
// stored data are not generated, so add a new field to its example.
package protocol
