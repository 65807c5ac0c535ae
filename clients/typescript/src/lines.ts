import { parseJSON } from "./json.js";

/** Yields the parsed lines that each chunk of newline-delimited JSON completes. A blank line is a heartbeat. */
export async function* parseLines<Line>(chunks: AsyncIterable<string>): AsyncGenerator<Line[], void> {
  let partialLine = "";
  for await (const chunk of chunks) {
    const lines = chunk.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop()!;
    yield lines.filter(Boolean).map((line) => parseJSON(line));
  }
}
