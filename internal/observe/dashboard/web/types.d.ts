// What the gateway sends. The Go types of the same names say what the fields mean.

export interface Process {
  name: string;
  pid: number;
  state: string;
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
}

export interface Wave {
  began: number;
  ended: number;
  reason: string;
  planned: boolean;
  count: number;
  from: string[];
  to: string[];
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
  problem: string;
  doubts: { name: string; epoch: number; state: string }[];
  exposed: number;
  failed: number;
  refused: number;
  seconds: Second[];
  moves: Wave[];
}

export interface Progress {
  id: string;
  route: string[];
  text?: string;
  tokens: number;
  done?: boolean;
  error?: string;
}
