/** The canonical encoding. Byte strings are lower-case hex outside this module. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { VerificationError } from "./errors.js";

/** Hex digits without a prefix. Inputs may have either case; outputs are lower-case. */
export type Hex = string;

/** An integer that any sender chooses. It is a decimal string from 2^53 on, and a number below. */
export type Uint64 = number | string;

export { concatBytes };

const UTF8_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
const HEX_DIGITS = "0123456789abcdef";
/** This buffer holds the input of a hash, since allocating an array takes as long as hashing it. */
const HASH_INPUT = new Uint8Array(1024);
/** The most bytes that one call of `String.fromCharCode` converts. */
const MAX_HEX_CHUNK_BYTES = 1024;

/** Builds a flat string. Concatenating the digits would leave a tree of strings to the garbage collector. */
export function bytesToHex(bytes: Uint8Array, start = 0, end = bytes.length): Hex {
  const chunkEnd = Math.min(end, start + MAX_HEX_CHUNK_BYTES);
  const codes = new Array<number>(2 * (chunkEnd - start));
  for (let index = start; index < chunkEnd; index++) {
    const byte = bytes[index] ?? 0;
    codes[2 * (index - start)] = HEX_DIGITS.charCodeAt(byte >> 4);
    codes[2 * (index - start) + 1] = HEX_DIGITS.charCodeAt(byte & 15);
  }
  const text = String.fromCharCode.apply(null, codes);
  return chunkEnd === end ? text : text + bytesToHex(bytes, chunkEnd, end);
}

/** Like `JSON.parse`, but an integer that a number would round becomes a decimal string. */
export function parseExactJson(text: string): unknown {
  // The patterns below require valid JSON.
  const value: unknown = JSON.parse(text);
  if (!/[:,[]\s*\d{16}/.test(text)) return value;
  const quoteIfUnsafe = (token: string) =>
    /^\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token;
  return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|[-\d][-+.\deE]*/g, quoteIfUnsafe));
}

export function createMalformedError(message: string): VerificationError {
  return new VerificationError("malformed", message);
}

/** Decodes `value`, which must hold `byteCount` bytes if that is given. */
export function decodeHex(name: string, value: Hex, byteCount?: number): Uint8Array {
  let bytes;
  try {
    bytes = hexToBytes(value);
  } catch {
    throw createMalformedError(`${name} must be an even number of hex digits, without a prefix`);
  }
  if (byteCount !== undefined && bytes.length !== byteCount) {
    throw createMalformedError(`${name} has ${bytes.length} bytes, expected ${byteCount}`);
  }
  return bytes;
}

/** Encodes `value` as an unsigned little-endian integer of `byteCount` bytes. */
export function encodeInteger(
  name: string,
  value: bigint | number | string,
  byteCount: number,
): Uint8Array {
  const isInteger =
    typeof value === "number" ? Number.isSafeInteger(value) : /^\d+$/.test(String(value));
  const integer = isInteger ? BigInt(value) : -1n;
  if (BigInt.asUintN(8 * byteCount, integer) !== integer) {
    throw createMalformedError(
      `${name} is ${value}, expected a ${8 * byteCount}-bit unsigned integer`,
    );
  }
  const bytes = new Uint8Array(byteCount);
  for (let index = 0, rest = integer; rest > 0n; rest >>= 32n) {
    const word = Number(rest & 0xffffffffn);
    for (let shift = 0; shift < 32 && index < byteCount; shift += 8)
      bytes[index++] = word >>> shift;
  }
  return bytes;
}

export function encodeString(text: string): Uint8Array {
  const bytes = utf8ToBytes(text);
  return concatBytes(encodeInteger("a string length", bytes.length, 4), bytes);
}

/** Parses the text of a JSON file, with or without a byte order mark. `null` has no fields. */
export function parseJsonFile(name: string, text: string): unknown {
  try {
    return JSON.parse(text.replace(/^\uFEFF/, "")) ?? {};
  } catch (error) {
    throw createMalformedError(`${name} is not JSON: ${String(error)}`);
  }
}

