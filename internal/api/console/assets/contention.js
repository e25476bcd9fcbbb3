// The table of contended keys.

import { createElement, createTableRow, setListContent } from "./dom.js";
import { formatNumber } from "./format.js";

// renderContention shows lock.resource, in which the server has escaped control and bidirectional characters.
export function renderContention({ locks }) {
  const table = createElement("table", {}, createTableRow("th", ["Key", "Holder", "Waiting now", "Recent waits"]),
    ...locks.map((lock) => createTableRow("td", [lock.resource, lock.holder, formatNumber(lock.waiters), formatNumber(lock.recent_waits)])));
  setListContent("contention", locks.length > 0 ? [table] : [], "No request has queued for a key recently.");
}
