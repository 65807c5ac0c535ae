/**
 * Per-second rates between two reports, and latency quantiles in seconds. A member is absent when it is unknown.
 * @typedef {Partial<Record<"appends" | "reads" | "conflicts" | "errors" | "p50" | "p99", number>>} Rates
 */

/**
 * Sums the rates of the nodes that occur in both lists and did not restart between them.
 * @param {NodeReport[]} previousReports
 * @param {NodeReport[]} reports
 * @returns {Rates}
 */
export function computeRates(previousReports, reports) {
  const rates = { appends: 0, reads: 0, conflicts: 0, errors: 0 };
  /** @type {LatencyBucket[]} */
  let buckets = [];
  let appendCount = 0;
  for (const report of reports) {
    const previous = previousReports.find(({ node }) => node === report.node);
    if (previous?.startTimeSeconds !== report.startTimeSeconds) continue;
    const elapsedSeconds = report.sampleTimeSeconds - previous.sampleTimeSeconds;
    if (elapsedSeconds <= 0) continue;
    for (const [key, count] of Object.entries(report.requestCounts)) {
      rates[classifyRequest(key)] += (count - (previous.requestCounts[key] ?? 0)) / elapsedSeconds;
    }
    appendCount += report.appendCount - previous.appendCount;
    buckets = report.appendBuckets.map(({ upperBoundSeconds, count }, index) => ({
      upperBoundSeconds,
      count: (buckets[index]?.count ?? 0) + count - previous.appendBuckets[index].count,
    }));
  }
  if (buckets.length === 0) return {};
  if (appendCount === 0) return rates;
  return {
    ...rates,
    p50: estimateLatency(buckets, 0.5 * appendCount),
    p99: estimateLatency(buckets, 0.99 * appendCount),
  };
}

/** @param {string} key "operation/code" */
function classifyRequest(key) {
  const [operation, code] = key.split("/");
  if (code === "ok") return operation === "append" ? "appends" : "reads";
  return ["conflict", "limit_exceeded", "dependency_failed"].includes(code) ? "conflicts" : "errors";
}

/**
 * Interpolates linearly in the cumulative bucket that contains `rank`, as Prometheus does.
 * @param {LatencyBucket[]} buckets
 * @param {number} rank
 */
function estimateLatency(buckets, rank) {
  let lower = { upperBoundSeconds: 0, count: 0 };
  for (const bucket of buckets) {
    if (bucket.count >= rank) {
      const fraction = (rank - lower.count) / (bucket.count - lower.count);
      return lower.upperBoundSeconds + fraction * (bucket.upperBoundSeconds - lower.upperBoundSeconds);
    }
    lower = bucket;
  }
  return lower.upperBoundSeconds;
}
