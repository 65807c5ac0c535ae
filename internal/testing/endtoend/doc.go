// Package endtoend holds tests that run real node processes, with real sockets
// and fsync, through the public interfaces only.
package endtoend
