import assert from "node:assert/strict";
import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

const WAIT_TIMEOUT_MS = 120_000;

/** The secrets of a test cluster, by right. */
export const TOKENS = {
  admin: "admin-secret-for-tests",
  read: "read-secret-for-tests",
  append: "append-secret-for-tests",
  "read,append": "worker-secret-for-tests",
};

/** May use only tags that start with "account:", and append only the type "Deposited". */
export const TELLER_TOKEN = {
  name: "teller",
  secret: "teller-secret-for-tests",
  rights: "read,append",
  read: { "tag-prefixes": ["account:"] },
  append: { types: ["Deposited"], "tag-prefixes": ["account:"] },
};

/** Polls `isSatisfied` until it returns true. */
export async function waitUntil(description: string, isSatisfied: () => boolean | Promise<boolean>): Promise<void> {
  const deadline = performance.now() + WAIT_TIMEOUT_MS;
  while (!(await isSatisfied())) {
    assert.ok(performance.now() < deadline, `timeout while waiting until ${description}`);
    await setTimeout(20);
  }
}

/** A `tagstore dev` cluster with tokens. TAGSTORE_BINARY names a binary that is already built. */
export class Cluster {
  nodes: { pid: number; httpAddress: string; grpcAddress: string }[] = [];
  readonly #directory = mkdtempSync(join(tmpdir(), "tagstore-test-"));
  #supervisor?: ChildProcess;

  /** Preallocation takes 2 GiB per node, so it suits only a cluster that runs alone. */
  constructor(private readonly preallocatesMemory = false) {}

  get endpoints(): string[] {
    return this.nodes.map((node) => `http://${node.httpAddress}`);
  }

  async start(nodeCount = 3, partitionCount = 8): Promise<void> {
    const { TAGSTORE_BINARY: binary = this.#buildBinary(), ...env } = process.env;
    const tokensPath = join(this.#directory, "tokens.yaml");
    writeFileSync(
      tokensPath,
      JSON.stringify([
        ...Object.entries(TOKENS).map(([name, secret]) => ({ name: name.replace(",", "-"), secret, rights: name })),
        TELLER_TOKEN,
      ]),
    );
    const dataDirectory = join(this.#directory, "data");
    const flags = [
      "--data-dir",
      dataDirectory,
      "--base-port",
      "0",
      "--partitions",
      `${partitionCount}`,
      "--token",
      TOKENS.admin,
    ];
    const serveFlags = ["--tokens-file", tokensPath, `--preallocate-memory=${this.preallocatesMemory}`];
    const supervisor = spawn(binary, ["dev", "--nodes", `${nodeCount}`, ...flags, "--", ...serveFlags], {
      env,
      stdio: ["ignore", "ignore", "inherit"],
    });
    this.#supervisor = supervisor;
    const manifestPath = join(dataDirectory, "cluster.json");
    await waitUntil("the cluster is ready", () => {
      assert.equal(supervisor.exitCode, null, "tagstore dev exited");
      return existsSync(manifestPath);
    });
    this.nodes = JSON.parse(readFileSync(manifestPath, "utf8")).nodes;
  }

  /** Copies the events of `source` into this empty cluster. */
  restoreFrom(source: Cluster): void {
    const runCommand = (command: string, { nodes }: Cluster) => {
      const flags = ["--endpoints", nodes[0]!.grpcAddress, "--token", TOKENS.admin];
      execFileSync(this.#supervisor!.spawnfile, [command, join(this.#directory, "backup"), ...flags], {
        env: {},
        stdio: "pipe",
      });
    };
    runCommand("backup", source);
    runCommand("restore", this);
  }

  signalNode(index: number, signal: NodeJS.Signals): void {
    process.kill(this.nodes[index]!.pid, signal);
  }

  async stop(): Promise<void> {
    if (this.#supervisor?.kill()) await once(this.#supervisor, "exit");
    rmSync(this.#directory, { recursive: true });
  }

  #buildBinary(): string {
    const path = join(this.#directory, "tagstore");
    execFileSync("go", ["build", "-o", path, "github.com/wildgate/tagstore/cmd/tagstore"]);
    return path;
  }
}
