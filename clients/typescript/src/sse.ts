/** A server-sent event. `name` is empty for an unnamed one. */
export interface Message {
  name: string;
  id: string;
  data: string;
}

/** Parses the server's event stream, in which a message has one data line and lines end with LF. */
export class MessageParser {
  #partialLine = "";
  #message: Message = { name: "", id: "", data: "" };

  /** Returns the messages that `chunk` completes. */
  parseChunk(chunk: string): Message[] {
    const lines = chunk.split("\n");
    lines[0] = this.#partialLine + lines[0];
    this.#partialLine = lines.pop() ?? "";
    const messages: Message[] = [];
    for (const line of lines) {
      if (line.startsWith("event:")) this.#message.name = line.slice("event:".length).trim();
      else if (line.startsWith("id:")) this.#message.id = line.slice("id:".length).trim();
      else if (line.startsWith("data:")) this.#message.data = line.slice("data:".length);
      else if (line === "") {
        if (this.#message.data) messages.push(this.#message);
        this.#message = { name: "", id: "", data: "" };
      }
    }
    return messages;
  }
}
