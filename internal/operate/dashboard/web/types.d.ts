// What the gateway sends. The Go types of the same names say what the fields mean.

export interface Process {
  name: string;
  pid: number;
  state: string;
  reason?: string;
  host?: string;
}

export interface Holder extends Process {
  replica: number;
  stage: number;
  epoch: number;
  live: number;
}

export interface Second {
  at: number;
  tokens: number;
  mean: number;
  longest: number;
  longestFirst: number;
  failed: number;
  refused: number;
}

export interface Incident {
  kind: string;
  planned: boolean;
  began: number;
  ended: number;
  at: number;
  title: string;
  names: string[];
  why: string;
  cost: { moves?: number; cut?: number; held?: number; longestWait?: number; failed?: number; refused?: number };
  timeline?: Timeline;
}

export interface Timeline {
  noticed: number;
  fenced: number;
  takenOver: number;
  streams: number;
  half: number;
  most: number;
  all: number;
  waiting: boolean;
}

export interface Verdict {
  level: string;
  reasons: string[];
}

export interface Story {
  text: string;
  partial: boolean;
}

export interface Spread {
  typical: number;
  slowest: number;
}

export interface Row {
  name: string;
  processes?: number;
  shares: Record<string, number>;
  phases?: Record<string, Spread>;
  engine_cores?: number;
  engine_bytes?: number;
}

export interface Finding {
  kind: string;
  what: string;
  evidence: string;
  advice: string;
  names: string[];
}

export interface Breakdown {
  heard: number;
  running: number;
  findings: Finding[];
  summary: string;
  room: { load: string; loss: string; short: boolean; exposed: boolean };
  token: Spread;
  first_token: Spread;
  stages: Row[];
  machines: Row[];
  processes: Row[];
  links: { ends: [string, string]; slow?: boolean; round_trip: number; bytes_per_second: number }[];
}

export interface State {
  now: number;
  gateway: string;
  model: string;
  stages: number;
  cluster: {
    directories: (Process & { leader: boolean })[];
    gateways: (Process & { live: number; url?: string })[];
    endpoints: Holder[];
  };
  verdict: Verdict;
  stale: boolean;
  missing: string[];
  exposed: number;
  tokensPerSecond: number;
  seconds: Second[];
  incidents: Incident[];
  time: Breakdown | null;
}

export interface Progress {
  id: string;
  route: string[];
  text?: string;
  tokens: number;
  done?: boolean;
  error?: string;
}
