// The panel that shows which resources are saturated, and by whom.

import { createBadge, createElement, createNote, createTableRow, setContent, setListContent } from "./dom.js";
import { formatCount, formatDuration, formatNumber, formatPercent } from "./format.js";

const maxOwnerCount = 5;
const maxNameCount = 3;

function createOwnerRow(owner) {
  return createTableRow("td", [`${owner.is_access_key ? "key" : "task"} ${owner.name}`,
    formatPercent(owner.share), formatDuration(owner.mean_wait_ns), formatNumber(owner.refusals_per_second)]);
}

function createResourceItem({ resource, used, saturated, owners }) {
  const suffix = saturated.length > maxNameCount ? ", …" : "";
  return createElement("div", {},
    createElement("div", { class: "statement" }, createBadge("warning", resource.replaceAll("_", " ")),
      createNote(`${saturated.length} of ${used} in use: ${saturated.slice(0, maxNameCount).join(", ")}${suffix}`)),
    createElement("table", {}, createTableRow("th", ["Used by", "Share", "Mean wait", "Refused/s"]), ...owners.slice(0, maxOwnerCount).map(createOwnerRow)));
}

export function renderLoad({ saturated, missing_server_count: missingCount }) {
  setContent("load-coverage", missingCount > 0 ? `without ${formatCount(missingCount, "server")}` : "");
  setListContent("load", saturated.map(createResourceItem), "No resource is saturated.");
}
