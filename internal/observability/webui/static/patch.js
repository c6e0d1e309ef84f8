// Updates a DOM tree in place. Unchanged nodes keep their selection, focus and scroll position.

/**
 * Makes current equal to next. Children correspond by id, and otherwise by order.
 * @param {Node} current
 * @param {Node} next
 */
export function patchNode(current, next) {
  if (current.isEqualNode(next)) {
    return;
  }
  if (current instanceof Element && next instanceof Element) {
    patchAttributes(current, next);
    patchChildren(current, next);
  } else {
    current.nodeValue = next.nodeValue;
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchAttributes(current, next) {
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) {
      current.removeAttribute(name);
    }
  }
  for (const { name, value } of next.attributes) {
    current.setAttribute(name, value);
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 */
function patchChildren(current, next) {
  const unmatched = Map.groupBy(current.childNodes, getKey);
  const children = [...next.childNodes].map((child) => {
    const match = unmatched.get(getKey(child))?.shift() ?? child;
    patchNode(match, child);
    return match;
  });
  for (const child of [...unmatched.values()].flat()) {
    child.remove();
  }
  let cursor = current.firstChild;
  for (const child of children) {
    if (child === cursor) {
      cursor = cursor.nextSibling;
    } else {
      current.insertBefore(child, cursor);
    }
  }
}

/**
 * Text is keyed by the element before it, so that inserting or removing an element
 * moves no other. A move would end the selection.
 * @param {Node} node
 * @returns {string}
 */
function getKey(node) {
  if (node instanceof Element) {
    return `${node.nodeName}#${node.id}`;
  }
  return node.previousSibling ? `after ${getKey(node.previousSibling)}` : "first";
}
