package decide

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startPromoSale returns a congested executor with one sale of "show" that needs the lock of "promo".
func startPromoSale(t *testing.T) (*harness, *Command) {
	h := newHarness(t)
	h.config.StateCodec = nil
	h.completeLateTurn()
	command := h.newSale(unlimited, "show", "promo")
	command.Items[1] = NewItem(&Fold{Initial: 0, CodeHash: 2}, []string{"promo"})
	h.Submit(command)
	h.flushAll()
	return h, command
}

// expireReservation grants "promo" only after the release of "show".
func (h *harness) expireReservation() {
	h.grantContended(h.takeLockRequests("show")...)
	promo := h.takeLockRequests("promo")
	h.advanceClock(2*maxServiceDuration + 1)
	require.Equal(h.t, "show", takeRequest[*Release](h).Request.Name.Tag)
	h.grantContended(promo...)
	require.Equal(h.t, "promo", takeRequest[*Release](h).Request.Name.Tag)
}

func TestCongestedDecisionRequestsItsOtherLockAfterItsRoute(t *testing.T) {
	h, _ := startPromoSale(t)
	h.grantContended(h.takeLockRequests("show")...)
	promo := h.takeLockRequests("promo")
	h.advanceClock(maxServiceDuration)
	require.Empty(t, h.requests)
	h.grantContended(promo...)
	takeRequest[*Append](h)
	require.Len(t, takeRequests[*Release](h), 2)
	require.Empty(t, h.chains[0].locker.reservations)
}

func TestDecisionJoinsASetAfterItsReservationsHaveExpired(t *testing.T) {
	h, _ := startPromoSale(t)
	for range maxExpiryCount {
		h.expireReservation()
	}
	h.grantContended(h.takeLockRequests("promo+", "show")...)
	takeRequest[*Append](h)
}

func TestOverloadedRouteRefusesADecisionWhoseReservationsExpire(t *testing.T) {
	h, command := startPromoSale(t)
	h.items.cache.findEntry(newItem("show")).load = &routeLoad{enforcedUntil: Never}
	for range sheddingExpiryCount {
		require.NoError(t, command.Answer.Err)
		h.expireReservation()
	}
	require.Equal(t, ErrOverloaded, command.Answer.Err)
	require.Empty(t, h.requests)
}
