import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { type RequestFields, RequestFrameSchema, type Response, ResponseFrameSchema } from "./wire.js";

/** The magic and the protocol version. */
export const PREFACE = Buffer.from("MRDC\x00\x00\x00\x01", "latin1");

const HEADER_SIZE = 4;
const MAX_FRAME_SIZE = 1 << 20;
/** A frame is written once it has this size, so that the server works while later requests are encoded. */
const FLUSH_SIZE = 4096;

/** Joins the requests of one event loop iteration into frames. */
export class FrameWriter {
  #items: Uint8Array[] = [];
  #size = 0;

  constructor(private readonly writeFrame: (frame: Buffer) => void) {}

  addRequest(request: RequestFields): void {
    // A concatenation of encoded RequestFrames is a RequestFrame.
    const item = toBinary(RequestFrameSchema, create(RequestFrameSchema, { requests: [request] }));
    if (this.#size === 0) setImmediate(() => this.#flushFrame());
    this.#items.push(item);
    this.#size += item.length;
    if (this.#size >= FLUSH_SIZE) this.#flushFrame();
  }

  #flushFrame(): void {
    if (this.#size === 0) return;
    const frame = Buffer.concat([Buffer.alloc(HEADER_SIZE), ...this.#items]);
    frame.writeUInt32BE(this.#size);
    this.#items = [];
    this.#size = 0;
    this.writeFrame(frame);
  }
}

/** Decodes a gateway's preface and frames. */
export class FrameReader {
  #input = Buffer.alloc(0);
  #hasPreface = false;

  /** Returns the responses that chunk completes. After an exception the connection must be closed. */
  decodeChunk(chunk: Buffer): Response[] {
    this.#input = Buffer.concat([this.#input, chunk]);
    if (!this.#hasPreface) {
      if (this.#input.length < PREFACE.length) return [];
      const preface = this.#takeBytes(PREFACE.length);
      if (!preface.equals(PREFACE))
        throw new Error(
          `the preface is ${preface.toString("hex")}, expected ${PREFACE.toString("hex")} (MRDC, version 1)`,
        );
      this.#hasPreface = true;
    }
    const frames = [];
    while (this.#input.length >= HEADER_SIZE) {
      const size = this.#input.readUInt32BE();
      if (size > MAX_FRAME_SIZE) throw new Error(`frame size (${size}) exceeds ${MAX_FRAME_SIZE}`);
      if (this.#input.length < HEADER_SIZE + size) break;
      frames.push(fromBinary(ResponseFrameSchema, this.#takeBytes(HEADER_SIZE + size).subarray(HEADER_SIZE)));
    }
    return frames.flatMap((frame) => frame.responses);
  }

  #takeBytes(size: number): Buffer {
    const bytes = this.#input.subarray(0, size);
    this.#input = this.#input.subarray(size);
    return bytes;
  }
}
