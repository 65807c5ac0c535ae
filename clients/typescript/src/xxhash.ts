// XXH64 with the seed 0. Node.js has none, and one with bigint takes twice as long.

/** A 64-bit integer as two signed halves. Each method changes it, and returns it. */
class Word {
  constructor(
    public high = 0,
    public low = 0,
  ) {}

  assign(high: number, low: number): this {
    this.high = high | 0;
    this.low = low | 0;
    return this;
  }

  add({ high, low }: Word): this {
    const sum = (this.low >>> 0) + (low >>> 0);
    return this.assign(this.high + high + (sum > 0xffffffff ? 1 : 0), sum);
  }

  xor({ high, low }: Word): this {
    return this.assign(this.high ^ high, this.low ^ low);
  }

  multiply({ high, low }: Word): this {
    const product = Math.imul(this.low, low);
    // The floating-point product is within 2^12 of the exact one, so the rounded quotient is exact.
    const carry = ((this.low >>> 0) * (low >>> 0) - (product >>> 0)) / 2 ** 32 + 0.5;
    return this.assign((carry | 0) + Math.imul(this.high, low) + Math.imul(this.low, high), product);
  }

  /** `bitCount` is from 1 to 31. */
  rotateLeft(bitCount: number): this {
    const { high, low } = this;
    return this.assign((high << bitCount) | (low >>> (32 - bitCount)), (low << bitCount) | (high >>> (32 - bitCount)));
  }
}

const ZERO = new Word();
const PRIME_1 = new Word().assign(0x9e3779b1, 0x85ebca87);
const PRIME_2 = new Word().assign(0xc2b2ae3d, 0x27d4eb4f);
const PRIME_3 = new Word().assign(0x165667b1, 0x9e3779f9);
const PRIME_4 = new Word().assign(0x85ebca77, 0xc2b2ae63);
const PRIME_5 = new Word().assign(0x27d4eb2f, 0x165667c5);
const LANE_SEEDS = [
  new Word().assign(0x60ea27ee, 0xadc0b5d6),
  PRIME_2,
  ZERO,
  new Word().assign(0x61c8864e, 0x7a143579),
];
const LANE_ROTATIONS = [1, 7, 12, 18];

const encoder = new TextEncoder();
const sharedBytes = new Uint8Array(16 << 10);
const sharedView = new DataView(sharedBytes.buffer);
const operand = new Word();

/** Changes and returns `input`. */
function mixRound(input: Word, accumulator: Word): Word {
  return input.multiply(PRIME_2).add(accumulator).rotateLeft(31).multiply(PRIME_1);
}

function readWord(view: DataView, offset: number): Word {
  return operand.assign(view.getInt32(offset + 4, true), view.getInt32(offset, true));
}

/** Hashes the UTF-8 of `text`. */
export function computeXXH64(text: string): bigint {
  const bytes = 3 * text.length <= sharedBytes.length ? sharedBytes : new Uint8Array(3 * text.length);
  const view = bytes === sharedBytes ? sharedView : new DataView(bytes.buffer);
  const length = encoder.encodeInto(text, bytes).written;
  const hash = new Word().add(length < 32 ? PRIME_5 : ZERO);
  let offset = length & ~31;
  if (offset > 0) {
    const lanes = LANE_SEEDS.map(({ high, low }, index) => {
      const lane = new Word(high, low);
      for (let start = 8 * index; start < offset; start += 32) {
        const { high, low } = mixRound(readWord(view, start), lane);
        lane.assign(high, low);
      }
      hash.add(operand.assign(lane.high, lane.low).rotateLeft(LANE_ROTATIONS[index]!));
      return lane;
    });
    for (const lane of lanes) hash.xor(mixRound(lane, ZERO)).multiply(PRIME_1).add(PRIME_4);
  }
  hash.add(operand.assign(0, length));
  for (; offset + 8 <= length; offset += 8)
    hash
      .xor(mixRound(readWord(view, offset), ZERO))
      .rotateLeft(27)
      .multiply(PRIME_1)
      .add(PRIME_4);
  for (; offset + 4 <= length; offset += 4)
    hash
      .xor(operand.assign(0, view.getInt32(offset, true)).multiply(PRIME_1))
      .rotateLeft(23)
      .multiply(PRIME_2)
      .add(PRIME_3);
  for (; offset < length; offset++)
    hash.xor(operand.assign(0, bytes[offset]!).multiply(PRIME_5)).rotateLeft(11).multiply(PRIME_1);
  hash.xor(operand.assign(0, hash.high >>> 1)).multiply(PRIME_2);
  hash.xor(operand.assign(hash.high >>> 29, (hash.high << 3) | (hash.low >>> 29))).multiply(PRIME_3);
  return (BigInt(hash.high >>> 0) << 32n) | BigInt((hash.low ^ hash.high) >>> 0);
}
