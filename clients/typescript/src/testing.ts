import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import type { Config } from "./config.js";

const START_TIMEOUT_MS = 60_000;
const STOP_TIMEOUT_MS = 30_000;

/** A real one-node cluster for an application's tests. It ends with this process at the latest. */
export class TestServer {
  private constructor(
    private readonly child: ChildProcess,
    private readonly exited: Promise<unknown>,
    /** For Client.connect. */
    readonly config: Config,
    readonly httpUrl: string,
  ) {}

  /**
   * Runs `meridian test-server` from MERIDIAN_BINARY, or else from PATH, and resolves once it grants locks. Without
   * namespaces it creates "test".
   */
  static async start(...namespaces: string[]): Promise<TestServer> {
    const { MERIDIAN_BINARY: binary = "" } = process.env;
    const flags = ["--stop-on-stdin-eof", ...namespaces.map((name) => `--namespace=${name}`)];
    const child = spawn(binary || "meridian", ["test-server", ...flags], { stdio: ["pipe", "pipe", "inherit"] });
    await once(child, "spawn").catch((cause: unknown) => {
      throw new Error("put the program meridian in PATH, or set MERIDIAN_BINARY to its path", { cause });
    });
    const exited = once(child, "exit");
    const timer = setTimeout(() => child.kill("SIGKILL"), START_TIMEOUT_MS);
    const line = await createInterface({ input: child.stdout })[Symbol.asyncIterator]().next();
    clearTimeout(timer);
    if (line.done) throw new Error("meridian test-server has not started; its standard error has the cause");
    const description = JSON.parse(line.value) as { endpoint: string; http_url: string };
    return new TestServer(child, exited, { endpoints: [description.endpoint] }, description.http_url);
  }

  /** Stops the server, which deletes its data. */
  async stop(): Promise<void> {
    const timer = setTimeout(() => this.child.kill("SIGKILL"), STOP_TIMEOUT_MS);
    this.child.kill();
    await this.exited;
    clearTimeout(timer);
  }
}
