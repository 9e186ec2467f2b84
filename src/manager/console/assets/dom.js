// Builds and updates DOM trees. Strings always become text nodes, so a name is never parsed.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SVG_TAGS = new Set(["svg", "line", "path", "rect", "text", "title"]);

/**
 * @param {string} tag
 * @param {Record<string, string | number | boolean>} attributes False values are omitted.
 * @param {Content[]} children False values are omitted.
 */
export function createElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS(SVG_NAMESPACE, tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children) {
    if (child !== false) element.append(child);
  }
  return element;
}

/**
 * @template {Element} T
 * @param {string} selector
 * @param {new () => T} type
 */
export function findElement(selector, type) {
  const element = document.querySelector(selector);
  if (element instanceof type) return element;
  throw new Error(`selector ${selector} matches no ${type.name}`);
}

/**
 * Leaves an equal text in place, so that a screen reader does not announce it again.
 * @param {string} selector
 * @param {string} text
 */
export function setText(selector, text) {
  updateChildren(findElement(selector, HTMLElement), [text !== "" && text]);
}

/**
 * Makes the children of parent equal to contents. It reuses nodes, which preserves the focus, the
 * selection and typed text across refreshes.
 * @param {Element} parent
 * @param {Content[]} contents
 */
export function updateChildren(parent, contents) {
  const focused = document.activeElement;
  const target = focused && parent.contains(focused) && describeRowTarget(focused);
  copyChildren(createElement("div", {}, ...contents), parent);
  if (!target || (focused.isConnected && describeRowTarget(focused) === target)) return;
  // The rows have shifted, so that node now acts on another one.
  const successor = [...parent.querySelectorAll("tbody :is(a, button)")]
    .find((element) => describeRowTarget(element) === target) || parent;
  if (successor instanceof HTMLElement) successor.focus({ preventScroll: true });
}

/**
 * Returns what a link or a button in a table's row acts on, and otherwise an empty string.
 * @param {Element} element
 */
function describeRowTarget(element) {
  if (!element.matches("tbody :is(a, button)")) return "";
  return ["href", "data-control", "value"].map((name) => element.getAttribute(name)).join(" ");
}

/**
 * @param {Element} source
 * @param {Element} target
 */
function copyChildren(source, target) {
  const nodes = [...source.childNodes];
  for (const surplus of [...target.childNodes].slice(nodes.length)) surplus.remove();
  nodes.forEach((node, index) => {
    const current = target.childNodes[index];
    if (!current) {
      target.append(node);
    } else if (current instanceof Element && node instanceof Element &&
               current.tagName === node.tagName) {
      copyAttributes(node, current);
      copyChildren(node, current);
    } else if (!current.isEqualNode(node)) {
      current.replaceWith(node);
    }
  });
}

/**
 * @param {Element} source
 * @param {Element} target
 */
function copyAttributes(source, target) {
  for (const name of target.getAttributeNames()) {
    if (!source.hasAttribute(name)) target.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (target.getAttribute(name) !== value) target.setAttribute(name, value);
  }
}