/** Returns `SHA-256(tag ‖ parts)`. `tag` is ASCII. */
export function hashTagged(tag: string, ...parts: Uint8Array[]): Uint8Array {
  const length = parts.reduce((sum, part) => sum + part.length, tag.length);
  const input =
    length <= HASH_INPUT.length ? HASH_INPUT.subarray(0, length) : new Uint8Array(length);
  let offset = 0;
  for (; offset < tag.length; offset++) input[offset] = tag.charCodeAt(offset);
  for (const part of parts) {
    input.set(part, offset);
    offset += part.length;
  }
  return sha256(input);
}

/** Reads fields in order. Every failure is a `malformed` error. */
export class Reader {
  #offset = 0;

  private constructor(
    private readonly name: string,
    private readonly bytes: Uint8Array,
  ) {}

  /** Decodes all of `encoding` with `readValue`. */
  static decode<T>(name: string, encoding: Hex, readValue: (reader: Reader) => T): T {
    return Reader.decodeBytes(name, decodeHex(name, encoding), readValue);
  }

  static decodeBytes<T>(name: string, bytes: Uint8Array, readValue: (reader: Reader) => T): T {
    const reader = new Reader(name, bytes);
    const value = readValue(reader);
    if (reader.#offset !== reader.bytes.length) {
      throw createMalformedError(
        `${name} has ${reader.bytes.length} bytes, expected ${reader.#offset}`,
      );
    }
    return value;
  }

  /** Skips `byteCount` bytes, and returns the offset of the first. */
  #consumeBytes(byteCount: number): number {
    const end = this.#offset + byteCount;
    if (end > this.bytes.length) {
      throw createMalformedError(
        `${this.name} has ${this.bytes.length} bytes, expected at least ${end}`,
      );
    }
    this.#offset = end;
    return end - byteCount;
  }

  readBytes(byteCount: number): Uint8Array {
    return this.bytes.subarray(this.#consumeBytes(byteCount), this.#offset);
  }

  /** Returns the result of `readValue`, and the bytes that it has read. */
  captureBytes<T>(readValue: (reader: Reader) => T): [T, Uint8Array] {
    const start = this.#offset;
    return [readValue(this), this.bytes.subarray(start, this.#offset)];
  }

  readHex(byteCount: number): Hex {
    return bytesToHex(this.bytes, this.#consumeBytes(byteCount), this.#offset);
  }

  /** Returns the little-endian integer from `start` to `end`, which is rounded from 2^53 on. */
  #sumBytes(start: number, end: number): number {
    let sum = 0;
    for (let index = end - 1; index >= start; index--) sum = 256 * sum + (this.bytes[index] ?? 0);
    return sum;
  }

  readInteger(byteCount: number): bigint {
    const start = this.#consumeBytes(byteCount);
    let sum = 0n;
    for (let end = this.#offset; end > start; end -= 4) {
      const wordStart = Math.max(end - 4, start);
      sum = (sum << BigInt(8 * (end - wordStart))) | BigInt(this.#sumBytes(wordStart, end));
    }
    return sum;
  }

  /** Reads a counter, a length or a time. Values of 2^53 and above are refused, never rounded. */
  readNumber(byteCount = 8): number {
    const value = this.#sumBytes(this.#consumeBytes(byteCount), this.#offset);
    if (value <= Number.MAX_SAFE_INTEGER) return value;
    this.#offset -= byteCount;
    const counter = this.readInteger(byteCount);
    throw createMalformedError(`${this.name} has the counter ${counter}, expected less than 2^53`);
  }

  /** Reads an integer that a sender chooses. From 2^53 on, it is a decimal string. */
  readUint64(): Uint64 {
    const value = this.readInteger(8);
    return value <= Number.MAX_SAFE_INTEGER ? Number(value) : String(value);
  }

  readString(): string {
    const bytes = this.readBytes(this.readNumber(4));
    try {
      return UTF8_DECODER.decode(bytes);
    } catch {
      throw createMalformedError(`${this.name} has a string that is not UTF-8`);
    }
  }

  /** Reads a one-byte index into `variants`. */
  readVariant<T>(variants: readonly T[]): T {
    const index = this.readNumber(1);
    const variant = variants[index];
    if (variant === undefined) {
      throw createMalformedError(
        `${this.name} has variant ${index}, expected less than ${variants.length}`,
      );
    }
    return variant;
  }

  readTag(tag: string): void {
    if (this.readHex(tag.length) !== bytesToHex(utf8ToBytes(tag))) {
      throw createMalformedError(`${this.name} must start with the tag ${tag}`);
    }
  }
}
