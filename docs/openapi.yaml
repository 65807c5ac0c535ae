openapi: 3.0.3
info:
  title: tagstore
  version: "1"
  description: |
    The HTTP API. concepts.md defines its terms, and api.md its errors and size limits.

    Unknown, repeated or differently capitalized fields and invalid Unicode are refused, and so is `null` as a tag, type or
    metadata value. Only `data` may repeat names or hold unpaired surrogate escapes. A document has at most 10,000 nesting
    levels. `Content-Type` and a byte order mark are ignored.

    Browser requests from another origin are refused. Without tokens or TLS, a loopback listener accepts only `localhost`,
    IP addresses and its advertised name as `Host`, which prevents DNS rebinding. A token with only the append right and
    no scope can still learn from conflicts and limits whether matching events exist, and their totals.

    A call stops at its deadline, when it is canceled, and when its connection ends. An append whose commit has been
    requested continues, and any other never commits. Both get `outcome_unknown`. Without a deadline, a call ends after
    3 to 4 s without progress. While other requests wait for memory, a node ends the uploads that stall for 2 s or arrive
    at less than 256 KiB/s, and the calls whose clients accept no answer for 2 s.
servers:
  - url: http://127.0.0.1:7400
security:
  - {}
  - token: []

paths:
  /v1/append:
    post:
      operationId: append
      summary: Append events atomically, if the condition and the limits hold
      parameters: &callHeaders
        - $ref: "#/components/parameters/ClusterId"
        - $ref: "#/components/parameters/CallScope"
        - $ref: "#/components/parameters/Timeout"
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/AppendRequest" } } } }
      responses:
        "200":
          description: The events have committed.
          headers: &clusterHeaders
            Tagstore-Cluster-Id: { description: The history of the positions in the response., required: true, schema: { type: string } }
            Tagstore-Fence-Token: { schema: { $ref: "#/components/schemas/FenceToken" } }
            Tagstore-Call-Scope: { description: Sent on request., schema: { $ref: "#/components/schemas/Decimal" } }
          content: { application/json: { schema: { $ref: "#/components/schemas/AppendResult" } } }
        default: &error { $ref: "#/components/responses/Error" }
  /v1/check:
    post:
      operationId: check
      summary: Evaluate a condition, limits and a key without appending
      description: |
        | Case | Answer | The key |
        |---|---|---|
        | The key has committed | `committed`, its positions and its receipt, whatever the guards say. `position` is 0. | |
        | All guards hold | The `position` at which they held | is fenced |
        | The condition fails | `conflict` | stays open |
        | A limit fails | `limit_exceeded` with `totals`, one per limit, at `position`. The key was unused there, and the condition held. | stays open |

        A check never has an unknown outcome. An append with `isProvisional` fails in the same two ways, and its `totals`
        exclude its own events. Together they let a rule run on estimates of totals:

        1. Take one `fenceToken` and `callId` for the whole call. Do not adopt the token of a `conflict` or `limit_exceeded`.
        2. Run the rule, and send its comparisons as limits: with its events in a provisional append, or in a check if it refuses.
        3. After `limit_exceeded`, run it again on `totals`. A refusal on exactly those values needs only a check without guards.
        4. After an unknown outcome, only a commit or a fence settles the call, because a refund can admit the lost send.

        A limit with `fencesKey` saves the check of step 3. If it is the first that fails, the append fences its key, and the
        error has `hasFencedKey`. That needs a `callScope`, and a call that is not fenced already. Set it only where a refusal
        is expected: a call that appends after all must pass its own fence, and concurrent calls with its key are `fenced`.
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CheckRequest" } } } }
      responses:
        "200":
          description: The condition and the limits hold, or the key has committed.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/CheckResult" } } }
        default: *error
  /v1/read:
    post:
      operationId: read
      summary: Read the events that match a query
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/ReadRequest" } } } }
      responses:
        "200":
          description: The events. A failure after the start of the response aborts the connection.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/ReadResult" } } }
        default: *error
  /v1/range:
    post:
      operationId: findRange
      summary: Get the positions of a time range
      description: |
        The bounds end at the current head. Each time costs a binary search, and needs a replica of every partition.
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/TimeRange" } } } }
      responses:
        "200":
          description: The exclusive bounds of the events that have committed in the range.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/PositionRange" } } }
        default: *error
  /v1/count:
    post:
      operationId: count
      summary: Get the count and quantity of the events of each item
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CountRequest" } } } }
      responses:
        "200":
          description: One total per item.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/CountResult" } } }
        default: *error
  /v1/key:
    post:
      operationId: lookupKey
      summary: Look up the append of an idempotency key
      description: |
        The answer has the append's receipt: its `result` (or bytes as `resultBase64`), its `commandHash`, and the time locations
        of a Go decider's result. The store does not interpret a receipt, reads do not return it, and a duplicate keeps that of
        the original. Backups and exports carry it. `erased` says that an erasure has removed it. `erasedCopy` says that a restore,
        an import or a standby has copied the append with erased events, so a resend is not compared with their data.
        A check without guards makes the answer "not committed" a final refusal.
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/KeyRequest" } } } }
      responses:
        "200":
          description: The state of the key.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/KeyStatus" } } }
        default: *error
  /v1/erase:
    post:
      operationId: erase
      summary: Erase the data and metadata of matching events
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/EraseRequest" } } } }
      responses:
        "200":
          description: The matches, which are erased only with `confirm`.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/EraseResult" } } }
        default: *error
  /v1/batch:
    post:
      operationId: batch
      summary: Run up to 1,024 independent calls
      description: >-
        Each line is `{"OPERATION": REQUEST}`, with `append`, `check`, `read` or `count` and the request of that route.
        The field `traceparent` may precede the operation. A read has neither `since` nor `until`. Blank lines do not count.
        The calls run concurrently, and each answer is sent as soon as it exists. A read of more than one page gets
        `"tooLarge": true`; send it to `/v1/read`. A status other than 200 means that no call has run.
        If the response ends early, as at its deadline, the outcome of each unanswered append is unknown.
      parameters: *callHeaders
      requestBody: &lines { required: true, content: { application/x-ndjson: { schema: { type: string } } } }
      responses:
        "200": &answers
          description: One line per call, in any order, with its `index` and `result`, `error` or `tooLarge`.
          content: { application/x-ndjson: { schema: { type: string } } }
        default: *error
  /v1/head:
    get:
      operationId: getHead
      summary: Get the position of the last event
      parameters: &clusterIdHeader [{ $ref: "#/components/parameters/ClusterId" }]
      responses:
        "200":
          description: The head.
          headers: *clusterHeaders
          content: { application/json: { schema: { $ref: "#/components/schemas/Head" } } }
        default: *error
  /v1/subscribe:
    parameters:
      - $ref: "#/components/parameters/ClusterId"
      - { name: Last-Event-ID, in: header, description: A cursor that replaces `after` and `fromNow`., schema: { type: string } }
    get:
      operationId: subscribe
      summary: Stream stored and then live events
      description: |
        `checkpoint` reports progress over events that do not match, at most once a second. An idle stream repeats it every
        2 to 3 s. `error` ends the stream, for example when the node has not reached the cluster for 5 s. A stream that resumes
        inside an append starts with its rest. To poll, subscribe until `caught-up`.

        A standard `EventSource` stops for good at any status but 200. So with `Accept: text/event-stream` or `Last-Event-ID`,
        `unavailable` and `overloaded` are sent as status 200 with one `error` message, after which it reconnects. A proxy that
        reaches no node answers 502 itself. In nginx, these lines replace that answer with an empty stream:

            location /v1/subscribe { proxy_pass http://127.0.0.1:7400; error_page 502 504 = @reconnect; }
            location @reconnect    { default_type text/event-stream; return 200 "\n"; }
      parameters:
        - { name: query, in: query, content: { application/json: { schema: { $ref: "#/components/schemas/Query" } } } }
        - { name: group, in: query, content: { application/json: { schema: { $ref: "#/components/schemas/Group" } } } }
        - { name: after, in: query, schema: { $ref: "#/components/schemas/Cursor" } }
        - { name: fromNow, in: query, schema: { type: boolean } }
      responses: &eventStream
        "200":
          description: >-
            Server-sent events whose `id` is a cursor. The data of an unnamed message is a SequencedEvent,
            that of `caught-up` and `checkpoint` a Head, and that of `error` an ErrorResponse.
          content: { text/event-stream: { schema: { type: string } } }
        default: *error
    post:
      operationId: subscribeWithBody
      summary: Subscribe with a query that may exceed the length of a URL
      description: The body has at most 1 MiB.
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/SubscribeRequest" } } } }
      responses: *eventStream

  /v1/deciders/{name}:
    parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
    get:
      operationId: getDecider
      summary: Get the registration of a decider's worker
      responses:
        "200": { description: The registration., content: { application/json: { schema: { $ref: "#/components/schemas/Registration" } } } }
        default: *error
    post:
      operationId: submitCommand
      summary: Let a worker decide a command
      description: |
        The token must have the same name and scope as a worker's. Without such a worker, the error is `unavailable`.

        | Answer | Meaning |
        |---|---|
        | With `commit` | The events committed directly after `decidedAt`. With `duplicate`, the key had committed before, and `result` is the stored one. |
        | Without `commit` | The decider refused, on the log through `decidedAt`, which was the head at some moment of the request. |
        | `decider_failed`, `limit_exceeded` | The worker's code failed, or the decision exceeded one of its limits. Nothing was written. |
        | `idempotency_key_reused` | The key has committed another command with other events. If the query fails, events cannot be compared, so any other command or plain append counts. The error has the stored `result`. |
        | `outcome_unknown`, which follows after 15 s, or no answer | Repeat the request with the same key. A command during which two workers were lost may be the cause, and gets a `retryAfterMs` of one minute. |

        Two commands are equal if their JSON differs only in white space and the order of fields. After a refusal, no earlier
        request with that key can commit, except one that the worker's gateway had not read yet. The commands that a worker sends to
        `/v1/workers/{id}/commands` do not have that exception.
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CommandRequest" } } } }
      responses:
        "200": { description: The decision., content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } } }
        default: *error
  /v1/workers:
    post:
      operationId: registerWorker
      summary: Open the session of a worker
      description: |
        A gateway runs the cache, chains, locks and keys of a decider, and a worker only runs the application's functions on
        batches. The store checks the condition of every append, and each command has a key, so a lost worker or gateway causes
        no wrong answer and no duplicate. To write a worker, register here, and reply to each task at
        `/v1/workers/{id}/tasks/{task}`. `/v1/workers/{id}/commands` is optional.

        The routes of deciders and workers need the read and append rights. Any node forwards them to the worker's gateway, so a
        load balancer needs no affinity. It must not buffer responses, and its limit on request bodies must be at least 1 MiB,
        and 768 KiB more than the JSON of the largest decision. Ignore blank lines, and messages and fields that you do not know.

            {"decider": "buy", "version": "", "codeId": "4f2a...", "acceptsRepeatedSlots": true, "folds": {"tickets": {"types": ["Sold"]}}}

        The response lasts as long as the session, and has three kinds of lines:

        | Line | Action |
        |---|---|
        | `{"workerId": "...", "fenceToken": "..."}` | A heartbeat: the first line, and then one every 200 ms. Keep the latest values. |
        | `{"taskId": 7, "slots": [...], "steps": [...]}` | Reply within 5 s, or the session ends. After about 2.5 s, the worker loses its hot items to the others. |
        | `{"error": {...}}` | The session has ended. |

        If the response ends, has no line for some seconds, or a reply is refused, close it and register at the next gateway.
        A gateway ends its sessions if it has reached no leader for 3 s, or too few storage nodes for about 6 s. For a graceful
        stop, send `DELETE /v1/workers/{id}`, and answer tasks until that returns.

        | Limit | Value | Beyond it |
        |---|---|---|
        | Workers of a node | 512 of one token, fewer beside those of others | `overloaded` |
        | Folds of a decider | 256 | `invalid_argument` |
        | Encoded state; result | 1 MiB; 64 KiB | `decider_failed` |
        | Reply | 24 MiB | The session ends. |
        | Cached items of a worker | 16 per MiB of the node's `memory` | An item that was not used recently is dropped. |
        | Encoded states of all workers of a node | At most an eighth of `memory` in use, a quarter with garbage; less while other requests use it | The session with the most bytes ends. |
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/Registration" } } } }
      responses:
        "200": { description: "Lines of heartbeats and tasks, while the session lasts.", content: { application/x-ndjson: { schema: { type: string } } } }
        default: *error
  /v1/workers/{id}:
    parameters: [&workerId { name: id, in: path, required: true, schema: { type: string } }]
    delete:
      operationId: closeWorker
      summary: End the session of a worker gracefully
      responses: &acknowledgement
        "200": { description: Done., content: { application/json: { schema: { type: object, additionalProperties: false } } } }
        default: *error
  /v1/workers/{id}/commands:
    parameters: [*workerId]
    post:
      operationId: submitWorkerCommands
      summary: Submit the commands of a worker's own process, one per line
      description: |
        Compared with `/v1/deciders/{name}`, this saves the query step and batches commands. Answers are as in `/v1/batch`, and
        each `result` is an Outcome.

            {"command": {...}, "items": [{"fold": "tickets", "tags": ["show:2"]}], "idempotencyKey": "order-17"}

        - Give each command a `fenceToken` and a `callId`, optionally with its `callScope`, as the schema FenceToken describes.
          A command without a token has that of the URL, which stops only the sends before a refusal.
        - If a command's items cannot be computed, send it without `items`. The answer is the stored one if its key has
          committed, and else `invalid_argument`.
        - Resend after `overloaded`, `unavailable`, `outcome_unknown` or a missing answer. After either of the last two, add
          `"isResend": true`, and report any later error as an unknown outcome, except `decider_failed`, `limit_exceeded`,
          `fenced` and `idempotency_key_reused`.
        - Bound the unanswered commands, so that the resends of an overload do not starve the tasks.
        - `isNewKey` is as in an append.
        - An `attachment` is a string that the step with the command repeats. It has no part in the equality of commands.
      parameters: [{ name: fenceToken, in: query, schema: { $ref: "#/components/schemas/FenceToken" } }]
      requestBody: *lines
      responses: { "200": *answers, default: *error }
  /v1/workers/{id}/tasks/{task}:
    parameters: [*workerId, { name: task, in: path, required: true, schema: { type: integer } }]
    post:
      operationId: replyToTask
      summary: Reply with one line per step of a task
      description: |
        A slot is `{"fold": "tickets", "tags": ["show:2"], "state": "12"}`. `state` is a non-empty string in your own encoding,
        which must decode to an equal state. A slot without it gets a new initial state. An event matches a slot if it has one of
        the fold's types and all of the slot's tags. The events of an item arrive in the order of the log. Run the steps in order:

        | Step | Work | Line |
        |---|---|---|
        | `{"query": COMMAND}` | Compute the command's items. | `{"items": [{"fold": "tickets", "tags": ["show:2"]}]}` |
        | `{"slots": [0], "events": [...]}` | Fold the events into the slot. | `{"states": ["14"]}` |
        | `{"slots": [0, 1], "command": COMMAND}` | Decide on the states of the slots, which are the command's items. Fold the new events into each slot that they match. | `{"events": [...], "limits": [...], "result": ..., "states": ["18", null]}` |
        | Any that fails | Change no slot. | `{"error": "message"}` |

        - `states` has an element for each slot of the step: its new state, or `null` if no event matches it. Later steps of
          the task use the new states.
        - Deciding must change no slot. Give the application's function a copy, or a state that was folded anew, unless it is
          declared not to modify its states.
        - If a command names an item twice, its step has `"slots": [0, 0]`. Fold the new events into that slot once, and repeat
          its state in `states`.
        - `events`, `limits` and `result` are optional, and are as in an append. No events is a refusal.
        - Fold a new event in the form in which a gateway would send it: sorted distinct tags, a quantity of 1 if it has none,
          and `data` as decoded from JSON.
        - Before you decide, compute the command's items. If they differ from the slots, its origin has another configuration:
          reply `{"error": "message", "isMismatch": true}`, and the command runs there.
        - After a failed append, undo nothing. The gateway continues from the last committed state.
        - A reply may stop after any line, and the gateway sends the remaining steps again. An invalid line fails only its step,
          with `decider_failed`.
        - Resend a reply after a transient error or a missing answer. `invalid_argument` then means that an earlier send has
          arrived. A gateway reads one send of a reply at a time, and answers others with `unavailable` meanwhile.

        An encoded state costs its size in every step. To keep a large one *resident* in the worker, register a `residentPrefix`
        such as `"@"`, and reply with a name that starts with it. Fold later events into that state in place, and repeat the name.

        | Step | Work | Line |
        |---|---|---|
        | `{"slots": [0], "copies": true}` | Give the slot a copy of its resident state, and keep the original. Without an exact copy, reply `null` and continue on the original. | `{"states": ["@8"]}` or `{"states": [null]}` |
        | `{"slots": [0], "exports": true}` | Encode the state for other workers. Reply `null` if it is too large, or not resident. The slot does not change. | `{"states": ["..."]}` or `{"states": [null]}` |
        | Any with a resident state that you do not have | None | `{"lost": [true, false]}` |
        | Any that fails after changing a resident state | Drop that state. | `{"error": "message", "lost": [true, false]}` |

        `lost` has an element for each slot of the step. Also reply `lost` if a decision needs a second state and you have none,
        and build two from the events that follow. The gateway rebuilds a lost state from another copy or from the log. It never
        says that it no longer needs one, so drop those that were not used recently, and all of them when the session ends.
      requestBody: *lines
      responses: *acknowledgement

  /v1/admin/init:
    post:
      operationId: initializeCluster
      summary: Form a new cluster
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, additionalProperties: false, properties: { nodeCount: { type: integer }, partitionCount: { type: integer } } } } }
      responses:
        "204": &done { description: Done. }
        "409": { description: The cluster exists already., content: &text { text/plain: { schema: { type: string } } } }
        "422": &refusal { description: The reason for the refusal., content: *text }
        default: *error
  /v1/admin/drain:
    post:
      operationId: drainNode
      summary: Move the replicas and the vote off a node, and remove it
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, additionalProperties: false, required: [node], properties: { node: { type: string, description: Its peer address. } } } } }
      responses: &adminResponses { "204": *done, "422": *refusal, default: *error }
  /v1/admin/raise-version:
    post:
      operationId: raiseVersion
      summary: Raise the cluster version, irreversibly
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, additionalProperties: false, required: [version], properties: { version: { type: integer } } } } }
      responses: *adminResponses
  /v1/admin/recover-sequencer:
    post:
      operationId: recoverSequencer
      summary: Continue without the voters for which this node waits, which can lose commits
      requestBody: { required: true, content: { application/json: { schema: { type: object, additionalProperties: false } } } }
      responses: *adminResponses

  /v1/status:
    get:
      operationId: getStatus
      summary: Describe the cluster as this node sees it
      parameters: *clusterIdHeader
      responses:
        "200": { description: The status., content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: *error
  /metrics:
    get:
      operationId: getMetrics
      summary: Get this node's Prometheus metrics
      responses: { "200": { description: The metrics., content: *text }, default: *error }
  /healthz:
    get:
      operationId: checkLiveness
      summary: Check that the process runs
      security: []
      responses:
        "200": { description: It runs., content: { application/json: { schema: { type: object, required: [alive], properties: { alive: { type: boolean } } } } } }
  /readyz:
    get:
      operationId: checkReadiness
      summary: Check that the node has no fault and has caught up
      security: []
      parameters:
        - { name: exclude, in: query, description: Ignores an unfinished restore., schema: { type: string, enum: [restore] } }
      responses:
        "200": { description: It is ready., content: { application/json: { schema: { type: object, required: [ready], properties: { ready: { type: boolean } } } } } }
        default: *error

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Required if the cluster has tokens. }
  parameters:
    ClusterId: { name: Tagstore-Cluster-Id, in: header, description: "The only cluster that may execute the request. It names the history of a fence token, but not that of a position.", schema: { type: string } }
    CallScope: { name: Tagstore-Call-Scope, in: header, description: "Requests a `callScope` that no other client gets. The answer is 0 from a gateway that has had no append yet.", schema: { type: string, enum: [new] } }
    Timeout: { name: Tagstore-Timeout-Ms, in: header, description: The time after which the caller stops waiting., schema: { type: integer, format: int64, minimum: 1, maximum: 4294967295 } }
  responses:
    Error:
      description: A failure. An append may have committed only after `outcome_unknown`, or after a response without a code.
      content: { application/json: { schema: { $ref: "#/components/schemas/ErrorResponse" } } }
  schemas:
    Position: { type: integer, format: int64, minimum: 0 }
    Name: { type: string, minLength: 1, maxLength: 255, description: A type or tag of at most 255 bytes. }
    Decimal: { type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit integer. }
    FenceToken:
      description: |
        Marks the start of a call, so that a later refusal of its key stops all its sends. Tokens are ordered by their first
        number, and then by their second.

        1. At the start of the call, take the latest token that you know: `POSITION.1` for a committed position or 0, that of an
           error, or the response header `Tagstore-Fence-Token`. Give every send that token and one 32-bit `callId` other than 0,
           which is random, or a counter within a `callScope`. Send the ID of the token's cluster in the header
           `Tagstore-Cluster-Id`, and drop your tokens after `cluster_changed`. A token that the cluster has not reached is
           `invalid_argument`, and so is one without that ID which may come from an earlier history.
        2. `fenced` may concern a fence from before the call, or the call's own lost refusal. If the call is younger than
           `fenceAgeMs`, continue with the error's token. With `hasEqualCallId`, do so only if no other call with the key can
           have your `callId`.
        3. Otherwise the call has failed, and no send of it commits. A delayed reply makes a call seem older, so the clients ask
           three times.

        The sequencer remembers the latest 131,072 fences, and for a minute the keys of 2.2 million more. It stops an older call,
        which may be among the forgotten ones. `fenced` then has `isFenceAssumed`, as it has for those further keys, and for a
        fence from before a restart or a change of leader. The clients, and a gateway for a call without a token, report `fenced`
        only for a known fence of another call, which may have only expected a refusal. After `isFenceAssumed` or
        `hasEqualCallId` they report `unavailable`, and a new call may use the key.
      type: string
      pattern: "^[0-9]+\\.[0-9]+$"
    Cursor:
      description: |
        A cursor or a position. Without a group, a cursor is `POSITION@CLUSTER_ID`, followed by `~SIGNATURE` if the query has
        items. A cursor without a signature, or one whose position you have changed, is accepted with any query. The check of a
        changed query disregards the events before the subscriber's first start. It knows only the latest query, and only up to
        128 types and tags, counted per item: a larger query is wholly new after any change.

        A group of several members takes no bare position but 0. A cursor that does not cover all events of the member, such as
        that of another index, is `invalid_argument`. When `memberCount` doubles from N, the cursor of member i suffices for the
        members i and i + N. After a resize, a member's cursor is longer until it has passed its predecessors. If you resize
        again before that, the joined cursors have repeated parts, which you may omit.
      type: string
    Value: { nullable: true, description: Any JSON value. }
    Health: { type: string, enum: [healthy, degraded, unavailable] }
    Head:
      type: object
      additionalProperties: false
      required: [position]
      properties:
        position: { $ref: "#/components/schemas/Position" }
    QueryItem:
      type: object
      additionalProperties: false
      properties:
        types: { type: array, items: { $ref: "#/components/schemas/Name" } }
        tags: { type: array, items: { $ref: "#/components/schemas/Name" } }
    Query:
      type: object
      additionalProperties: false
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/QueryItem" } }
        includesErasures: { type: boolean }
    Group:
      description: |
        Selects the part of a query that one of 1 to 256 members receives. An event without tags belongs to member 0. A power of
        two as `memberCount` gives all members equal shares. The `position` of a member's read covers only its part.
      type: object
      additionalProperties: false
      required: [memberCount, memberIndex]
      properties:
        tagPrefix: { type: string }
        memberCount: { type: integer, format: int64, minimum: 0 }
        memberIndex: { type: integer, format: int64, minimum: 0 }
    Condition:
      description: |
        An absent or zero `after` covers all history, and one beyond the head is `invalid_argument`. `itemAfter` may give each
        item a later position.
      type: object
      additionalProperties: false
      required: [failIfEventsMatch]
      properties:
        failIfEventsMatch: { $ref: "#/components/schemas/Query" }
        after: { $ref: "#/components/schemas/Position" }
        itemAfter: { type: array, items: { $ref: "#/components/schemas/Position" } }
        clusterId: { type: string }
    Limit:
      description: |
        Bounds the total of the events that match `item` after `after`, the append's own included. A quantity that overflows
        64 bits is `invalid_argument`.
      type: object
      additionalProperties: false
      required: [item]
      properties:
        item: { $ref: "#/components/schemas/QueryItem" }
        after: { $ref: "#/components/schemas/Position" }
        clusterId: { type: string }
        maxCount: { type: integer, format: int64, minimum: 0 }
        minCount: { type: integer, format: int64, minimum: 0 }
        maxQuantity: { type: integer, format: int64 }
        minQuantity: { type: integer, format: int64 }
        fencesKey: { type: boolean }
    Total:
      type: object
      additionalProperties: false
      required: [count, quantity]
      properties:
        count: { type: integer, format: int64, minimum: 0 }
        quantity: { type: integer, format: int64 }
    Event:
      type: object
      additionalProperties: false
      required: [type]
      properties:
        type: { $ref: "#/components/schemas/Name" }
        tags: { type: array, items: { $ref: "#/components/schemas/Name" } }
        data: { $ref: "#/components/schemas/Value" }
        dataBase64: { type: string, format: byte }
        metadata: { type: object, additionalProperties: { type: string } }
        quantity: { type: integer, format: int64 }
    SequencedEvent:
      description: |
        Stored bytes that are JSON are returned as compact `data`, and others as `dataBase64`. `timestamp` has six fraction
        digits, and sorts as text. An event keeps its `historyId` through a forced recovery, and through a restore or an
        `import --keep-positions` into an empty cluster. Other imports, a backup or export of the fourth release or earlier, and
        the restore of a copy into its own source can change it.
      type: object
      additionalProperties: false
      required: [position, type, tags, timestamp]
      properties:
        position: { $ref: "#/components/schemas/Position" }
        type: { $ref: "#/components/schemas/Name" }
        tags: { type: array, items: { $ref: "#/components/schemas/Name" } }
        data: { $ref: "#/components/schemas/Value" }
        dataBase64: { type: string, format: byte }
        metadata: { type: object, additionalProperties: { type: string } }
        quantity: { type: integer, format: int64 }
        erased: { type: boolean }
        ordinary: { type: boolean }
        historyId: { type: string }
        timestamp: { type: string, format: date-time }
        endsAppend: { type: boolean }
    AppendRequest:
      description: |
        A *generated key* has the form `NAME@CLUSTER:POSITION`, with the first 8 characters of the cluster ID and a committed
        position or 0. A recent position saves the lookup of the key, and one beyond the head is `invalid_argument`. For such a
        key, `isNewKey` says that no other call has it, so that a conflict needs no fence. If only the key's partition has no
        quorum, an append with `isNewKey` and a `fenceToken` gets `unavailable` with `hasFencedKey`, and may be sent with another key.

        With `returnMissedEvents` and the read right, a conflict can carry up to 1,024 matching events. The `retryAfterMs` of a
        conflict grows with the writers that wait for its item. While a decider holds the lock of a tag, other appends on it wait
        for at most 1 s. A writer that conflicts repeatedly queues for that lock too. Its conflict is answered at its turn,
        without `retryAfterMs`: retry at once.
      type: object
      additionalProperties: false
      required: [events]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/Event" } }
        condition: { $ref: "#/components/schemas/Condition" }
        limits: { type: array, items: { $ref: "#/components/schemas/Limit" } }
        idempotencyKey: { type: string }
        callId: { type: integer, format: int64, minimum: 0 }
        callScope: { $ref: "#/components/schemas/Decimal" }
        isNewKey: { type: boolean }
        isProvisional: { type: boolean }
        fenceToken: { $ref: "#/components/schemas/FenceToken" }
        returnMissedEvents: { type: boolean }
        result: { $ref: "#/components/schemas/Value" }
        resultBase64: { type: string, format: byte }
        resultLocations: { $ref: "#/components/schemas/Value" }
        commandHash: { $ref: "#/components/schemas/Decimal" }
    AppendResult:
      type: object
      additionalProperties: false
      required: [firstPosition, lastPosition, duplicate]
      properties:
        firstPosition: { $ref: "#/components/schemas/Position" }
        lastPosition: { $ref: "#/components/schemas/Position" }
        duplicate: { type: boolean }
    CheckRequest:
      type: object
      additionalProperties: false
      properties:
        condition: { $ref: "#/components/schemas/Condition" }
        limits: { type: array, items: { $ref: "#/components/schemas/Limit" } }
        idempotencyKey: { type: string }
        callId: { type: integer, format: int64, minimum: 0 }
        callScope: { $ref: "#/components/schemas/Decimal" }
    CheckResult:
      type: object
      additionalProperties: false
      required: [position, committed]
      properties:
        position: { $ref: "#/components/schemas/Position" }
        committed: { type: boolean }
        firstPosition: { $ref: "#/components/schemas/Position" }
        lastPosition: { $ref: "#/components/schemas/Position" }
        result: { $ref: "#/components/schemas/Value" }
        resultBase64: { type: string, format: byte }
        resultLocations: { $ref: "#/components/schemas/Value" }
        commandHash: { $ref: "#/components/schemas/Decimal" }
        erased: { type: boolean }
        erasedCopy: { type: boolean }
    KeyRequest:
      type: object
      additionalProperties: false
      required: [idempotencyKey]
      properties:
        idempotencyKey: { type: string }
    KeyStatus:
      type: object
      additionalProperties: false
      required: [committed]
      properties:
        committed: { type: boolean }
        firstPosition: { $ref: "#/components/schemas/Position" }
        lastPosition: { $ref: "#/components/schemas/Position" }
        result: { $ref: "#/components/schemas/Value" }
        resultBase64: { type: string, format: byte }
        resultLocations: { $ref: "#/components/schemas/Value" }
        commandHash: { $ref: "#/components/schemas/Decimal" }
        erased: { type: boolean }
        erasedCopy: { type: boolean }
    ReadRequest:
      type: object
      additionalProperties: false
      properties:
        query: { $ref: "#/components/schemas/Query" }
        after: { $ref: "#/components/schemas/Position" }
        before: { $ref: "#/components/schemas/Position" }
        clusterId: { type: string }
        backwards: { type: boolean }
        limit: { type: integer, format: int64, minimum: 0 }
        group: { $ref: "#/components/schemas/Group" }
        since: &since { type: string, format: date-time, description: The earliest timestamp. }
        until: &until { type: string, format: date-time, description: The exclusive end of the timestamps. }
    TimeRange:
      type: object
      additionalProperties: false
      properties: { since: *since, until: *until }
    PositionRange:
      type: object
      additionalProperties: false
      required: [after, before, clusterId]
      properties:
        after: { $ref: "#/components/schemas/Position" }
        before: { $ref: "#/components/schemas/Position" }
        clusterId: { type: string }
    ReadResult:
      description: |
        `position` is the head for a complete read, at most `before` - 1, and the last event's position for a forward read that
        `limit` has cut. To handle only whole appends, read the last `partialEventCount` events again with the next page.
      type: object
      additionalProperties: false
      required: [events, position]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/SequencedEvent" } }
        position: { $ref: "#/components/schemas/Position" }
        partialEventCount: { type: integer, format: int64, minimum: 0 }
    CountRequest:
      type: object
      additionalProperties: false
      properties:
        items: { type: array, items: { $ref: "#/components/schemas/QueryItem" } }
        after: { $ref: "#/components/schemas/Position" }
        before: { $ref: "#/components/schemas/Position" }
        clusterId: { type: string }
    CountResult:
      type: object
      additionalProperties: false
      required: [totals, position]
      properties:
        totals: { type: array, items: { $ref: "#/components/schemas/Total" } }
        position: { $ref: "#/components/schemas/Position" }
        clusterId: { type: string }
    SubscribeRequest:
      type: object
      additionalProperties: false
      properties:
        query: { $ref: "#/components/schemas/Query" }
        group: { $ref: "#/components/schemas/Group" }
        after: { $ref: "#/components/schemas/Cursor" }
        fromNow: { type: boolean }
    EraseRequest:
      type: object
      additionalProperties: false
      required: [query]
      properties:
        query: { $ref: "#/components/schemas/Query" }
        confirm: { type: boolean }
    EraseResult:
      type: object
      additionalProperties: false
      required: [position, eventCount, alreadyErasedCount]
      properties:
        position: { $ref: "#/components/schemas/Position" }
        eventCount: { type: integer, format: int64, minimum: 0 }
        alreadyErasedCount: { type: integer, format: int64, minimum: 0 }
    Fold:
      type: object
      additionalProperties: false
      properties:
        types: { type: array, items: { $ref: "#/components/schemas/Name" } }
    Registration:
      description: |
        By default, a worker decides only the commands that were sent to it, on states that it has folded itself. `trustsPeers`
        declares that workers with equal tokens and registrations have equal rules, whatever settings those read. They then
        exchange commands and states. So `codeId` must change with any code that the rules can reach: use a hash of the program.
        An empty one equals no other. A fold without `types` folds all types. Without `acceptsRepeatedSlots`, a command that names
        an item twice gets `decider_failed`.
      type: object
      additionalProperties: false
      required: [decider, folds]
      properties:
        decider: { type: string }
        version: { type: string }
        codeId: { type: string }
        folds: { type: object, additionalProperties: { $ref: "#/components/schemas/Fold" } }
        residentPrefix: { type: string }
        trustsPeers: { type: boolean }
        acceptsRepeatedSlots: { type: boolean }
    CommandRequest:
      type: object
      additionalProperties: false
      required: [command]
      properties:
        command: { $ref: "#/components/schemas/Value" }
        idempotencyKey: { type: string }
    Outcome:
      type: object
      additionalProperties: false
      required: [decidedAt, executionCount]
      properties:
        result: { $ref: "#/components/schemas/Value" }
        resultBase64: { type: string, format: byte }
        resultLocations: { $ref: "#/components/schemas/Value" }
        commandHash: { $ref: "#/components/schemas/Decimal" }
        commit: { $ref: "#/components/schemas/AppendResult" }
        decidedAt: { $ref: "#/components/schemas/Position" }
        executionCount: { type: integer, format: int64, minimum: 0 }
    ErrorResponse:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: { $ref: "#/components/schemas/Error" }
    Error:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: { type: string, enum: [conflict, limit_exceeded, fenced, idempotency_key_reused, decider_failed, invalid_argument, cluster_changed, read_only, unauthenticated, permission_denied, overloaded, unavailable, outcome_unknown] }
        message: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        lastPosition: { $ref: "#/components/schemas/Position" }
        retryAfterMs: { type: number }
        fenceToken: { $ref: "#/components/schemas/FenceToken" }
        fenceAgeMs: { type: number }
        isFenceAssumed: { type: boolean }
        hasEqualCallId: { type: boolean }
        hasFencedKey: { type: boolean }
        itemIndex: { type: integer, format: int64, minimum: 0 }
        limitIndex: { type: integer, format: int64, minimum: 0 }
        total: { $ref: "#/components/schemas/Total" }
        totals: { type: array, items: { $ref: "#/components/schemas/Total" } }
        missed: { $ref: "#/components/schemas/MissedEvents" }
        result: { $ref: "#/components/schemas/Value" }
        resultBase64: { type: string, format: byte }
        resultLocations: { $ref: "#/components/schemas/Value" }
        commandHash: { $ref: "#/components/schemas/Decimal" }
    MissedEvents:
      type: object
      additionalProperties: false
      required: [events, position, hasMore]
      properties:
        events: { type: array, items: { $ref: "#/components/schemas/SequencedEvent" } }
        position: { $ref: "#/components/schemas/Position" }
        hasMore: { type: boolean }
    Status:
      type: object
      additionalProperties: false
      required: [clusterId, clusterVersion, node, version, health, redundant, singlePointsOfFailure, ready, leader, position, nodes, partitions, inDoubtCount, oldestInDoubtSeconds, hotTags, problems, deciders]
      properties:
        clusterId: { type: string }
        clusterVersion: { type: integer, format: int64, minimum: 0 }
        histories: { type: array, items: { $ref: "#/components/schemas/History" } }
        standby: { $ref: "#/components/schemas/StandbyStatus" }
        successorId: { type: string }
        node: { type: string }
        version: { type: string }
        health: { $ref: "#/components/schemas/Health" }
        redundant: { type: boolean }
        singlePointsOfFailure: { type: array, items: { $ref: "#/components/schemas/SinglePointOfFailure" } }
        ready: { type: boolean }
        leader: { type: string }
        position: { $ref: "#/components/schemas/Position" }
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeStatus" } }
        partitions: { type: array, items: { $ref: "#/components/schemas/PartitionStatus" } }
        inDoubtCount: { type: integer, format: int64, minimum: 0 }
        oldestInDoubtSeconds: { type: number }
        hotTags: { type: array, items: { $ref: "#/components/schemas/HotTag" } }
        problems: { type: array, items: { $ref: "#/components/schemas/Problem" } }
        deciders: { type: array, items: { $ref: "#/components/schemas/DeciderStatus" } }
    StandbyStatus:
      type: object
      additionalProperties: false
      required: [sourceId, sourceEndpoints, sourcePosition]
      properties:
        sourceId: { type: string }
        sourceEndpoints: { type: array, items: { type: string } }
        sourcePosition: { type: integer, format: int64, minimum: 0 }
        lagSeconds: { type: number }
    History:
      type: object
      additionalProperties: false
      required: [clusterId, forkPosition]
      properties:
        clusterId: { type: string }
        forkPosition: { $ref: "#/components/schemas/Position" }
        isComplete: { type: boolean }
    SinglePointOfFailure:
      type: object
      additionalProperties: false
      required: [zone, stopsSequencer, partitionCount, description, action]
      properties:
        zone: { type: string }
        machine: { type: string }
        stopsSequencer: { type: boolean }
        partitionCount: { type: integer, format: int64, minimum: 0 }
        description: { type: string }
        action: { type: string }
    NodeStatus:
      type: object
      additionalProperties: false
      required: [peerAddress, grpcAddress, httpAddress, zone, machine, roles, state, version, minClusterVersion, maxClusterVersion, lag, alive, voter, draining, preferredGateway]
      properties:
        peerAddress: { type: string }
        grpcAddress: { type: string }
        httpAddress: { type: string }
        zone: { type: string }
        machine: { type: string }
        roles: { type: array, items: { type: string } }
        state: { type: string, enum: [ready, not_ready, unknown, down] }
        version: { type: string }
        minClusterVersion: { type: integer, format: int64, minimum: 0 }
        maxClusterVersion: { type: integer, format: int64, minimum: 0 }
        lag: { type: integer, format: int64, minimum: 0 }
        alive: { type: boolean }
        voter: { type: boolean }
        draining: { type: boolean }
        preferredGateway: { type: boolean }
    PartitionStatus:
      type: object
      additionalProperties: false
      required: [partition, replicas, health, aliveCount, currentCount]
      properties:
        partition: { type: integer, format: int64, minimum: 0 }
        replicas: { type: array, items: { type: string } }
        health: { $ref: "#/components/schemas/Health" }
        aliveCount: { type: integer, format: int64, minimum: 0 }
        currentCount: { type: integer, format: int64, minimum: 0 }
        learner: { type: string }
    HotTag:
      type: object
      additionalProperties: false
      required: [tag, appendsPerSecond]
      properties:
        tag: { type: string }
        appendsPerSecond: { type: number }
    Problem:
      type: object
      additionalProperties: false
      required: [description, action]
      properties:
        node: { type: string }
        decider: { type: string }
        description: { type: string }
        action: { type: string }
    DeciderStatus:
      type: object
      additionalProperties: false
      required: [name, stalled, memberCount, ownerCount, workerCount, pendingCount, queueDelaySeconds, committedPerSecond, refusedPerSecond, failedPerSecond, lockWaitsPerSecond, lockWaitSeconds, members]
      properties:
        name: { type: string }
        stalled: { type: boolean }
        memberCount: { type: integer, format: int64, minimum: 0 }
        ownerCount: { type: integer, format: int64, minimum: 0 }
        workerCount: { type: integer, format: int64, minimum: 0 }
        pendingCount: { type: integer, format: int64, minimum: 0 }
        queueDelaySeconds: { type: number }
        committedPerSecond: { type: number }
        refusedPerSecond: { type: number }
        failedPerSecond: { type: number }
        lockWaitsPerSecond: { type: number }
        lockWaitSeconds: { type: number }
        lastError: { type: string }
        lastErrorAt: { type: string, format: date-time }
        members: { type: array, items: { $ref: "#/components/schemas/DeciderMember" } }
    DeciderMember:
      type: object
      additionalProperties: false
      required: [name, version, owner, worker, pendingCount, queueDelaySeconds]
      properties:
        name: { type: string }
        version: { type: string }
        owner: { type: boolean }
        worker: { type: boolean }
        pendingCount: { type: integer, format: int64, minimum: 0 }
        queueDelaySeconds: { type: number }
