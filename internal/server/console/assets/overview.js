import { fetchText } from "./api.js";
import { CHART_DURATION_MS, renderChart } from "./chart.js";
import { createBadge, createCodeSpans, createElement, getElement, renderChildren } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatOptional, NO_VALUE } from "./format.js";
import { findOutageCause, getClusterState, getNodeState, listProblems } from "./health.js";
import { renderPartitions } from "./partitions.js";
import { createTagLink } from "./query.js";
import { computeLatencies, computeRates } from "./rates.js";

const MAX_HOT_TAG_COUNT = 10;
const MAX_CONSOLE_LINK_COUNT = 5;
const MAX_SINGLE_POINT_COUNT = 5;
const LATENCY_WINDOW_MS = 10_000;
/** Exceeds the time for which a node waits for a stalled peer. */
const OVERVIEW_TIMEOUT_MS = 4000;

/** @type {import("./chart.js").Sample[]} */
let samples = [];
/** @type {NodeReport[]} */
let previousReports = [];
/** @type {{timeMs: number, reports: NodeReport[]}[]} */
let latencyWindow = [];
/** @type {string[]} */
let otherConsoleURLs = [];

export async function refreshOverview() {
  try {
    renderOverview(JSON.parse(await fetchText("v1/console/overview", OVERVIEW_TIMEOUT_MS)));
    getElement("overview-view").classList.remove("stale");
  } catch (error) {
    previousReports = [];
    getElement("overview-view").classList.add("stale");
    const description = `The node at ${location.host} gave no overview: ${/** @type {Error} */ (error).message}.`;
    const action = "The figures below are stale. Restart the node, or open the console of another node.";
    renderHealth({ label: "Disconnected", color: "critical" }, [{ description, action }], [], otherConsoleURLs);
  }
}

/** @param {Overview} overview */
function renderOverview(overview) {
  const { status } = overview;
  const reports = overview.reports.filter((report) => !report.error);
  const timeMs = performance.now();
  latencyWindow = [...latencyWindow.filter((entry) => timeMs - entry.timeMs <= LATENCY_WINDOW_MS), { timeMs, reports }];
  const windowReports = latencyWindow.flatMap((entry) => entry.reports);
  const rates = { ...computeRates(previousReports, reports), ...computeLatencies(windowReports, reports) };
  otherConsoleURLs = status.nodes
    .filter((node) => node.peerAddress !== status.node && node.httpAddress)
    .sort((a, b) => Number(b.alive) - Number(a.alive))
    .slice(0, MAX_CONSOLE_LINK_COUNT)
    .map((node) => `${location.protocol}//${node.httpAddress}/`);
  const cluster = status.clusterId ? `${status.clusterId} · cluster version ${status.clusterVersion}` : "unknown";
  renderChildren("identity", [new Text(`cluster ${cluster} · node ${status.node}`)]);
  const histories = (status.histories ?? []).map(
    ({ clusterId, forkPosition }) =>
      `Continues ${clusterId || "an unrecorded cluster"} through position ${forkPosition}`,
  );
  getElement("identity").title = [`Version ${status.version}`, ...histories].join("\n");
  getElement("coverage").textContent =
    reports.length < status.nodes.length ? `Figures cover ${reports.length} of ${status.nodes.length} nodes.` : "";
  const [cause, problems] = [findOutageCause(overview), listProblems(overview)];
  renderHealth(getClusterState(overview), cause ? [cause] : problems, cause ? problems : []);
  renderSummary(overview, rates);
  renderCharts(rates);
  renderChildren(
    "nodes",
    status.nodes.map((node) =>
      createNodeRow(
        overview,
        node,
        reports.find((report) => report.node === node.peerAddress),
      ),
    ),
  );
  renderSinglePoints(status.singlePointsOfFailure);
  renderPartitions(overview);
  renderHotTags(reports);
  previousReports = reports;
}

/**
 * @param {{label: string, color: string}} state
 * @param {Problem[]} problems
 * @param {Problem[]} furtherProblems They are collapsed.
 * @param {string[]} urls
 */
function renderHealth(state, problems, furtherProblems, urls = []) {
  renderChildren("health", [createBadge(state)]);
  renderChildren("problems", createProblemPanels(problems, state.color, urls));
  renderChildren("further-problem-panels", createProblemPanels(furtherProblems, "", []));
  renderChildren("further-problem-count", [new Text(`What the nodes report (${furtherProblems.length})`)]);
  getElement("further-problems").hidden = furtherProblems.length === 0;
}

/** @param {Problem[]} problems @param {string} color @param {string[]} urls */
function createProblemPanels(problems, color, urls) {
  return problems.map(({ description, action }) =>
    createElement(
      "div",
      `problem ${color}`,
      createElement("strong", "", description),
      createElement("p", "", ...createCodeSpans(action)),
      createElement("p", "list", ...urls.map((href) => Object.assign(createElement("a", "", href), { href }))),
    ),
  );
}

