# A refusal in one request

## Problem

On [48 machines](columnar-on-48-machines.md), purchases on totals had a p99 of 80 ms, and hot refusals one of 129 to 184 ms, with twice the median.
A buyer at the limit of 6 tickets is unknown to the process, so the rule first appends. The failure reports all totals, the rule refuses, and a second request only fences the key.

The store cannot see whether a failure becomes a refusal. A used-up promo code fails a limit too, and the buyer then pays the full price.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Answer at once, and fence in the background | Wrong. An earlier call, or a copy of the failed append, could commit after "sold out" |
| A faster check, without the key's lookup | It still waits for a commit batch and a log entry, which are over a third of a request's time |
| Run the rule beyond each bound in advance, and send the ranges in which it refuses | Exact. But every purchase would run the rule four times, with a copy of each fold, and a rule that logs its refusals would log three per purchase |
| Every failure fences | A rule with price tiers would take three requests in place of two. Each of its double clicks could end in `fenced`, where both calls got the purchase before |
| A limit asks for the fence, once the process has seen its failure lead to a refusal, and never to anything else | Chosen |

The process remembers two bits per decider and index of a total. A fence without a refusal clears the request for good, so only the calls that are in flight then can have one.
A process's first refusal per total takes two requests, as do all refusals of a handler that lives for one request.

## When the failure is as safe as the check

The check gave two facts: the run's guards held at one position during the call, and a later log entry fenced the unused key. Let the failure be decided at head P.

| Case | Argument |
|---|---|
| The rerun refuses on the reported totals | The sequencer tests the key first, so it was unused at P. All totals are those at P, and the same entry fences. This is the old case of a check without guards, with an earlier fence |
| The process has a newer estimate | The rerun ignores it. Otherwise a refund could turn an expected refusal into a purchase |
| The rerun compares a total outside the report | Its range is not confirmed, so it takes a check with guards. The process stops asking for that fence |
| Folds | Condition items are tested before limits, so the states of the append were current at P. Go runs on the same versions again. TypeScript and Python share mutable states, and take the check if one has changed |
| Earlier calls, and copies of this append | Their tokens come from committed entries, and so precede the fence. They are `fenced` if a refund lets their guards hold |
| An earlier send with an unknown outcome | It has committed before P, and the reply is then its duplicate. Or it has an earlier token. So the failure ends the doubt |
| The reply is lost | The resend finds the call's own fence, and fences nothing. A check follows |
| The rule appends after all | That append has the old token, meets the fence of its own call ID, and renews the token, as after a lost check. It cannot adopt the failure's token, which would also pass another call's refusal in the same entry. A later refusal needs a new fence, so a client uses a fence only for the run that directly follows it |
| A call without a scope | It could not tell its own fence from another's, and would end as `unavailable`. The sequencer does not fence for it |
| Two calls with one key, which both append afterwards | Each would stop the other, and nobody would buy. So a request that is fenced itself fences nothing, and the first call continues |
| The fence rate | One fence per refusal, as before. A wrong expectation adds at most one per call in flight |

One promise is weaker. `fenced` meant that another call with the key was refused. After a wrong expectation it can come from a call that then buys.
The fenced call has still written nothing. A lost check could already cause the same.

## Tests

The vectors have seven such calls, which all three clients run. The simulator and `verify` reach the case through their deciders, and `verify` also sets the flag at random.
Three mutants fail: a sequencer that reports the fence without making it, a client that trusts any failure, and one that ignores the reported ranges.

## Measured

`bench onsale --rate 250000 --duration 8s` on 20 cores, one run, every answer checked: hot refusals had a median of 17.5 ms and a p99 of 71 ms, and hot purchases 17.7 and 66 ms. It has not run on many machines.
