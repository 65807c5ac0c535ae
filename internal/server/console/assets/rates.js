/**
 * Per-second rates and latency quantiles in seconds. A member is absent when it is unknown.
 * @typedef {Partial<Record<"appends" | "reads" | "conflicts" | "errors" | "p50" | "p99" | "readP50" | "readP99", number>>} Rates
 */

/**
 * Returns the reports of the nodes that occur in both lists and did not restart between them.
 * @param {NodeReport[]} earlierReports The first match of each node counts.
 * @param {NodeReport[]} reports
 */
function pairReports(earlierReports, reports) {
  return reports.flatMap((report) => {
    const earlier = earlierReports.find(
      ({ node, startTimeSeconds }) => node === report.node && startTimeSeconds === report.startTimeSeconds,
    );
    return earlier && earlier.sampleTimeSeconds < report.sampleTimeSeconds ? [{ earlier, report }] : [];
  });
}

/** @param {NodeReport[]} earlierReports @param {NodeReport[]} reports @returns {Rates} */
export function computeRates(earlierReports, reports) {
  const rates = { appends: 0, reads: 0, conflicts: 0, errors: 0 };
  const pairs = pairReports(earlierReports, reports);
  for (const { earlier, report } of pairs) {
    const elapsedSeconds = report.sampleTimeSeconds - earlier.sampleTimeSeconds;
    for (const [key, count] of Object.entries(report.requestCounts)) {
      rates[classifyRequest(key)] += (count - (earlier.requestCounts[key] ?? 0)) / elapsedSeconds;
    }
  }
  return pairs.length > 0 ? rates : {};
}

/** @param {NodeReport[]} earlierReports @param {NodeReport[]} reports @returns {Rates} */
export function computeLatencies(earlierReports, reports) {
  const pairs = pairReports(earlierReports, reports);
  const [[p50, p99], [readP50, readP99]] = ["append", "read"].map((operation) => {
    /** @type {LatencyBucket[]} */
    let buckets = [];
    let requestCount = 0;
    for (const { earlier, report } of pairs) {
      const [start, end] = [earlier.latencies[operation], report.latencies[operation]];
      requestCount += end.count - start.count;
      buckets = end.buckets.map(({ upperBoundSeconds, count }, index) => ({
        upperBoundSeconds,
        count: (buckets[index]?.count ?? 0) + count - start.buckets[index].count,
      }));
    }
    return requestCount > 0 ? [0.5, 0.99].map((quantile) => estimateLatency(buckets, quantile * requestCount)) : [];
  });
  return { p50, p99, readP50, readP99 };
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
