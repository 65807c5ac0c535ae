# Flags, settings and token files

Problem: the parsers changed input without an error. pflag keeps the last occurrence of a flag, reads `010` as 8, and parses
lists and maps as CSV, of which it takes the first line. The YAML decoder reads one document and turns a blank value into "".
So a second `--fail-if-query` removed a condition, and a blank `tokens-file:` removed authentication.

| Option | Outcome |
|---|---|
| A custom value type at each flag definition | Rejected: the next flag that someone adds is lenient again. |
| Another flag library | Rejected: every command changes, and the YAML and variable rules would still be ours. |
| One wrapper around every flag value, with named exceptions | Chosen. Variables and the file use the same `Set`, and tests visit every flag of every command. |

Refusing every repetition was too strict: launchers, `dev` among them, append flags to a generated `serve` command. The addresses,
`machine` and `preallocate-memory` therefore keep the last occurrence. `--token ""` stays valid for scripts that serve clusters with and
without tokens, and no longer falls back to the variable.

Unknown `TAGSTORE_` variables cannot all be errors, because Kubernetes defines `TAGSTORE_PORT` and others for a service of that
name. Only those that resemble a security setting are refused.

An empty configuration file was first accepted as "all defaults". A trial with reformatted and damaged files showed that this was the
remaining way to lose authentication without an error, so it is refused.

## Rights

`monitor` gets status without the hot tags rather than no status, because alerts need the list of problems. `backup` includes
`read`: it returns every event anyway, and needs the head. Restore and import stay with `admin`, because they choose timestamps.
