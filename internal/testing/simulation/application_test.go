package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
)

// The random simulations cannot tell a deadlock that a revocation ends from the effect of a fault.
func TestApplicationsWithoutFaultsLoseNoLockAndFailNoCommand(t *testing.T) {
	for variant := range 6 {
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 1), func(s scenario) {
				var settings applicationSettings
				for range variant + 1 {
					settings = drawApplicationSettings(&s.scheduler)
				}
				settings.processCount, settings.callFaultPercent, settings.foldErrorPercent, settings.cancellationPercent = 4, 0, 0, 0
				settings.executor.DisableChains, settings.executor.DisableLocks, settings.maxPageBytes = false, false, 0
				settings.retryTimeout = answerTimeout
				s.clients.isRunning = true
				s.startApplications(settings)
				s.advanceTime(3 * time.Second)
				s.NoError(s.err)
				s.Positive(s.counters["decision.committed"])
				s.Zero(s.counters["decision.failed"])
				s.Zero(s.counters["lock_revoked"])
			})
		})
	}
}

// The random simulations accept overloaded, which a command also gets if its runs never converge.
func TestTotalsWithoutFaultsFailNoCommand(t *testing.T) {
	for variant := range 4 {
		t.Run(fmt.Sprint(variant), func(t *testing.T) {
			runScenario(t, repeatRoles(allRoles, 1), func(s scenario) {
				var settings applicationSettings
				for range variant + 1 {
					settings = drawApplicationSettings(&s.scheduler)
					settings.enableTotals(&s.scheduler)
				}
				settings.callFaultPercent, settings.foldErrorPercent, settings.cancellationPercent, settings.lateSendPercent, settings.collisionPercent = 0, 0, 0, 0, 0
				settings.processCount, settings.retryTimeout = 4, answerTimeout
				s.clients.isRunning = true
				s.startApplications(settings)
				s.advanceTime(2 * time.Second)
				s.NoError(s.err)
				s.Positive(s.counters["totals.committed"])
				s.Positive(s.counters["totals.refused"])
				for _, call := range s.applications.calls {
					if call.answer != nil {
						s.NotEqual(decide.Failed, call.answer.Verdict, "%v", call)
					}
				}
			})
		})
	}
}
