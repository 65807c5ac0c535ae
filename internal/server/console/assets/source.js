// Events are shown from their JSON text. Parsing would reorder fields, drop repeated ones and round
// numbers, and printing the result would overflow the stack on deeply nested data.

const TOKEN_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|\{\}|\[\]|[{}[\],:]|[^\s"{}[\],:]+/g;
/** In a read's response, the fields of an event are within `{"events": [{`. */
const FIELD_DEPTH = 3;
/** Deeper values stay on one line, so that the output is not quadratic in the depth. */
const MAX_INDENTED_DEPTH = 20;

/** @param {string} token */
function getDepthChange(token) {
  return token === "{" || token === "[" ? 1 : token === "}" || token === "]" ? -1 : 0;
}

/**
 * Replaces the escapes in the strings of `source` by their characters, except those that JSON requires.
 * @param {string} source
 */
function decodeEscapes(source) {
  return source.replace(TOKEN_PATTERN, (token) => (token.includes("\\") ? JSON.stringify(JSON.parse(token)) : token));
}

/** @param {string} text @returns {ReadResult} */
export function parseReadResult(text) {
  /** @type {ReadResult} */
  const result = JSON.parse(text);
  let [depth, eventIndex, eventStart, dataStart, previous] = [0, 0, 0, 0, ""];
  for (const { 0: token, index } of text.matchAll(TOKEN_PATTERN)) {
    if (depth === FIELD_DEPTH - 1) eventStart = index;
    if (depth === FIELD_DEPTH) {
      if (token === ":") dataStart = previous === '"data"' ? index + 1 : 0;
      if (dataStart && (token === "," || token === "}"))
        result.events[eventIndex].dataSource = decodeEscapes(text.slice(dataStart, index));
      if (token === "}") result.events[eventIndex++].source = decodeEscapes(text.slice(eventStart, index + 1));
    }
    depth += getDepthChange(token);
    previous = token;
  }
  return result;
}

/** @param {string} source */
export function indentJSON(source) {
  let depth = 0;
  const breakLine = () => "\n" + "  ".repeat(depth);
  const parts = Array.from(source.matchAll(TOKEN_PATTERN), ([token]) => {
    const change = getDepthChange(token);
    if (Math.max(depth, (depth += change)) > MAX_INDENTED_DEPTH) return token;
    if (change < 0) return breakLine() + token;
    return change > 0 || token === "," ? token + breakLine() : token === ":" ? ": " : token;
  });
  return parts.join("");
}

/**
 * Returns data that is not JSON, if it is UTF-8 without control characters.
 * @param {StoredEvent} event
 */
export function decodeText({ dataBase64 }) {
  if (!dataBase64) return undefined;
  const text = new TextDecoder().decode(Uint8Array.from(atob(dataBase64), (character) => character.charCodeAt(0)));
  return /[^\P{Cc}\t\n\r]|\ufffd/u.test(text) ? undefined : text;
}