/** @param {Problem[]} points */
function renderSinglePoints(points) {
  const lines = points.slice(0, MAX_SINGLE_POINT_COUNT).map(({ description, action }) => `${description} ${action}`);
  if (points.length > lines.length)
    lines.push(`There are ${points.length - lines.length} more single points of failure.`);
  renderChildren(
    "single-points",
    lines.map((line) => createElement("p", "", line)),
  );
}

/** @param {Overview} overview @param {import("./rates.js").Rates} rates */
function renderSummary(overview, rates) {
  const { status, reports } = overview;
  const inDoubtCount = reports.reduce((sum, report) => sum + report.inDoubtCount, 0);
  const oldestSeconds = Math.max(0, ...reports.map((report) => report.oldestInDoubtSeconds));
  const aliveCount = status.nodes.filter((node) => node.alive).length;
  const figures = [
    ["Head position", formatCount(status.position), "committed events"],
    [
      "Appends per second",
      formatOptional(rates.appends, formatCount),
      `${formatOptional(rates.conflicts, formatCount)} conflicts per second`,
    ],
    [
      "Gateway append p99",
      formatOptional(rates.p99, formatDuration),
      `median ${formatOptional(rates.p50, formatDuration)}, last ${LATENCY_WINDOW_MS / 1000} s`,
    ],
    [
      "Gateway read p99",
      formatOptional(rates.readP99, formatDuration),
      `median ${formatOptional(rates.readP50, formatDuration)}, last ${LATENCY_WINDOW_MS / 1000} s`,
    ],
    [
      "In-doubt appends",
      formatCount(inDoubtCount),
      inDoubtCount > 0 ? `sum of all nodes, oldest ${formatDuration(oldestSeconds)}` : "none awaits a decision",
    ],
    [
      "Nodes alive",
      status.nodes.length > 0 ? `${aliveCount} of ${status.nodes.length}` : "unknown",
      status.leader ? `leader ${status.leader}` : "no leader",
    ],
  ];
  const cards = figures.map(([name, value, detail]) =>
    createElement(
      "div",
      "card",
      createElement("dt", "muted", name),
      createElement("dd", "value", value),
      createElement("dd", "muted", detail),
    ),
  );
  renderChildren("summary", cards);
}

/** @param {import("./rates.js").Rates} rates */
function renderCharts(rates) {
  const timeMs = performance.now();
  samples = [...samples.filter((sample) => timeMs - sample.timeMs <= CHART_DURATION_MS), { timeMs, rates }];
  renderChart(
    "rate-chart",
    samples,
    [
      { name: "appends", color: "accent" },
      { name: "reads", color: "healthy" },
      { name: "conflicts", color: "warning" },
      { name: "errors", color: "critical" },
    ],
    formatCount,
  );
  renderChart(
    "latency-chart",
    samples,
    [
      { name: "p50", color: "accent" },
      { name: "p99", color: "warning" },
    ],
    formatDuration,
  );
}

/** @param {Overview} overview @param {NodeStatus} node @param {NodeReport} [report] */
function createNodeRow(overview, node, report) {
  const vote = node.peerAddress === overview.status.leader ? "leader" : node.voter ? "voter" : "standby";
  const descriptions = [
    node.peerAddress,
    createBadge(getNodeState(overview, node.peerAddress)),
    node.roles.map((role) => (role === "sequencer" ? `sequencer (${vote})` : role)).join(", "),
    [node.zone, node.machine].filter(Boolean).join(" / "),
    `${node.version || NO_VALUE} (${node.minClusterVersion}–${node.maxClusterVersion})`,
  ];
  const figures = [
    formatCount(overview.status.partitions.filter(({ replicas }) => replicas.includes(node.peerAddress)).length),
    node.alive ? formatCount(node.lag) : NO_VALUE,
    formatOptional(report && computeRates(previousReports, [report]).appends, formatCount),
    formatOptional(report?.inDoubtCount, formatCount),
    report?.inDoubtCount ? formatDuration(report.oldestInDoubtSeconds) : NO_VALUE,
    formatOptional(report?.memoryBytes, formatBytes),
    formatOptional(report?.diskBytes, formatBytes),
  ];
  return createElement(
    "tr",
    "",
    ...descriptions.map((content) => createElement("td", "", content)),
    ...figures.map((content) => createElement("td", "number", content)),
  );
}

/** @param {NodeReport[]} reports */
function renderHotTags(reports) {
  /** @type {Map<string, number>} */
  const ratesByTag = new Map();
  for (const { tag, appendsPerSecond } of reports.flatMap((report) => report.hotTags ?? [])) {
    ratesByTag.set(tag, (ratesByTag.get(tag) ?? 0) + appendsPerSecond);
  }
  const hottest = [...ratesByTag].sort((a, b) => b[1] - a[1]).slice(0, MAX_HOT_TAG_COUNT);
  const rows = hottest.map(([tag, rate]) => {
    const bar = Object.assign(createElement("progress", ""), { max: hottest[0][1], value: rate, ariaHidden: "true" });
    return createElement("div", "hot-tag", createTagLink(tag), bar, createElement("span", "number", formatCount(rate)));
  });
  renderChildren("hot-tags", rows.length > 0 ? rows : [createElement("p", "muted", "No tag is appended frequently.")]);
}
