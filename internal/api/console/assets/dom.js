// Element construction. Strings become text nodes and are never parsed as HTML.

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createElement(tag, attributes, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

export function createSVGElement(tag, attributes, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createNote(text) {
  return createElement("span", { class: "muted" }, text);
}

export function createRow(...children) {
  return createElement("div", { class: "row" }, ...children);
}

export function createBadge(tone, text) {
  return createElement("span", { class: "badge", "data-tone": tone }, text);
}

export function createTableRow(cellTag, values) {
  return createElement("tr", {}, ...values.map((value) => createElement(cellTag, {}, value)));
}

export function createLegendEntry(name, value) {
  return createElement("span", { "data-tone": name }, `${name} `, createElement("b", {}, value));
}

export function setContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

// setListContent keeps an unchanged list in place, which preserves the text selection.
export function setListContent(id, items, emptyMessage) {
  const container = document.getElementById(id);
  const content = createElement("div", {}, ...items);
  if (items.length === 0 && emptyMessage) content.append(createElement("p", { class: "empty" }, emptyMessage));
  if (!content.isEqualNode(container.firstChild)) container.replaceChildren(content);
}
