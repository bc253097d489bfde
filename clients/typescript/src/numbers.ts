// A group's name holds numbers from users' data, which may have more digits than a JavaScript number.

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** Parses JSON. A whole number that would lose digits is a bigint, and such a fraction is its decimal string. */
export function parseExactly(json: string): unknown {
  const literals: string[] = [];
  const numbered = json.replace(STRING_OR_NUMBER, (token) =>
    token[0] === '"' ? token : `${literals.push(token) - 1}`,
  );
  return JSON.parse(numbered, (_, value: unknown) => (typeof value === "number" ? exact(`${literals[value]}`) : value));
}

function exact(literal: string): number | bigint | string {
  const rounded = Number(literal);
  if (/^-?\d+$/.test(literal)) return Number.isSafeInteger(rounded) ? rounded : BigInt(literal);
  return significantDigits(`${rounded}`) === significantDigits(literal) ? rounded : literal;
}

function significantDigits(literal: string): string {
  return literal.replace(/[eE].*|[-.]/g, "").replace(/^0+|0+$/g, "");
}
