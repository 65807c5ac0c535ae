// The JSON documents that the console receives, for the type check of its scripts.

type Health = "healthy" | "degraded" | "unavailable";

interface Problem {
  description: string;
  action: string;
}

interface HotTag {
  tag: string;
  appendsPerSecond: number;
}

interface NodeStatus {
  peerAddress: string;
  httpAddress: string;
  zone: string;
  machine: string;
  roles: string[];
  version: string;
  minClusterVersion: number;
  maxClusterVersion: number;
  state: "ready" | "not_ready" | "unknown" | "down";
  lag: number;
  alive: boolean;
  voter: boolean;
  draining: boolean;
}

interface PartitionStatus {
  partition: number;
  replicas: string[];
  health: Health;
  currentCount: number;
  learner?: string;
}

interface ClusterStatus {
  clusterId: string;
  clusterVersion: number;
  histories?: { clusterId: string; forkPosition: number }[];
  node: string;
  version: string;
  health: Health;
  leader: string;
  position: number;
  nodes: NodeStatus[];
  partitions: PartitionStatus[];
  problems: Problem[];
  singlePointsOfFailure: Problem[];
}

interface LatencyBucket {
  upperBoundSeconds: number;
  count: number;
}

interface NodeReport {
  node: string;
  error?: string;
  sampleTimeSeconds: number;
  startTimeSeconds: number;
  inDoubtCount: number;
  oldestInDoubtSeconds: number;
  hotTags?: HotTag[];
  diskBytes: number;
  memoryBytes: number;
  requestCounts: Record<string, number>;
  latencies: Record<string, { count: number; buckets: LatencyBucket[] }>;
}

interface Overview {
  status: ClusterStatus;
  reports: NodeReport[];
}

interface QueryItem {
  types: string[];
  tags: string[];
}

interface StoredEvent {
  position: number;
  timestamp: string;
  type: string;
  tags: string[];
  dataBase64?: string;
  erased?: true;
  /** The JSON text of the event, and of its data. */
  source: string;
  dataSource?: string;
}

/** The page directly before or after a position. With neither, it is the newest. */
interface PageRange {
  before?: number;
  after?: number;
}

interface ReadResult {
  events: StoredEvent[];
  position: number;
}
