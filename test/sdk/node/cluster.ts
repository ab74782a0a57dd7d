import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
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

export function kill(victim: Process | undefined): void {
  assert(victim && victim.pid > 0, "status gave no pid");
  process.kill(victim.pid, "SIGKILL");
}

async function freePort(): Promise<number> {
  const probe = createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const { port } = probe.address() as AddressInfo;
  await once(probe.close(), "close");
  return port;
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

  static async up(t: TestContext, replicas: number): Promise<Cluster> {
    const dir = await mkdtemp(join(tmpdir(), "baton-"));
    const port = String(await freePort());
    const shape = ["--replicas", String(replicas), "--stages", "2", "--gateways", "1", "--directories", "1"];
    const up = spawn(baton, ["up", "--dir", dir, "--port", port, "--no-restart", ...shape], {
      stdio: ["ignore", "ignore", "inherit"],
    });
    const exited = once(up, "exit");
    t.after(async () => {
      up.kill("SIGTERM");
      await exited;
      await rm(dir, { recursive: true });
    });
    const cluster = new Cluster(dir, `http://127.0.0.1:${port}`);
    await until(
      "every stage to serve",
      async () => (await cluster.status()).stages.length === 2 * replicas && (await cluster.ready()) === 200,
    );
    return cluster;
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
