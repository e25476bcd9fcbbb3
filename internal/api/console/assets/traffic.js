// The request rate and latency plots.

import { Chart } from "./chart.js";
import { setContent } from "./dom.js";
import { formatCount, formatDuration, formatNumber } from "./format.js";

const requestKinds = ["reads", "writes", "listings", "errors"];
// The latest points are fetched again, because a server whose clock is behind still adds to them.
const refetchedPointCount = 3;
const minVisiblePointCount = 25;

const rateChart = new Chart("rate", formatNumber);
const latencyChart = new Chart("latency", formatDuration);
let points = [];

// getTrafficPath also asks again for the points that lack a server which answers now.
export function getTrafficPath() {
  const firstPoint = points.find((point, index) =>
    index >= points.length - refetchedPointCount || point.missingCount > points.at(-1).missingCount);
  return `traffic?since=${firstPoint?.start ?? 0}`;
}

export function renderTraffic(report) {
  const missingCount = report.missing_server_count;
  setContent("traffic-coverage", missingCount > 0 ? `without ${formatCount(missingCount, "unreachable server")}` : "");
  if (report.points.length === 0) return;
  for (const point of report.points) point.missingCount = missingCount;
  const expiredStart = report.points.at(-1).start - report.retention_seconds;
  points = [...points.filter(({ start }) => start > expiredStart && start < report.points[0].start), ...report.points];

  // The plots begin at the first request.
  const visiblePoints = points.slice(points.findIndex((point, index) =>
    index >= points.length - minVisiblePointCount || requestKinds.some((kind) => point[kind] > 0)));
  const times = visiblePoints.map((point) => point.start + report.interval_seconds);
  rateChart.setData(times, Object.fromEntries(requestKinds.map((kind) =>
    [kind, visiblePoints.map((point) => point[kind] / report.interval_seconds)])));
  latencyChart.setData(times, {
    p50: visiblePoints.map((point) => point.p50_ns || null),
    p99: visiblePoints.map((point) => point.p99_ns || null),
  });
}
