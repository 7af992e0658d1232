// Making elements, and changing them in place. A string only ever becomes a text node.

const SVG = new Set(["svg", "line", "polyline", "circle", "text", "title"]);

/** `h("td.number", { title }, ...children)`. Children that are null or false are left out. */
export function h(name, ...rest) {
  const [tag, ...classes] = name.split(".");
  const node = SVG.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length) node.classList.add(...classes);
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (value != null) set(node, key, value);
  }
  node.append(...rest.flat(Infinity).filter((child) => child != null && child !== false));
  return node;
}

function set(node, key, value) {
  // The page's policy forbids style attributes, but not this.
  if (key === "style") node.style.cssText = value;
  else node.setAttribute(key, value);
}

/** Touches only what differs, so that a refresh keeps the selection, the focus and a click. */
export function show(parent, ...children) {
  patch(parent, h("div", children));
}

function patch(parent, model) {
  const wanted = [...model.childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.isEqualNode(next)) return;
    else if (old.nodeName !== next.nodeName || !next.attributes) old.replaceWith(next);
    else {
      for (const key of old.getAttributeNames()) if (!next.hasAttribute(key)) old.removeAttribute(key);
      for (const { name, value } of next.attributes) set(old, name, value);
      patch(old, next);
    }
  });
}
