package main

const (
	totalFile  = "decide/totals/total.go"
	callFile   = "decide/totals/call.go"
	keyFile    = "decide/totals/key.go"
	windowFile = "cluster/sequencer/window/window.go"
)

// totalsMutations are the guards of compared totals, in the client and in the store.
var totalsMutations = []mutation{
	{"totals: range starts above the threshold", totalFile, "max(r.low, threshold+1)", "max(r.low, threshold)"},
	{"totals: range ends at the threshold", totalFile, "min(r.high, threshold)", "min(r.high, threshold+1)"},
	{"totals: exact minQuantity", totalFile, "t.quantities.low+own.Quantity", "t.quantities.low+own.Quantity-1"},
	{"totals: exact maxQuantity", totalFile, "t.quantities.high+own.Quantity", "t.quantities.high+own.Quantity+1"},
	{"totals: exact minCount", totalFile, "uint64(t.counts.low)+own.Count", "uint64(t.counts.low)+own.Count-1"},
	{"totals: exact maxCount", totalFile, "uint64(t.counts.high)+own.Count", "uint64(t.counts.high)+own.Count+1"},
	{"totals: maxQuantity admits its bound", totalFile, "t.quantities.high+own.Quantity", "t.quantities.high+own.Quantity-1"},
	{"totals: refusal is checked", callFile, "c.startCheck(confirmsRun, condition, c.BuildCheckGuards())", "c.startCheck(confirmsRun, condition, nil)"},
	{"totals: refusal checks its folds", callFile, "c.startCheck(confirmsRun, condition, ", "c.startCheck(confirmsRun, nil, "},
	{"totals: report confirms no fold", callFile, "c.reportCount > 0 && condition == nil", "c.reportCount > 0"},
	{"totals: report confirms only its ranges", callFile, "condition == nil && c.isConfirmedByReport()", "condition == nil"},
	{"totals: report is of one position", callFile, "t.isInLastReport = t.isGuarded(); t.isInLastReport", "t.isInLastReport = t.isInLastReport || t.isGuarded(); t.isGuarded()"},
	{"totals: exceeded limit needs all guards", callFile, "-guardCount && c.isConfirmedByReport()", "-guardCount"},
	{"totals: reported refusal fences its key", keyFile, "if !c.Command.KeyMayBeUsed {", "if true {"},
	{"totals: checked refusal fences its key", callFile, "; c.Command.KeyMayBeUsed {", "; c.Command.KeyMayBeUsed && purpose != confirmsRun {"},
	{"totals: failure fences the key that it reports", "cluster/sequencer/key_fences.go", "d.fenceKey(request)\n\treturn true", "return true"},
	{"totals: final failure has fenced the key", callFile, "isFinal = c.isKeyFenced && isConfirmed", "isFinal = isConfirmed && len(c.Command.Items) == 0"},
	{"totals: fenced failure confirms only its ranges", callFile, "c.isKeyFenced && isConfirmed && isRefusal", "c.isKeyFenced && isRefusal"},
	{"totals: sent append marks the key", callFile, "command.KeyMayBeUsed = true", ""},
	{
		"totals: failed append marks the key", callFile,
		"defer c.Estimates.releaseTotals(c.Totals, 0)", "defer c.Estimates.releaseTotals(c.Totals, 0)\n\tc.Command.KeyMayBeUsed = !c.Append.IsNewKey || c.Command.MayHaveCommitted",
	},
	{"totals: unknown outcome forbids a definite error", callFile, "command.MayHaveCommitted = true", ""},
	{"totals: append has the token of its call", callFile, "FenceToken: command.FenceToken, ", ""},
	{"totals: duplicate is no commit", callFile, "err == nil && !result.Duplicate", "err == nil"},
	{"totals: replay counts before the original", keyFile, "dcb.CountRequest{Before: original.FirstPosition}", "dcb.CountRequest{Before: original.FirstPosition + 1}"},
	{"totals: executor checks the guards of a refusal", "decide/member.go", "m.request.Limits = run.CheckGuards", ""},
	{"totals: provisional failure leaves a send in doubt", "contract/resend/resend.go", " && !c.IsProvisional", ""},
	{"totals: store tests the guards of a check", "cluster/sequencer/decider.go", " && len(request.Guards) == 0:", ":"},
	{"totals: store reports the head", windowFile, "refusal.Position, refusal.Totals = w.Head(), ", "refusal.Totals = "},
	{"totals: store reports all at one position", windowFile, "guard.Base.Add(w.matchItem(&guard.Item, guard.Checked).total)", "guard.Base"},
	{"totals: shortcut tests minCount", windowFile, "base.Count < limit.MinCount || ", ""},
	{"totals: count ends before its bound", "cluster/lane/count.go", "q.call.Request.Before-1)", "max(q.call.Request.Before-1, q.call.Request.Before))"},
}
