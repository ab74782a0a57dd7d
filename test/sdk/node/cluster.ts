import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import OpenAI from "openai";

/** `make test-sdk` builds it. */
const baton = "../../../bin/baton";

interface Process {
  pid: number;
  state: string;
  live: number;
  stage?: number;
  url?: string;
}

/** Polls until `find` returns something truthy. An exception counts as "not yet". */
export async function until<T>(what: string, find: () => Promise<T | undefined | false>): Promise<T> {
  const deadline = Date.now() + 60_000;
  let cause: unknown;
  while (Date.now() < deadline) {
    try {
      const found = await find();
      if (found) return found;
    } catch (error) {
      cause = error;
    }
    await sleep(20);
  }
  throw new Error(`gave up waiting for ${what}`, { cause });
}

export function signal(victim: Process | undefined, name: NodeJS.Signals): void {
  assert(victim && victim.pid > 0, "status gave no pid");
  process.kill(victim.pid, name);
}

export function kill(victim: Process | undefined): void {
  signal(victim, "SIGKILL");
}

/** Waits until a gateway is ready and runs `count` generations. */
export function untilLive({ url }: Process, count: number): Promise<boolean> {
  return until(`${String(count)} generations at ${String(url)}`, async () => {
    const { body } = await fetch(`${String(url)}/pulse`);
    assert(body);
    for await (const text of body.pipeThrough(new TextDecoderStream())) {
      const { ready, live } = JSON.parse(text.slice(0, text.indexOf("\n"))) as { ready: boolean; live: number };
      return ready && live === count;
    }
    return false;
  });
}

/** It stays below the ports that clusters and the directory's tests choose. */
let nextPort = 11_500;

/** Returns the first of `count` ports in a row that are free. */
function freePorts(count: number): Promise<number> {
  return until("free ports", async () => {
    const first = nextPort;
    nextPort += count;
    for (let port = first; port < first + count; port++) {
      const probe = createServer().listen(port, "127.0.0.1");
      await once(probe, "listening");
      await once(probe.close(), "close");
    }
    return first;
  });
}

/** Keeps a baton command running until the test ends. */
function run(t: TestContext, args: string[]): void {
  const child = spawn(baton, args, { stdio: ["ignore", "ignore", "inherit"] });
  const exited = once(child, "exit");
  t.after(async () => {
    child.kill("SIGTERM");
    await exited;
  });
}

/** A cluster of two stages that restarts nothing. */
export class Cluster {
  readonly openai: OpenAI;

  private constructor(
    private readonly dir: string,
    private readonly url: string,
  ) {
    this.openai = new OpenAI({ baseURL: `${url}/v1`, apiKey: "unused", maxRetries: 0 });
  }

  /** The SDK talks to the first gateway. */
  static async up(t: TestContext, replicas: number, gateways = 1, flags: string[] = []): Promise<Cluster> {
    const dir = await mkdtemp(join(tmpdir(), "baton-"));
    const port = await freePorts(gateways);
    const shape = ["--replicas", String(replicas), "--stages", "2", "--gateways", String(gateways), "--directories", "1"];
    run(t, ["up", "--dir", dir, "--port", String(port), "--no-restart", ...shape, ...flags]);
    t.after(() => rm(dir, { recursive: true }));
    const cluster = new Cluster(dir, `http://127.0.0.1:${String(port)}`);
    await until("every stage to serve", async () => (await cluster.status()).stages.length === 2 * replicas);
    for (let i = 0; i < gateways; i++) {
      await until("a gateway", async () => (await cluster.at(`http://127.0.0.1:${String(port + i)}`).ready()) === 200);
    }
    return cluster;
  }

  /** Returns the same cluster, with the SDK's base URL changed. */
  at(url: string): Cluster {
    return new Cluster(this.dir, url);
  }

  /** Starts a proxy in front of some gateways, and returns the cluster as seen through it. */
  async proxy(t: TestContext, gateways: Process[]): Promise<Cluster> {
    const address = `127.0.0.1:${String(await freePorts(1))}`;
    run(t, ["proxy", "--http", address, ...gateways.map(({ url }) => String(url))]);
    const proxied = this.at(`http://${address}`);
    await until("the proxy", async () => (await proxied.ready()) === 200);
    return proxied;
  }

  async ready(): Promise<number> {
    const reply = await fetch(`${this.url}/ready`);
    await reply.text();
    return reply.status;
  }

  async status(): Promise<{ gateways: Process[]; stages: Process[] }> {
    const { stdout } = await promisify(execFile)(baton, ["status", "--json", "--dir", this.dir]);
    const { gateways, endpoints } = JSON.parse(stdout) as { gateways: Process[]; endpoints: Process[] };
    return { gateways, stages: endpoints.filter((stage) => stage.state === "serving") };
  }

  /** Waits for a last stage that is running `count` generations or more. */
  busyStage(count: number): Promise<Process> {
    return until("a busy stage", async () =>
      (await this.status()).stages.find(({ stage, live }) => stage === 1 && live >= count),
    );
  }
}
