// Polls the server and passes each reply to its panels.

import { renderContention } from "./contention.js";
import { Freshness } from "./freshness.js";
import { renderLoad } from "./load.js";
import { renderStaleStatus, renderStatus } from "./status.js";
import { getTrafficPath, renderTraffic } from "./traffic.js";

const requestTimeoutMilliseconds = 10_000;
const retryDelayMilliseconds = 2000;

async function fetchJSON(path) {
  const response = await fetch(`${location.origin}${location.pathname}api/${path}`, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (response.status === 401) location.reload();
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

// pollEndpoint updates the panels whose data-source attribute is name.
async function pollEndpoint({ name, intervalMilliseconds, render, getPath = () => name, renderStale = () => {} }) {
  const freshness = new Freshness(name, intervalMilliseconds, renderStale);
  for (;;) {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    let delayMilliseconds = intervalMilliseconds;
    try {
      render(await fetchJSON(getPath()));
      freshness.recordSuccess();
    } catch (error) {
      freshness.recordFailure(error);
      delayMilliseconds = retryDelayMilliseconds;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMilliseconds));
  }
}

pollEndpoint({ name: "status", intervalMilliseconds: 2000, render: renderStatus, renderStale: renderStaleStatus });
pollEndpoint({ name: "traffic", intervalMilliseconds: 2500, render: renderTraffic, getPath: getTrafficPath });
pollEndpoint({ name: "load", intervalMilliseconds: 5000, render: renderLoad });
// Ranking keys scans every server's lock cache, so it has the longest interval.
pollEndpoint({ name: "contention", intervalMilliseconds: 10_000, render: renderContention });
