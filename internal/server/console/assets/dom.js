// Strings enter the document only as text nodes, never as markup.

/**
 * @template {keyof HTMLElementTagNameMap} Name
 * @param {Name} name
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(name, className, ...children) {
  const element = document.createElement(name);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/** @param {{label: string, color: string}} state */
export function createBadge({ label, color }) {
  return createElement("span", `badge ${color}`, label);
}

/**
 * Wraps the parts of `text` that are between backticks in code elements.
 * @param {string} text
 */
export function createCodeSpans(text) {
  return text.split("`").map((part, index) => (index % 2 === 1 ? createElement("code", "", part) : part));
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * Makes the children of the element with `id` equal to `children`. Existing nodes are updated in
 * place, so focus, selection and a click in progress survive a refresh. Listeners are not copied.
 * @param {string} id
 * @param {Node[]} children
 */
export function renderChildren(id, children) {
  patchChildren(getElement(id), children);
}

/** @param {Element} parent @param {Node[]} children */
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const existing = parent.childNodes[index];
    if (!existing) parent.append(child);
    else if (!existing.isEqualNode(child)) patchNode(existing, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild?.remove();
}

/** @param {ChildNode} target @param {Node} source */
function patchNode(target, source) {
  if (!(target instanceof Element && source instanceof Element) || target.tagName !== source.tagName) {
    target.replaceWith(source);
    return;
  }
  for (const name of target.getAttributeNames()) if (!source.hasAttribute(name)) target.removeAttribute(name);
  for (const { name, value } of source.attributes) target.setAttribute(name, value);
  patchChildren(target, [...source.childNodes]);
}
