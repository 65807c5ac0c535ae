openapi: 3.0.3
info:
  title: tagstore
  version: "1"
  description: The HTTP API. api.md defines its terms and limits, and workers.md the worker protocol.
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
        The field `traceparent` may precede the operation. A read has neither `since` nor `until`.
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
      parameters:
        - { name: query, in: query, content: { application/json: { schema: { $ref: "#/components/schemas/Query" } } } }
        - { name: group, in: query, content: { application/json: { schema: { $ref: "#/components/schemas/Group" } } } }
        - { name: after, in: query, description: A cursor or a position., schema: { type: string } }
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
      parameters: *callHeaders
      requestBody: { required: true, content: { application/json: { schema: { $ref: "#/components/schemas/CommandRequest" } } } }
      responses:
        "200": { description: The decision., content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } } }
        default: *error
  /v1/workers:
    post:
      operationId: registerWorker
      summary: Open the session of a worker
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
      parameters: [{ name: fenceToken, in: query, schema: { $ref: "#/components/schemas/FenceToken" } }]
      requestBody: *lines
      responses: { "200": *answers, default: *error }
  /v1/workers/{id}/tasks/{task}:
    parameters: [*workerId, { name: task, in: path, required: true, schema: { type: integer } }]
    post:
      operationId: replyToTask
      summary: Reply with one line per step of a task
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
      responses:
        "200": { description: It is ready., content: { application/json: { schema: { type: object, required: [ready], properties: { ready: { type: boolean } } } } } }
        default: *error

components:
  securitySchemes:
    token: { type: http, scheme: bearer, description: Required if the cluster has tokens. }
  parameters:
    ClusterId: { name: Tagstore-Cluster-Id, in: header, description: The only cluster that may execute the request., schema: { type: string } }
    CallScope: { name: Tagstore-Call-Scope, in: header, description: Requests a call scope., schema: { type: string, enum: [new] } }
    Timeout: { name: Tagstore-Timeout-Ms, in: header, description: The time after which the caller stops waiting., schema: { type: integer, format: int64, minimum: 1, maximum: 4294967295 } }
  responses:
    Error:
      description: A failure. An append may have committed only after `outcome_unknown`, or after a response without a code.
      content: { application/json: { schema: { $ref: "#/components/schemas/ErrorResponse" } } }
  schemas:
    Position: { type: integer, format: int64, minimum: 0 }
    Name: { type: string, minLength: 1, maxLength: 255, description: A type or tag of at most 255 bytes. }
    Decimal: { type: string, pattern: "^[0-9]+$", description: An unsigned 64-bit integer. }
    FenceToken: { type: string, pattern: "^[0-9]+\\.[0-9]+$" }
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
      type: object
      additionalProperties: false
      required: [memberCount, memberIndex]
      properties:
        tagPrefix: { type: string }
        memberCount: { type: integer, format: int64, minimum: 0 }
        memberIndex: { type: integer, format: int64, minimum: 0 }
    Condition:
      type: object
      additionalProperties: false
      required: [failIfEventsMatch]
      properties:
        failIfEventsMatch: { $ref: "#/components/schemas/Query" }
        after: { $ref: "#/components/schemas/Position" }
        itemAfter: { type: array, items: { $ref: "#/components/schemas/Position" } }
        clusterId: { type: string }
    Limit:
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
        historyId: { type: string }
        timestamp: { type: string, format: date-time }
        endsAppend: { type: boolean }
    AppendRequest:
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
        after: { type: string, description: A cursor or a position. }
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
