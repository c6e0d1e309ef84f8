import { readFileSync, statSync } from "node:fs";
import { hostname } from "node:os";
import { checkRange } from "./validate.js";
import type { RequestFields } from "./wire.js";

const MAX_HOST_ID_SIZE = 128;

/** Returns the ID that all clients of this machine share. */
export function readHostId(configuredId: string | undefined): string {
  const hostId = [configuredId, process.env.MERIDIAN_HOST_ID, readProcessName()?.bootId].find(Boolean) ?? hostname();
  checkRange("hostId size in bytes", Buffer.byteLength(hostId), 0, MAX_HOST_ID_SIZE);
  return hostId;
}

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
