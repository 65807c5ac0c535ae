// Package decide is the decision engine: state machines without goroutines, clocks or sockets.
package decide
