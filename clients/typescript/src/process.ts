import { readFileSync, statSync } from "node:fs";
import type { RequestFields } from "./wire.js";

/** Returns the name by which a host agent identifies this process, or undefined without Linux's /proc. */
export function readProcessName(): RequestFields["process"] {
  try {
    return {
      bootId: readFileSync("/proc/sys/kernel/random/boot_id", "utf8").trim(),
      pidNamespace: statSync("/proc/self/ns/pid", { bigint: true }).ino,
      pid: process.pid,
    };
  } catch {
    return undefined;
  }
}
