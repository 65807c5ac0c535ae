package node

import (
	"fmt"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/server/api"
)

// From cluster version 7 on, the map binds each secret to the first namespace that any gateway has offered for it,
// and a gateway admits a request only with that namespace.

const (
	// bindingTimeout is how long requests wait for a binding after the latest change of the view or the tokens.
	bindingTimeout      = 3 * time.Second
	bindingPollInterval = 5 * time.Millisecond
)

// offerTokenBindings takes the result of tokenNamespaces.listBindings.
func (n *Node) offerTokenBindings(offered protocol.TokenBindings) {
	n.renewBindingDeadline()
	if len(n.lanes) > 0 {
		n.membership.loop.Post(func() { n.membership.machine.OfferTokenBindings(offered) })
	}
}

func (n *Node) renewBindingDeadline() { n.bindingDeadline.Store(new(time.Now().Add(bindingTimeout))) }

// getTokenBindings returns those of the latest view, if any.
func (n *Node) getTokenBindings() protocol.TokenBindings {
	if view := n.view.Load(); view != nil {
		return view.Map.TokenBindings
	}
	return nil
}

// admitTokenBinding implements api.Config.AdmitTokenBinding. Its errors are unavailable, since another node may serve the secret.
func (n *Node) admitTokenBinding(binding protocol.TokenBinding) error {
	for ; ; time.Sleep(bindingPollInterval) {
		view := n.view.Load()
		if view == nil {
			return translate.NewNotJoinedError()
		}
		switch namespace, isBound := view.Map.TokenBindings.FindNamespace(binding.Digest); {
		case isBound && namespace != binding.Namespace:
			return dcb.Errorf(dcb.CodeUnavailable, "the token has the namespace %q on this node, but %q in the cluster; correct the node's tokens-file", binding.Namespace, namespace)
		case isBound || view.Map.GetClusterVersion() < protocol.ClusterVersion7 || n.config.TokensFile == "": // A node without tokens offers no binding.
			return nil
		case n.stopping.Load() || time.Now().After(*n.bindingDeadline.Load()):
			return dcb.Errorf(dcb.CodeUnavailable, "the sequencer has not recorded the namespace of this new token yet; `tagstore status` shows what it waits for")
		}
	}
}

// listTokenFaults keeps a gateway from being ready while it refuses one of its tokens.
func (n *Node) listTokenFaults() []dcb.Problem {
	if err := checkTokenBindings(n.getTokenBindings(), *n.credentials.acceptedTokens.Load()); err != nil && len(n.lanes) > 0 {
		return []dcb.Problem{{Description: err.Error(), Action: "correct its tokens-file, and send it SIGHUP"}}
	}
	return nil
}

// checkTokenBindings refuses tokens if one has another namespace than in bindings.
func checkTokenBindings(bindings protocol.TokenBindings, tokens []api.Token) error {
	for _, token := range tokens {
		if former, isBound := bindings.FindNamespace(api.HashSecret(token.Secret)); isBound && former != token.GetNamespace() {
			return fmt.Errorf("token %q changes the namespace of its secret, so its clients' resends could commit twice; restore the namespace, or give it a new secret too", token.Name)
		}
	}
	return nil
}
