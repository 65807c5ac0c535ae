// The JSON documents that the console receives, for the type check of its scripts.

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
  zone: string;
  machine: string;
  roles: string[];
  alive: boolean;
  voter: boolean;
  draining: boolean;
}

interface PartitionStatus {
  partition: number;
  replicas: string[];
  aliveCount: number;
  learner?: string;
}

interface ClusterStatus {
  clusterId: string;
  node: string;
  version: string;
  leader: string;
  position: number;
  nodes: NodeStatus[];
  partitions: PartitionStatus[];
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
  ready: boolean;
  inDoubtCount: number;
  oldestInDoubtSeconds: number;
  hotTags?: HotTag[];
  problems?: Problem[];
  partitionCount: number;
  readyPartitionCount: number;
  diskBytes: number;
  memoryBytes: number;
  requestCounts: Record<string, number>;
  appendCount: number;
  appendBuckets: LatencyBucket[];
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
  data?: unknown;
  dataBase64?: string;
}

interface ReadResult {
  events: StoredEvent[];
  position: number;
}
