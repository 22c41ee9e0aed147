// The fields of the API's documents that the console reads. Package api is the definition.
declare namespace Api {
  interface Video {
    id: string; source_name?: string; version: string; created_at: string; size: number; sha256: string;
    duration_seconds: number; segment_count: number; playback_path: string; playback_expires_at: string;
    fragments: string[][]; replicas?: string[]; replica_bytes?: number; warnings?: string[]; replaced?: Version;
    availability?: Availability;
  }
  interface Availability {
    state: "available" | "scheduled" | "expired" | "withdrawn"; from?: string; until?: string;
  }
  interface SearchResult {
    videos: Video[]; scanned_count: number; next_after?: string;
  }
  interface VideoAtRisk {
    id: string; current: boolean; available_fragments: number; unavailable_nodes?: string[]; required_zone?: string;
  }
  interface RiskList {
    videos: VideoAtRisk[]; next_after?: string; unlisted_count?: number; stale?: boolean;
  }
  interface Version {
    version: string; current: boolean; created_at: string; duration_seconds: number; stored_bytes: number; expires_at?: string;
  }
  interface VersionList {
    versions: Version[]; retained_count: number; retained_bytes: number;
  }
  interface PublicFiles {
    version: string; revision?: string; patterns: string[]; hidden_patterns?: string[]; unreferenced: { path: string; size: number; public: boolean }[];
  }
  interface ScheduledCopy {
    fragment: number; node: string; extra: boolean; up: boolean; probability: number; utilization: number;
  }
  interface Schedule {
    reads_per_second: number; copies: ScheduledCopy[];
    bounds?: { p99_startup_seconds: number; mean_stall_seconds: number; stall_tail_probability: number };
  }
  interface Verification {
    healthy_fragments: number; copies: { fragment: number; node: string; replica?: boolean; state: string }[];
  }
  interface ServiceModel {
    channels: number; shift_ms: number; exp_mean_ms: number; hiccup_probability: number; hiccup_ms: number;
  }
  interface Node {
    name: string; role: string; state: string; leader: boolean; address?: string; detail?: string; zone?: string;
    down: boolean; down_since?: string; maintenance_until?: string;
    reads_per_second: number; utilization: number; queue_length: number; copy_count: number;
    service_model: ServiceModel; service_quantiles?: { probability: number; ms: number }[];
    disks?: Disk[];
  }
  interface Disk {
    path: string; used_bytes: number; free_bytes: number; writable: boolean; state?: string; detail?: string;
  }
  interface DrainAssessment {
    risk: "none" | "zones" | "uploads"; remaining_nodes: number;
  }
  interface Premiere {
    video_id: string; starts_at: string; ramp_seconds: number; expected_viewers: number;
  }
  interface Condition {
    message: string; nodes?: string[]; videos?: string[]; videos_at_risk?: boolean;
  }
  interface Health {
    level: "ok" | "warning" | "critical"; conditions?: Condition[]; leaderless?: boolean; catalog_unavailable?: boolean;
  }
  interface Progress {
    pending: number; running: number; completed: number; failed: number;
    bytes_per_second: number; remaining_seconds: number;
  }
  interface StorageStatus {
    node_count: number; up_count: number; draining_count: number; maintenance_count: number; used_bytes?: number; free_bytes?: number;
    mean_utilization: number; max_utilization: number;
  }
  interface Durability {
    degraded_videos: number; unreadable_videos: number; by_missing_fragments?: Record<number, number>; stale?: boolean;
  }
  interface Status {
    controller: string; policy: string; warnings?: string[];
    storage: StorageStatus;
    playback: {
      viewers: number; starts_per_second: number; refusals_per_second: number; segments_per_second: number;
      startup_p50_seconds: number; startup_p99_seconds: number; stall_ratio: number; limiting_resource?: string;
    };
    durability: Durability; replicas?: { count: number; bytes: number; budget_bytes: number };
    repairs: Progress; moves: Progress;
    shedding?: { defers_filling: boolean; max_bitrate: number; adaptive_share: number; sheddable_share: number; reserve: number };
  }
}

interface Window {
  Hls?: typeof import("hls.js").default;
}
