// The patterns of public files, which have the syntax of Go's path.Match.

/** Returns an expression for the selected files and directories. It throws for an invalid range. @param {string} pattern */
function compilePattern(pattern) {
  const escapeCharacter = (/** @type {string} */ token) => `\\u{${[...token].at(-1)?.codePointAt(0)?.toString(16)}}`;
  const source = pattern.replace(/\/$/, "").replace(/\[(\^?)((?:\\.|[^\\\]])+)\]|\\?./gsu, (token, negation, ranges) => {
    if (ranges) return `[${negation}${ranges.replace(/\\.|[^-]/gsu, escapeCharacter)}]`;
    return { "*": "[^/]*", "?": "[^/]" }[token] ?? escapeCharacter(token);
  });
  try {
    return new RegExp(`^${source}(/|$)`, "u");
  } catch {
    throw new Error(`Nothing was saved: “${pattern}” has an invalid range of characters. Write the lower one first, as in [a-b].`);
  }
}

/** Returns the pattern that selects path literally. @param {string} path */
export function escapePattern(path) {
  return path.replace(/[\\*?[]/g, "\\$&");
}

/** Returns whether one of patterns selects a path. A stored pattern with an invalid range selects none. @param {string[]} patterns */
export function createPathMatcher(patterns) {
  const literals = new Set(patterns.map((pattern) => pattern.replace(/\/$/, "")));
  const expressions = patterns.filter((pattern) => /[\\*?[]/.test(pattern)).flatMap((pattern) => {
    try {
      return [compilePattern(pattern)];
    } catch {
      return [];
    }
  });
  return (/** @type {string} */ path) => expressions.some((expression) => expression.test(path)) ||
    escapePattern(path).split("/").some((_, index, names) => literals.has(names.slice(0, index + 1).join("/")));
}

/** Returns the pattern for a typed line, in which a listed file or directory is literal. It throws if nothing matches.
 * @param {string} line @param {string[]} paths */
export function parsePatternLine(line, paths) {
  const directory = line.replace(/\/?$/, "/");
  if (paths.some((path) => path === line || path.startsWith(directory))) return escapePattern(line);
  const expression = compilePattern(line);
  if (!paths.some((path) => expression.test(path))) throw new Error(`Nothing was saved: “${line}” matches no unreferenced file. Check its spaces and its case.`);
  return line;
}
