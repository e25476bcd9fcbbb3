// Polls the server and passes each reply to its panels.

import { renderContention } from "./contention.js";
import { renderStatus } from "./status.js";
import { getTrafficPath, renderTraffic } from "./traffic.js";

const requestTimeoutMilliseconds = 10_000;
const retryDelayMilliseconds = 2000;
const errorsByRenderer = new Map();

async function fetchJSON(path) {
  const response = await fetch(`${location.origin}${location.pathname}api/${path}`, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
  if (response.status === 401) location.reload();
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response.json();
}

function renderErrors() {
  const [error] = errorsByRenderer.values();
  const banner = document.getElementById("error");
  banner.hidden = !error;
  if (error) banner.textContent = `The data below is stale: the update failed (${error.message}). Retrying. Every other server also has this console.`;
}

async function pollEndpoint(getPath, intervalMilliseconds, render) {
  for (;;) {
    if (document.hidden) await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
    try {
      render(await fetchJSON(getPath()));
      errorsByRenderer.delete(render);
    } catch (error) {
      errorsByRenderer.set(render, error);
    }
    renderErrors();
    await new Promise((resolve) => setTimeout(resolve, errorsByRenderer.has(render) ? retryDelayMilliseconds : intervalMilliseconds));
  }
}

pollEndpoint(() => "status", 2000, renderStatus);
pollEndpoint(getTrafficPath, 2500, renderTraffic);
// Ranking keys scans every server's lock cache, so it has the longest interval.
pollEndpoint(() => "contention", 15_000, renderContention);
