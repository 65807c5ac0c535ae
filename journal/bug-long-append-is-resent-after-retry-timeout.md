# A long append was sent again after `RetryTimeout`

**Found by** an independent tester (a model), in a review of [long checks](bug-long-checks-are-refused.md).

**How it showed.** With the default of 10 s, the Go client sent an append again after its refusal at 15 s. It committed after 75 s.

**Cause.** The switch to a unary call did not compare the call's deadline. **Fix.** It does.

**Test.** `client.TestNoUnaryAppendIsSentAfterRetryTimeout`.

**Cost.** Checks of over 15 s need a longer `RetryTimeout`, such as 30 s.
