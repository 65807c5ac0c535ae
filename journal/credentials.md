# Renewal of certificates and tokens

## Problem

Established peer connections outlive a certificate, so a cluster looked healthy after the expiry. The documented renewal restarted one
node with new files. It then refused the expired certificates that the others still presented, and restarting a second node stopped the cluster.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Reload only on SIGHUP? | TLS files are also read every 2 s | The failure above remains if anybody forgets a signal, and Kubernetes sends none. A partly copied set fails verification and is retried |
| Poll the tokens too? | No | A partly written list is valid, and would revoke the rest |
| Refuse a bad certificate at start? | No, report it | One node with a certificate of an unrelated authority works, and an expired one recovers when its file changes |
| When to warn | The last quarter of the lifetime, at most 30 days | A fixed period would always warn about short-lived certificates |
| How a token loses its streams | Its connections close | Cancelling a context does not end a write to a stalled client. Other tokens on a proxy's connection reconnect |
| Renewal of the authority | The same key and subject | Old and new copies verify each other's certificates, so the order of installation does not matter |
