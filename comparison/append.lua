-- Decides and stores a batch of appends. It returns each one's position, or the
-- negated number of its first violated rule. A used idempotency key returns its
-- position. The log is a list, and there is no index of tags or types.
--
-- KEYS: the log, each append's idempotency key, and the distinct counters.
-- ARGV: the number of appends, their events, and their rules as JSON arrays of
-- ends, counters, increments and maxima (see counters.go).
local count = tonumber(ARGV[1])
local ends, counters, increments, maxima = unpack(cjson.decode(ARGV[count + 2]))
local values = redis.call('MGET', unpack(KEYS, 2))
for i = count + 1, #values do
  values[i] = tonumber(values[i]) or 0
end

local position = redis.call('LLEN', KEYS[1])
local verdicts, events, updates = {}, {}, {}
for i = 1, count do
  local first, verdict = (ends[i - 1] or 0) + 1, tonumber(values[i])
  for rule = first, ends[i] do
    if not verdict and values[count + counters[rule]] + increments[rule] > maxima[rule] then
      verdict = first - rule - 1
    end
  end
  if not verdict then
    for rule = first, ends[i] do
      local index = count + counters[rule]
      values[index] = values[index] + increments[rule]
    end
    position = position + 1
    verdict = position
    events[#events + 1] = ARGV[i + 1]
    updates[#updates + 1] = KEYS[i + 1]
    updates[#updates + 1] = position
  end
  verdicts[i] = verdict
end

if #events > 0 then
  for i = count + 1, #values do
    updates[#updates + 1] = KEYS[i + 1]
    updates[#updates + 1] = values[i]
  end
  redis.call('MSET', unpack(updates))
  redis.call('RPUSH', KEYS[1], unpack(events))
end
return verdicts
