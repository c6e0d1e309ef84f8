import assert from "node:assert/strict";
import { test } from "node:test";
import { FrameReader, PREFACE } from "../src/framing.js";

await test("frames are decoded at every chunk boundary", () => {
  const stream = Buffer.concat([PREFACE, Buffer.from("000000040a020805" + "000000040a020806", "hex")]);
  for (let index = 0; index <= stream.length; index++) {
    const reader = new FrameReader();
    const responses = [stream.subarray(0, index), stream.subarray(index)].flatMap((chunk) => reader.decodeChunk(chunk));
    assert.deepEqual(
      responses.map((response) => response.id),
      [5n, 6n],
    );
  }
});

await test("another version and an oversized frame are rejected", () => {
  assert.throws(() => new FrameReader().decodeChunk(Buffer.from("MRDC\x00\x00\x00\x02")), /version 1/);
  assert.throws(
    () => new FrameReader().decodeChunk(Buffer.concat([PREFACE, Buffer.from("00100001", "hex")])),
    /exceeds/,
  );
});
