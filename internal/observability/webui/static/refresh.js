// Refreshes the report, and shows a notice whenever the report is not current.
import { patchNode } from "./patch.js";

const refreshIntervalMs = 2000;
const requestTimeoutMs = 10000;
// In a partition, a report takes 3 s to build.
const maxAgeMs = 7000;

const report = /** @type {HTMLElement} */ (document.querySelector("main"));
const notice = /** @type {HTMLElement} */ (document.getElementById("stale"));
const gatewayLinks = /** @type {HTMLElement} */ (document.getElementById("gateways"));
const ageLabel = /** @type {HTMLElement} */ (document.getElementById("age"));
let title = document.title;
// Date.now counts a suspend of this machine, unlike performance.now.
let refreshedAt = Date.now();
let hasFailed = false;

function updateNotice() {
  const ageMs = Date.now() - refreshedAt;
  notice.hidden = !hasFailed && ageMs <= maxAgeMs;
  ageLabel.textContent = `${Math.round(ageMs / 1000)} s`;
  document.title = notice.hidden ? title : "Out of date · Meridian";
}

async function refreshReport() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMs) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    const nextReport = page.querySelector("main");
    if (!response.ok || !nextReport) {
      throw new Error(`the response has no report: HTTP status ${response.status}`);
    }
    patchNode(report, nextReport);
    patchNode(gatewayLinks, page.getElementById("gateways") ?? gatewayLinks);
    title = page.title;
    refreshedAt = Date.now();
    hasFailed = false;
  } catch {
    hasFailed = true;
  }
  updateNotice();
  setTimeout(refreshReport, refreshIntervalMs);
}

setTimeout(refreshReport, refreshIntervalMs);
setInterval(updateNotice, 1000);
document.addEventListener("visibilitychange", updateNotice);
