// Replaces the report periodically. A page reload would discard the lookup field's text.
const refreshIntervalMs = 3000;
const requestTimeoutMs = 10000;

async function fetchReport() {
  const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMs) });
  if (!response.ok) {
    throw new Error(`HTTP status ${response.status}`);
  }
  return new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
}

async function refreshReport() {
  if (!document.hidden && getSelection().isCollapsed) {
    const report = await fetchReport().catch(() => null);
    document.getElementById("stale").hidden = report !== null;
    if (report) {
      document.querySelector("main").replaceWith(report);
    }
  }
  setTimeout(refreshReport, refreshIntervalMs);
}

setTimeout(refreshReport, refreshIntervalMs);
