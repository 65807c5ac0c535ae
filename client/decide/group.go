package decide

import (
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
)

// group connects the driver to the other processes of the decider.
type group struct{ driver *driver }

func newGroup(d *driver) *group { return &group{d} }

func (g *group) submitLocal(command *core.Command) { g.driver.executor.Submit(command) }
func (g *group) handleAnswer(*core.Command)        {}
func (g *group) flush(time.Duration)               {}
func (g *group) leave()                            {}
func (g *group) isDrained() bool                   { return true }
func (g *group) abort(error)                       {}
func (g *group) close()                            {}
