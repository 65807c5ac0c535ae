export const NO_VALUE = "–";

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const durationFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 });
const roundedFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

/** @param {number} value */
export function formatCount(value) {
  return value < 10 ? String(Number(value.toFixed(1))) : integerFormat.format(value);
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  return seconds < 1 ? `${durationFormat.format(seconds * 1000)} ms` : `${durationFormat.format(seconds)} s`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.floor(Math.log2(Math.max(byteCount, 1)) / 10);
  return `${roundedFormat.format(byteCount / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

/** @param {number | undefined} value @param {(value: number) => string} formatValue */
export function formatOptional(value, formatValue) {
  return value === undefined ? NO_VALUE : formatValue(value);
}
