// The members of the REST API's documents that the console uses, and the console's own state.

type Operation = "read" | "write";
type Severity = "ok" | "warning" | "critical";
type Content = Node | string | false;

interface Controller {
  name: string;
  pair: string;
  partner: string;
  state: string;
  reason: string;
  authentication_failed: boolean;
  link: string;
  watchdog: string;
}

interface Shelf {
  name: string;
  pair: string;
  state: string;
}

interface Progress {
  completed_bytes: number;
  total_bytes: number;
}

interface Pool {
  name: string;
  pair: string;
  home_owner: string;
  current_owner: string;
  epoch: number;
  state: string;
  mirror_state: string;
  reason: string;
  owner_unreachable: boolean;
  takeover_possible: boolean;
  takeover_obstacle: string;
  handover_veto: string;
  checkpoint_obstacle: string;
  journal_used_bytes: number;
  journal_size_bytes: number;
  used_bytes: number;
  capacity_bytes: number;
  reserved_bytes: number;
  provisioned_bytes: number;
  snapshot_bytes: number;
  days_until_full: number | null;
  nearly_full: boolean;
  full: boolean;
  degraded_bytes: number | null;
  unprotected_bytes: number | null;
  failed_disk_count: number | null;
  slow_disks: string[];
  lost_row_count: number | null;
  lost_bytes: number | null;
  fences: { volume: string; writer: string }[];
  protection: {
    overdue_schedules: { name: string; reason: string }[];
    late_replications: { name: string; lag_seconds: number; reason: string | null }[];
  };
  rebuild: Progress | null;
  scrub: Progress | null;
}

interface PairLoad {
  name: string;
  survivor_load: number;
  can_carry_takeover: boolean;
}

interface RequestCounters {
  bytes: number;
  latency_bucket_counts: number[];
}

interface LoadCounters extends Record<Operation, RequestCounters> {
  pair: string;
  pool: string;
  controller: string;
}

interface ClusterStatus {
  pairs: PairLoad[];
  controllers: Controller[];
  shelves: Shelf[];
  pools: Pool[];
  load: LoadCounters[];
  latency_bounds_seconds: number[];
}

interface ClusterEvent {
  time: string;
  type: string;
  level: string;
  pair: string;
  controller: string;
  pool: string;
  message: string;
  phases: { name: string; duration_ms: number }[];
}

interface EventReport {
  events: ClusterEvent[];
  errors: Record<string, string>;
}

interface Volume {
  name: string;
  size_bytes: number;
  used_bytes: number;
  pool: string;
  hosts: { name: string; read_only: boolean; allow_duplicate_writes?: boolean }[];
}

interface DeletedVolume extends Volume {
  uuid: string;
  deletion_id: string;
  deleted: string;
  retained_until: string;
}

interface Snapshot {
  name: string;
  created: string;
  exclusive_bytes?: number;
  locked_until?: string;
  schedule?: string;
}

interface Replication {
  name: string;
  role: string;
  state: string;
  remote: string;
  volumes: string[];
  interval_seconds: number;
  recovery_point: string | null;
  lag_seconds: number;
  late: boolean;
  diverged: { snapshot: string; bytes: number } | null;
  reason: string | null;
}

interface Schedule {
  name: string;
  group: string | null;
  volumes: string[];
  interval_seconds: number;
  keep: number;
  lock_seconds: number;
  last_period: string | null;
  overdue: boolean;
}

interface VolumeListing {
  volumes: Volume[];
  unavailable_volumes?: { name: string; pool: string }[];
  errors: string[];
}

interface HostPaths {
  name: string;
  protocol: string;
  pool: string;
  redundant: boolean;
  paths: { controller: string; owner: boolean; state: string }[];
}

interface HostPathReport {
  hosts: HostPaths[];
  unknown_pools: string[];
}

interface Load {
  name: string;
  reads_per_second: number;
  writes_per_second: number;
  read_bytes_per_second: number;
  write_bytes_per_second: number;
  read_latency_ms: number | null;
  write_latency_ms: number | null;
  max_latency_ms: number;
}

interface LoadReport {
  volumes: (Load & { pool: string; pool_share: number })[];
  hosts: (Load & { busiest_volume: string })[];
  errors: Record<string, string>;
}

interface Action {
  label: string;
  description: string;
  fields: Element[];
  /** Sends the request, and returns the text of its result. */
  execute: (values: FormData) => Promise<string>;
}

interface Session {
  name: string;
  role: string;
}

interface Pair extends PairLoad {
  controllers: Controller[];
  shelves: Shelf[];
  pools: Pool[];
}

interface Problem {
  severity: Severity;
  label: string;
  reason: string;
}

interface LoadPoint extends Record<Operation, RequestRates> {
  timeMs: number;
}

interface RequestRates {
  requestsPerSecond: number;
  bytesPerSecond: number;
  /** NaN if there was no request. */
  p99Ms: number;
}

interface ClusterState {
  pairs: Pair[];
  history: import("./assets/load_history.js").LoadHistory;
  /** Why changes are disabled. Empty if they are enabled. */
  actionObstacle: string;
}

interface Page {
  title: string;
  /** Fetches what the page needs in addition to the cluster's status. */
  fetchData?: (pairs: Pair[]) => Promise<void>;
  renderContent: (cluster: ClusterState) => Content[];
  /** Handles a click on a button, or a change of an input, that has a data-control attribute. */
  handleControl?: (name: string, value: string) => void;
}
