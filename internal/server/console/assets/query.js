// The query form, and its representation in the URL fragment: one `types` and one `tags` parameter
// per item, each with one name per line, `includesErasures` if it is set, and the page as `before` or `after`.

import { createElement, getElement, getInput } from "./dom.js";

/** @param {string} tag */
export function createTagLink(tag) {
  const href = `#events?${new URLSearchParams({ types: "", tags: formatName(tag) })}`;
  return Object.assign(createElement("a", "tag truncated", tag), { href, title: tag });
}

/**
 * Quotes a name that contains a line break, or anything else that JSON escapes.
 * @param {string} name
 */
function formatName(name) {
  const quoted = JSON.stringify(name);
  return quoted === `"${name}"` && name === name.trim() ? name : quoted;
}

/**
 * Returns one name per line. A line in double quotes is a JSON string; others are trimmed.
 * @param {string} text
 * @returns {string[]}
 */
function parseNames(text) {
  const lines = text.split("\n").map((line) => line.trim());
  return lines.filter(Boolean).map((line) => (line.startsWith('"') ? JSON.parse(line) : line));
}

export function addQueryItem(types = "", tags = "") {
  const items = getElement("query-items");
  const typesLabel = items.childElementCount > 0 ? "Or any of these types" : "Any of these types";
  items.append(
    createElement(
      "div",
      "query-item",
      createField(typesLabel, "types", types),
      createField("With all of these tags", "tags", tags),
    ),
  );
}

/** @param {string} label @param {string} name @param {string} value */
function createField(label, name, value) {
  return createElement(
    "label",
    "",
    label,
    Object.assign(createElement("textarea", ""), { name, value, placeholder: "no filter", spellcheck: false }),
  );
}

/** Returns the URL fragment that represents the form. */
export function encodeQueryForm() {
  const fields = [...getElement("query-items").querySelectorAll("textarea")];
  const parameters = new URLSearchParams(fields.map(({ name, value }) => [name, value]));
  if (getInput("includes-erasures").checked) parameters.set("includesErasures", "");
  return `#events?${parameters}`;
}

/** @param {string} fragment */
function parseParameters(fragment) {
  return new URLSearchParams(fragment.replace(/^[^?]*/, ""));
}

/** @returns {PageRange} */
export function getRange() {
  const entries = [...parseParameters(location.hash)].filter(([name]) => name === "before" || name === "after");
  return Object.fromEntries(entries.map(([name, value]) => [name, Number(value)]));
}

/** @param {string} fragment @param {PageRange} range */
export function replaceRange(fragment, { before, after }) {
  const parameters = parseParameters(fragment);
  for (const [name, position] of Object.entries({ before, after })) {
    if (Number.isFinite(position)) parameters.set(name, String(position));
    else parameters.delete(name);
  }
  return `#events?${parameters}`;
}

function decodeFragment() {
  const parameters = parseParameters(location.hash);
  const [types, tags] = [parameters.getAll("types"), parameters.getAll("tags")];
  return Array.from({ length: Math.max(1, types.length, tags.length) }, (_, index) => ({
    types: types[index] ?? "",
    tags: tags[index] ?? "",
  }));
}

export function fillQueryForm() {
  getElement("query-items").replaceChildren();
  for (const { types, tags } of decodeFragment()) addQueryItem(types, tags);
  getInput("includes-erasures").checked = includesErasures();
}

function includesErasures() {
  return parseParameters(location.hash).has("includesErasures");
}

/**
 * Returns the non-empty items of the URL fragment.
 * @returns {{items: QueryItem[], includesErasures: boolean}}
 */
export function getQuery() {
  const items = decodeFragment().map(({ types, tags }) => ({ types: parseNames(types), tags: parseNames(tags) }));
  return {
    items: items.filter(({ types, tags }) => types.length + tags.length > 0),
    includesErasures: includesErasures(),
  };
}
